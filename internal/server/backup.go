package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ownership"
)

func (c calls) BackUpShard(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	return via((*Local).takeBase, (*peer).BackUpShard).on(ctx, c, req.Shard, req)
}

// takeBase returns once the shard's head names a base that has all which was committed before the call.
func (l *Local) takeBase(ctx context.Context, _ *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	const lookEvery, patience = 100 * time.Millisecond, 10 * time.Second
	log := l.Owner.Shipper
	wanted := log.Status().Committed.Index
	log.AskForBase()
	for lastWell := time.Now(); clock.Sleep(ctx, lookEvery); {
		status := log.Status()
		// This also ends the wait if the epoch ends, or if the shard turns out to be a copy.
		now, err := ownership.Answer(ctx, l.Arbiter, l.Owner, arbiter.Background, func(tx *catalog.Tx) (int64, error) {
			return tx.Date() + 1, tx.State.Serving()
		})
		switch {
		case err != nil:
			return nil, err
		case status.Base.At.Index >= wanted:
			return &api.BackUpShardResponse{Rows: status.Base.Rows, Bytes: status.Base.Stored, UnixMs: now}, nil
		case status.BaseFailure == nil:
			lastWell = time.Now()
		case time.Since(lastWell) > patience:
			return nil, fmt.Errorf("writing a base: %w", status.BaseFailure)
		}
	}
	return nil, ctx.Err()
}
