package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List names, and what they point to",
		Example: `  tidemark name list
  tidemark name list python: --json`,
		Args: cobra.MaximumNArgs(1),
	}
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		r.heading("NAME", "SNAPSHOT")
		return printAll(&r.printer, r.Names(ctx, strings.Join(args, ""), ""), func(n *api.Name) []any {
			return []any{n.Name, n.Snapshot}
		})
	})
	nameGroup.AddCommand(cmd)
}
