package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// advance moves the horizon, and updates which layers count as recent.
func (c *Collector) advance(ctx context.Context) (time.Duration, error) {
	return task.Idle(ctx, slowInterval/4), arbiter.Housekeep(ctx, c.Arbiter, func(tx *catalog.Tx) {
		tx.AdvanceHorizon()
		tx.AgeRecent(s3.TransferLife.Milliseconds())
	})
}

// expire drops the token records, tombstones and times of settings that the horizon has passed.
func (c *Collector) expire(ctx context.Context) (time.Duration, error) {
	// Each commit expires a whole page of tokens, or it could not keep up with a busy shard.
	more, err := c.ask(ctx, func(tx *catalog.Tx) bool {
		tx.Housekeeping()
		tokens := tx.ExpireTokens(c.Sizes.Page)
		tombstones := expiry.ForgetTombstones(tx, c.Sizes.Batch, c.Config.KeepDeletions.Milliseconds())
		settings := tx.ExpireSettings(c.Sizes.Batch)
		return tokens || tombstones || settings
	})
	if more {
		return 0, err
	}
	return task.Idle(ctx, slowInterval/4), err
}

// refundRevoked ends the charge for abandoned uploads whose credential has been revoked, in one pass after another.
type refundRevoked struct {
	*Collector
	after []byte
}

func (r *refundRevoked) step(ctx context.Context) (time.Duration, error) {
	view := r.Arbiter.Committed()
	keys, next := view.Usage().RevokedLingering(r.after, r.Sizes.Batch, r.Revoked)
	if view.Err() != nil {
		return 0, view.Err()
	}
	r.after = next
	pause := pageInterval
	if next == nil {
		pause = task.Idle(ctx, 2*slowInterval)
	}
	if len(keys) == 0 {
		return pause, nil
	}
	return pause, r.do(ctx, func(tx *catalog.Tx) { tx.Tenants().EndLingering(keys) })
}
