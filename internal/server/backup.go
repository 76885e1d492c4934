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
	return via((*Local).backUp, (*peer).BackUpShard).on(ctx, c, req.Shard, req)
}

func (l *Local) backUp(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	if req.ThroughUnixMs == 0 {
		return l.takeBase(ctx)
	}
	return &api.BackUpShardResponse{UnixMs: req.ThroughUnixMs}, l.cutLogAfter(ctx, req.ThroughUnixMs)
}

// cutLogAfter returns once a segment has a write from a time or later. A salvage that meets that write
// knows that it has all the earlier ones. So it does without the head, which is replaced while the bucket is copied.
func (l *Local) cutLogAfter(ctx context.Context, unixMilli int64) error {
	const mostAhead = time.Minute // Leaders' dates differ by seconds at most.
	writeDate := func() (int64, error) {
		return ownership.Answer(ctx, l.Arbiter, l.Owner, arbiter.Background, func(tx *catalog.Tx) (int64, error) {
			if err := tx.State.Serving(); err != nil {
				return 0, err
			}
			tx.Stamp()
			return tx.Date(), nil
		})
	}
	for {
		date, err := writeDate()
		if err != nil {
			return err
		}
		if date >= unixMilli {
			break
		}
		if unixMilli-date > mostAhead.Milliseconds() {
			return api.Errorf(api.InvalidArgument, "through_unix_ms is in the future")
		}
		if !clock.Sleep(ctx, time.Duration(unixMilli-date)*time.Millisecond) {
			return ctx.Err()
		}
	}
	if err := l.Owner.AwaitHead(ctx); err != nil {
		return err
	}
	if err := l.Owner.Shipper.CutShipped(ctx); err != nil {
		return api.Errorf(api.Unavailable, "writing a segment: %v", err)
	}
	if _, err := writeDate(); err != nil {
		return err
	}
	return l.Owner.AwaitHead(ctx) // That head names the segment, so all later segments follow it.
}

// takeBase returns once the shard's head names a base that has all which was committed before the call.
func (l *Local) takeBase(ctx context.Context) (*api.BackUpShardResponse, error) {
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
