package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

func init() {
	var ttl age
	cmd := &cobra.Command{
		Use:   "expire SNAPSHOT (--ttl AGE | --never)",
		Short: "Change when the cluster deletes a snapshot",
		Long: `An expired snapshot is deleted as soon as it has no name. Holds on its chain stay.
While a snapshot has an expiry, the retention rule of its namespace ignores it. With
--never, that rule applies to it again and may delete it at once, so the command asks
first. To keep a snapshot for good, give it a name.`,
		Example: `  tidemark snapshot expire $SNAPSHOT --ttl 7d
  tidemark snapshot expire $SNAPSHOT --never`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Var(&ttl, "ttl", "it expires this long from now, such as 90m, 12h or 30d")
	never := cmd.Flags().Bool("never", false, "remove its expiry")
	cmd.MarkFlagsOneRequired("ttl", "never")
	cmd.MarkFlagsMutuallyExclusive("ttl", "never")
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, args []string) error {
		if ttl == 0 && !*never {
			return fmt.Errorf("%w: give a --ttl above 0, or --never; tidemark rm deletes a snapshot now", ErrUsage)
		}
		if *never {
			return r.removeExpiry(ctx, cmd, args[0])
		}
		return r.setExpiry(ctx, args[0], time.Duration(ttl))
	})
	r.addYesFlag(cmd)
	snapshotGroup.AddCommand(cmd)
}

func (r *remote) setExpiry(ctx context.Context, snapshot string, ttl time.Duration) error {
	s, err := r.SetExpiry(ctx, snapshot, ttl)
	if err != nil {
		return err
	}
	return r.printExpiry(s)
}

func (r *remote) printExpiry(s *api.Snapshot) error {
	r.row(s.Id + " " + describeExpiry(s))
	return r.object(&api.SetExpiryResponse{Snapshot: s}, nil)
}

// removeExpiry removes a snapshot's expiry. It asks for confirmation if a retention rule would then
// apply, because a user who says "never" wants to keep the snapshot.
func (r *remote) removeExpiry(ctx context.Context, cmd *cobra.Command, snapshot string) error {
	s, _, err := r.Snapshot(ctx, snapshot)
	if err != nil {
		return err
	}
	namespace, err := r.Namespace(ctx, s.Namespace)
	if err != nil {
		return err
	}
	rule := namespace.GetRetention()
	if rule == nil || !expiry.Covers(rule, s) {
		return r.setExpiry(ctx, s.Id, 0)
	}
	plan := fmt.Sprintf("With no expiry, %s falls under the retention rule of %s, which is to %s.\n"+
		"That rule may delete it at once. To keep it for good, first give it a name with `tidemark name set`.",
		s.Id, s.Namespace, describeRule(rule))
	return r.confirmed(cmd, plan, func(ctx context.Context) error {
		changed, err := r.HandToRetention(ctx, s.Id)
		if err != nil {
			return err
		}
		return r.printExpiry(changed)
	})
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
