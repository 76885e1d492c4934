package shard

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
)

// emptyingBatch is how many snapshots one decision drops from the trash.
const emptyingBatch = 128

// emptyTrash drops a batch of the snapshots whose stay has ended.
func (ds Deletions) emptyTrash(ctx context.Context) (time.Duration, error) {
	view := ds.s.Arbiter.Committed()
	state := view.State()
	if expiry.MayRetain(&state) != nil {
		return task.Idle(ctx, time.Second), view.Err()
	}
	passed := state.Horizon + state.Trail
	serials := catalog.DueTrash(view.View, passed, emptyingBatch)
	if len(serials) == 0 {
		return task.Idle(ctx, time.Second), view.Err()
	}
	return arbiter.Decide(ctx, ds.s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (time.Duration, error) {
		// A shard that has gone back in time may have forgotten an undeletion, so the trash waits whenever retention does.
		if expiry.MayRetain(tx.State) != nil {
			return time.Second, nil
		}
		if dropped := tx.EmptyTrash(serials); dropped == 0 {
			return time.Second, nil
		}
		return 0, nil
	})
}
