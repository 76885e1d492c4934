package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var least age
	cmd := &cobra.Command{
		Use:   "set NAMESPACE",
		Short: "Keep all of a namespace's deleted snapshots in the trash for some time",
		Long: `Set makes each snapshot that is deleted from now on stay in the trash for at least
--trash, even if a program, a rule or "rm --now" deletes it.
The trash counts against the namespace's quota.

Only an admin may shorten the time. "rm --now" then goes by the shorter one.`,
		Example: `  tidemark namespace set acme --trash 24h`,
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().Var(&least, "trash", "the least time in the trash, such as 90m, 24h or 7d; 0 for none")
	cmd.MarkFlagsOneRequired("trash")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		if err := r.SetTrash(ctx, args[0], time.Duration(least)); err != nil {
			return err
		}
		r.row(fmt.Sprintf("Snapshots that are deleted from %s now stay in the trash for at least %s.", args[0], time.Duration(least)))
		return r.object(&api.SetTrashResponse{}, nil)
	})
	namespaceGroup.AddCommand(cmd)
}

// describeTrash is an addition to describeRule, or "".
func describeTrash(n *api.Namespace) string {
	if n.LeastTrashMs == 0 {
		return ""
	}
	least := age(time.Duration(n.LeastTrashMs) * time.Millisecond)
	return "; trash for " + least.String()
}
