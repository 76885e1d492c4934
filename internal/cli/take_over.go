package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

const takeOverPlan = `
These shards cannot be recovered from the bucket, so they go on from their
disks, and all that the disks lack is LOST. Any other cluster that uses the bucket stops.
These shards grant again after about half a minute, once they have checked themselves
against the bucket and every other shard. Their deletion pauses. Run "tidemark fsck",
and have hosts pin again what they use, before "tidemark gc resume".`

// takeOver is the second half of recover. It finds the shards that their ownership records still
// stop, shows the records, and has the shards accept them if the operator has asked for that.
func (r *remote) takeOver(cmd *cobra.Command, order raft.Order, started []ids.Shard) (bool, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), shortTimeout)
	defer cancel()
	wanted := func(shard ids.Shard) bool { return len(order.Only) == 0 || slices.Contains(order.Only, shard) }
	shards, err := r.awaitVerdicts(ctx, cmd, started)
	if err != nil {
		return false, err
	}
	var plan strings.Builder
	var requests []*api.TakeOverRequest
	var silent []ids.Shard
	for id, shard := range shards {
		owner := shard.Collector.GetOwnership()
		if wanted(ids.Shard(id)) && owner == nil {
			silent = append(silent, ids.Shard(id))
		}
		if !wanted(ids.Shard(id)) || !ownership.NeedsTakeover(owner.GetState()) {
			continue
		}
		requests = append(requests, &api.TakeOverRequest{Shard: uint32(id), Records: owner.Records})
		fmt.Fprintf(&plan, "Shard %d, which knows %d snapshots and %d layers, takes over:\n", id, shard.Collector.Snapshots, shard.Collector.Layers)
		if owner.State == api.OwnershipState_OWNERSHIP_STATE_STALE {
			plan.WriteString("  a bucket that is OLDER than the catalog, and lacks the layers that were stored since;\n")
		}
		for bucket, record := range owner.Records {
			fmt.Fprintf(&plan, "  in store %d, the record %q\n", bucket+1, record)
		}
	}
	if len(requests) == 0 {
		return false, nil
	}
	if !order.FromDisks {
		return false, fmt.Errorf("shard %d cannot be recovered from the bucket: %s; "+
			"put the bucket right, see tidemark salvage --help, or go on from the disks with --from-disks. With PostgreSQL, try --config first",
			requests[0].Shard, shards[requests[0].Shard].Collector.Ownership.Problem.GetWhat())
	}
	err = r.confirmed(cmd, plan.String()+takeOverPlan, func(ctx context.Context) error {
		for _, req := range requests {
			if _, err := r.Raw().TakeOver(ctx, req); err != nil {
				return fmt.Errorf("shard %d: %w", req.Shard, err)
			}
			r.row(fmt.Sprintf("shard %d takes over the bucket", req.Shard))
		}
		return nil
	})
	if err != nil || requests[0].Shard != 0 || len(silent) == 0 {
		return true, err
	}
	// A shard that is being added reads its record only once shard 0 serves. It finds another
	// history's if a restore with more shards is being undone.
	order.Only = silent
	_, err = r.takeOver(cmd, order, silent)
	return true, err
}

// awaitVerdicts returns every shard's status, once those that were just started have
// read their records. It does not wait for a bucket that is down.
func (r *remote) awaitVerdicts(ctx context.Context, cmd *cobra.Command, started []ids.Shard) ([]*api.ShardStatus, error) {
	const timeout = 15 * time.Second
	for began := time.Now(); ; {
		status, err := r.Raw().GetStatus(ctx, &api.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(started, func(id ids.Shard) bool {
			if int(id) >= len(status.Shards) {
				return true
			}
			owner := status.Shards[id].Collector.GetOwnership()
			return len(owner.GetRecords()) == 0 || owner.State == api.OwnershipState_OWNERSHIP_STATE_UNCHECKED
		})
		if i < 0 {
			return status.Shards, nil
		}
		if time.Since(began) > timeout || !clock.Sleep(ctx, 200*time.Millisecond) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Shard %d has yet to read its ownership record. See tidemark status, and run this again if it says so.\n", started[i])
			return status.Shards, nil
		}
	}
}
