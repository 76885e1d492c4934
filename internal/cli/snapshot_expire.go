package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	var ttl age
	cmd := &cobra.Command{
		Use:   "expire SNAPSHOT (--ttl AGE | --never)",
		Short: "Change when the cluster deletes a snapshot",
		Long: `An expired snapshot is deleted as soon as it has no name. Holds on its chain stay.
While a snapshot has an expiry, the retention rule of its namespace ignores it. With
--never, that rule applies to it again; a name keeps it in either case.`,
		Example: `  tidemark snapshot expire $SNAPSHOT --ttl 7d
  tidemark snapshot expire $SNAPSHOT --never`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Var(&ttl, "ttl", "it expires this long from now, such as 90m, 12h or 30d")
	never := cmd.Flags().Bool("never", false, "remove its expiry")
	cmd.MarkFlagsOneRequired("ttl", "never")
	cmd.MarkFlagsMutuallyExclusive("ttl", "never")
	newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		if ttl == 0 && !*never {
			return fmt.Errorf("%w: give a --ttl above 0, or --never; tidemark rm deletes a snapshot now", ErrUsage)
		}
		s, err := r.SetExpiry(ctx, args[0], time.Duration(ttl))
		if err != nil {
			return err
		}
		r.row(s.Id + " " + describeExpiry(s))
		return r.object(&api.SetExpiryResponse{Snapshot: s}, nil)
	})
	snapshotGroup.AddCommand(cmd)
}

func describeExpiry(s *api.Snapshot) string {
	if s.ExpiresUnixMs == 0 {
		return "has no expiry"
	}
	return "expires at " + timeOf(s.ExpiresUnixMs)
}

// addTTLFlag gives a command that publishes the flag --ttl.
func addTTLFlag(cmd *cobra.Command) *age {
	ttl := new(age)
	cmd.Flags().Var(ttl, "ttl", "have the cluster delete the snapshot after this long, such as 12h or 30d, unless it has a name")
	return ttl
}
