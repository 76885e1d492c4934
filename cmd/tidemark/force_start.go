package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft"
)

func init() {
	cmd := &cobra.Command{
		Use:   "force-start",
		Short: "Start shards that wait for a node which will not come back",
		Long: `A shard that has lost its majority waits until all its replicas are in reach,
because any of them may hold the only copy of a write. Force-start ends the wait:
the best log in reach becomes the truth, and the absent replicas are given up.

Bring the missing nodes back instead, if you can. If you cannot, make sure that
they are off: cut off but running, they could go on as a second repository.`,
		Example: `  tidemark force-start --node http://10.0.0.1:7401
  tidemark force-start --shard 2 --yes`,
		Args: cobra.NoArgs,
	}
	only := cmd.Flags().IntSlice("shard", nil, "start only this shard; repeat it to name more (default all that wait)")
	r := newRemote(cmd, briefly, func(ctx context.Context, r *remote, _ []string) error {
		status, err := r.firstStatus(ctx)
		if err != nil {
			return err
		}
		stalled := slices.DeleteFunc(status.Stalled, func(o cluster.Override) bool {
			return len(*only) > 0 && !slices.Contains(*only, int(o.Shard))
		})
		if len(stalled) == 0 {
			return fmt.Errorf("%s knows of no such shard that is waiting; nothing was changed", status.URL)
		}
		if i := slices.IndexFunc(stalled, func(o cluster.Override) bool { return o.Survivor == "" }); i >= 0 {
			return fmt.Errorf("no node in reach has a usable log of shard %d; bring one back, or name the other shards with --shard", stalled[i].Shard)
		}
		return r.confirmed(cmd, forcePlan(stalled), func(ctx context.Context) error {
			for _, o := range stalled {
				if err := raft.Force(ctx, r.http, status.Repository, o); err != nil {
					return fmt.Errorf("shard %d: %w", o.Shard, err)
				}
				r.row(fmt.Sprintf("shard %d starts from %s", o.Shard, o.Survivor))
			}
			return nil
		})
	})
	r.asksFirst(cmd)
	cmd.Flags().Lookup("json").Hidden = true
	root.AddCommand(cmd)
}

func (r *remote) firstStatus(ctx context.Context) (raft.Status, error) {
	var failures error
	for _, url := range r.nodes {
		status, err := raft.StatusOf(ctx, r.http, url)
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
			fmt.Fprintf(&plan, "  It gives up the replicas on %s.\n", strings.Join(o.Drop, " and "))
		}
		if o.Committed > o.Log.Index {
			fmt.Fprintf(&plan, "  Entries up to %d were committed, so writes WILL be lost.\n", o.Committed)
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
