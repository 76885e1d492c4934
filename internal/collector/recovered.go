package collector

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// recoveryScan ends the pause that follows a recovery (see recovery.NoteGroup). Deletion waits for it, so it keeps to no budget.
type recoveryScan struct {
	*Collector
	bucketScan *bucketScan
	whole      uint32 // the shards below this one have found their layers
}

func (r *recoveryScan) step(ctx context.Context) (time.Duration, error) {
	view := r.Arbiter.Committed()
	state := view.State()
	switch {
	case view.Err() != nil:
		return 0, view.Err()
	case !state.Recovered.Paused:
		return task.Idle(ctx, idleInterval), nil
	case state.Serving() != nil:
		return pollInterval, nil
	case !state.Recovered.Unscanned:
		return 4 * pollInterval, r.askEveryShard(ctx)
	}
	if r.bucketScan == nil {
		r.bucketScan = newBucketScan(r.Collector, 0, state)
	}
	page, err := r.bucketScan.next(ctx)
	if err != nil {
		return 0, err
	}
	err = r.do(ctx, func(tx *catalog.Tx) {
		if len(page.unanswered) > 0 {
			recovery.Pause(tx, fmt.Sprintf("alarm: after a recovery, the store gave only errors for layer %v; run tidemark fsck", page.unanswered[0]))
		}
		if page.last {
			recovery.NoteScanned(tx)
		}
	})
	if err != nil {
		r.bucketScan = nil
	}
	return pageInterval, err
}

func (r *recoveryScan) askEveryShard(ctx context.Context) error {
	count, err := r.Peers.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return err
	}
	for ; r.whole < count.Shards; r.whole++ {
		losses, err := r.Peers.CountLosses(ctx, &api.CountLossesRequest{Shard: r.whole})
		if err != nil || losses.MayLackLayers {
			return err
		}
	}
	return r.do(ctx, recovery.EndRecoveryPause)
}
