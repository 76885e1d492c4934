package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

const resumePlan = `Every layer that the salvaged catalog knows and does not keep will be deleted for good.
That includes those that were kept only by holds and snapshots that the salvage lost.
Stop every VM that has not pinned its layers again, as on a host that "tidemark holders" does not show.
Retention goes on too, with the rules, expiries and names that it brought back: see "retention plan".`

// resumeTimeout outlasts the time that a salvaged catalog gives hosts to come back.
const resumeTimeout = 90 * time.Second

func init() {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "Let the collector delete again",
		Long: `Resume ends the pause of gc pause or gc accept-loss. Any other reason needs its own
flag, without which the shard refuses. See gc status for the reasons first. A shard
also refuses if its deletion is stopped anew while the command waits.

An alarm needs --alarm. While it still rings, as it does while replicas differ, the
command waits.

A salvage needs --restored. Run fsck first, and gc accept-loss if it finds missing
layers. The command then waits until every agent has checked its volumes or is fenced,
and while one reports a volume at risk, which a checkpoint on that host saves.

After a power cut, or a crash of most of a shard's nodes, the shard may lack its last
holds, and keeps its older layers. Agents restore their holds by themselves. If status
says that other callers may have lost some, let those renew theirs, and then use
--unclean-stop. That leaves every other pause and alarm.`,
		Example: `  tidemark gc resume
  tidemark gc resume --unclean-stop`,
		Args: cobra.NoArgs,
	}
	restored := cmd.Flags().Bool("restored", false, "end the pause that a salvage began")
	alarm := cmd.Flags().Bool("alarm", false, "end the pause that an alarm began")
	uncleanStop := cmd.Flags().Bool("unclean-stop", false, "vouch for the callers with no ticket after an unclean stop, and end no other pause")
	// This frees space again while a host that has reported a volume at risk is dead or cannot save it, which is not a
	// gain that was measured. It is off because resuming deletes the layers of such volumes. Use it only if you do not
	// need them. See journal/bugs/a-volume-whose-ancestor-was-lost-was-not-reported.md.
	abandon := cmd.Flags().Bool("abandon-volumes", false, "do not wait for silent agents, nor for the volumes that agents report as at risk; they may lose all their data")
	cmd.MarkFlagsMutuallyExclusive("unclean-stop", "restored")
	cmd.MarkFlagsMutuallyExclusive("unclean-stop", "alarm")
	r := newRemote(cmd, resumeTimeout, func(ctx context.Context, r *remote, _ []string) error {
		ordered := time.Now()
		if *uncleanStop {
			return resumeAfterUncleanStop(ctx, r, ordered)
		}
		resume := func(ctx context.Context) error {
			r.heading("SHARD", "COLLECTOR")
			_, err := onEveryShard(ctx, r, func(shard uint32) (*api.ResumeCollectorResponse, error) {
				req := &api.ResumeCollectorRequest{Shard: shard, Restored: *restored, Alarm: *alarm, AbandonVolumes: *abandon}
				return r.Raw().ResumeCollectorAsOf(ctx, req, ordered)
			}, func(*api.ResumeCollectorResponse) []any { return []any{"running"} })
			return err
		}
		if *restored {
			return r.confirmed(cmd, resumePlan, resume)
		}
		return resume(ctx)
	})
	r.addYesFlag(cmd)
	gcGroup.AddCommand(cmd)
}

// resumeAfterUncleanStop vouches for the stop, and shows what still holds deletion up.
func resumeAfterUncleanStop(ctx context.Context, r *remote, ordered time.Time) error {
	r.heading("SHARD", "COLLECTOR")
	_, err := onEveryShard(ctx, r, func(shard uint32) (*api.GetCollectorResponse, error) {
		if _, err := r.Raw().ResumeCollectorAsOf(ctx, &api.ResumeCollectorRequest{Shard: shard, UncleanStop: true}, ordered); err != nil {
			return nil, err
		}
		return r.Raw().GetCollector(ctx, &api.GetCollectorRequest{Shard: shard, Confirm: true})
	}, func(c *api.GetCollectorResponse) []any { return []any{collectorState(c)} })
	return err
}
