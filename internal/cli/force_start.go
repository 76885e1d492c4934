package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

func init() {
	cmd := &cobra.Command{
		Use:   "force-start",
		Short: "Start shards that wait for a lost node, or that another history has stopped",
		Long: `A shard that has lost its majority waits until all its replicas are in reach,
because any of them may hold the only copy of a write. For the same reason it
waits if most of them come back with empty disks. Force-start ends the wait: the
best log in reach becomes the truth, and the other replicas are rebuilt from it.
It is refused if a node has set aside a later log, and says how to bring that back.

A shard whose ownership record is of another history, stale or gone is stopped by
that. Force-start shows the records, and lets the shard take over exactly those.

Bring the missing nodes or disks back instead, if you can. If you cannot, make sure
that they are off, and that no other cluster uses the bucket.`,
		Example: `  tidemark force-start --node http://10.0.0.1:7401
  tidemark force-start --shard 2 --yes`,
		Args: cobra.NoArgs,
	}
	only := cmd.Flags().IntSlice("shard", nil, "start only this shard; repeat it to name more (default all that wait)")
	r := newRemote(cmd, shortTimeout, func(ctx context.Context, r *remote, _ []string) error {
		wanted := func(shard ids.Shard) bool { return len(*only) == 0 || slices.Contains(*only, int(shard)) }
		forced, err := r.forceStalled(ctx, cmd, wanted)
		if err != nil {
			return err
		}
		// The user may have taken long to answer.
		ctx, cancel := r.limit(cmd.Context())
		defer cancel()
		tookOver, err := r.takeOver(ctx, cmd, wanted, forced)
		if err == nil && !tookOver && len(forced) == 0 {
			return errors.New("no such shard is waiting for a node, or is stopped by its ownership record; nothing was changed")
		}
		return err
	})
	r.addYesFlag(cmd)
	cmd.Flags().Lookup("json").Hidden = true
	root.AddCommand(cmd)
}

// forceStalled starts the shards that have lost their majority, and returns them.
func (r *remote) forceStalled(ctx context.Context, cmd *cobra.Command, wanted func(ids.Shard) bool) (forced []ids.Shard, _ error) {
	status, err := r.firstStatus(ctx)
	if err != nil {
		// With PostgreSQL the nodes answer, and have no replicas to report.
		_, unreachable := countShards(ctx, r)
		return nil, unreachable
	}
	stalled := slices.DeleteFunc(status.Stalled, func(o cluster.Override) bool { return !wanted(o.Shard) })
	if len(stalled) == 0 {
		return nil, nil
	}
	for _, o := range stalled {
		if err := o.CheckSetAside(); err != nil {
			return nil, fmt.Errorf("shard %d: %w", o.Shard, err)
		}
	}
	if i := slices.IndexFunc(stalled, func(o cluster.Override) bool { return o.Survivor == "" }); i >= 0 {
		return nil, fmt.Errorf("no node in reach has a usable log of shard %d; bring one back, or name the other shards with --shard", stalled[i].Shard)
	}
	err = r.confirmed(cmd, forcePlan(stalled), func(ctx context.Context) error {
		// Force all at once, because each may wait a while for the bucket.
		errs := make([]error, len(stalled))
		var calls sync.WaitGroup
		for i, o := range stalled {
			calls.Go(func() { errs[i] = raft.Force(ctx, r.http, status.Repository, o) })
		}
		calls.Wait()
		for i, o := range stalled {
			if errs[i] != nil {
				errs[i] = fmt.Errorf("shard %d: %w", o.Shard, errs[i])
				continue
			}
			r.row(fmt.Sprintf("shard %d starts from %s", o.Shard, o.Survivor))
			forced = append(forced, o.Shard)
		}
		return errors.Join(errs...)
	})
	return forced, err
}

func (r *remote) firstStatus(ctx context.Context) (raft.Status, error) {
	var failures error
	for _, url := range r.nodes {
		status, err := raft.PlanOf(ctx, r.http, url)
		if err == nil {
			return status, nil
		}
		failures = errors.Join(failures, err)
	}
	return raft.Status{}, failures
}

func forcePlan(stalled []cluster.Override) string {
	var plan strings.Builder
	for _, o := range stalled {
		fmt.Fprintf(&plan, "Shard %d starts from the log on %s, which ends at entry %d.\n", o.Shard, o.Survivor, o.Log.Index)
		if len(o.Drop) > 0 {
			fmt.Fprintf(&plan, "  It gives up the replicas on %s, and has one copy until it has rebuilt them.\n", strings.Join(o.Drop, " and "))
		}
		if len(o.Absent) > 0 {
			fmt.Fprintf(&plan, "  There may be later writes on %s.\n", strings.Join(o.Absent, " and "))
		}
		for _, files := range o.SetAside {
			if files.Error != "" {
				fmt.Fprintf(&plan, "  There may be later writes in %s on %s, which cannot be read: %s\n", files.Dir, files.URL, files.Error)
			}
		}
		if o.Committed > o.Log.Index {
			fmt.Fprintf(&plan, "  Entries up to %d were committed, so writes WILL be lost.\n", o.Committed)
		}
		if o.RecordAhead {
			plan.WriteString("  The bucket knows of commits that no voter in reach has. The shard may have moved to nodes that are down.\n")
		}
		if o.ListError != "" {
			fmt.Fprintf(&plan, "  The shard may have moved to nodes that are down, since its member list cannot be read: %s\n", o.ListError)
		}
	}
	return plan.String() + `
Whatever was acknowledged after those entries is lost for good:
  - published snapshots vanish, and so do their descendants on other shards;
  - holds vanish, so layers that a running VM reads can be deleted;
  - deleted snapshots return, if they still have their bytes.
These shards grant again once they have checked themselves against the bucket and
every other shard. Their deletion pauses. Run "tidemark fsck", and have hosts pin
again what they use, before "tidemark gc resume".`
}
