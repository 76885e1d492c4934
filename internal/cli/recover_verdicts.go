package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/ids"
)

// requireOwners is the last step of recover. It fails if a shard's ownership records still stop it.
func (r *remote) requireOwners(cmd *cobra.Command, order raft.Order, started []ids.Shard) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), shortTimeout)
	defer cancel()
	shards, err := r.awaitVerdicts(ctx, cmd, started)
	for id, shard := range shards {
		if len(order.Only) > 0 && !slices.Contains(order.Only, ids.Shard(id)) {
			continue
		}
		owner := shard.Collector.GetOwnership()
		if stoppedByRecord(shard) || owner.GetState() == api.OwnershipState_OWNERSHIP_STATE_MISSING {
			return fmt.Errorf("shard %d cannot be recovered from the bucket: %s; put the bucket right, or go on from the disks with "+
				"tidemark salvage --disk. With PostgreSQL, try --config first", id, cmp.Or(owner.Problem.GetWhat(), "its ownership record is gone or damaged"))
		}
	}
	return err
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
