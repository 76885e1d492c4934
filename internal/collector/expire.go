package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/store"
)

// advance moves the horizon, and updates which layers count as recent.
func (c *Collector) advance(ctx context.Context) (time.Duration, error) {
	return slowInterval / 4, c.do(ctx, func(tx *catalog.Tx) {
		tx.AdvanceHorizon()
		tx.AgeRecent(store.TransferLife.Milliseconds())
	})
}

// expire drops the token records, tombstones and times of settings that the horizon has passed.
func (c *Collector) expire(ctx context.Context) (time.Duration, error) {
	// Each commit expires a whole page of tokens, or it could not keep up with a busy shard.
	c.Arbiter.Committed().PrefetchExpiry(c.Sizes.Page)
	expiry.PrefetchTombstones(c.Arbiter.Committed(), c.Sizes.Batch, c.Config.KeepDeletions.Milliseconds())
	more, err := c.ask(ctx, func(tx *catalog.Tx) bool {
		tokens := tx.ExpireTokens(c.Sizes.Page)
		tombstones := expiry.ForgetTombstones(tx, c.Sizes.Batch, c.Config.KeepDeletions.Milliseconds())
		settings := tx.ExpireSettings(c.Sizes.Batch)
		return tokens || tombstones || settings
	})
	return pauseUnless(more, slowInterval/4), err
}

// forgetURLs drops the records of upload URLs that have expired, in one pass after another.
type forgetURLs struct {
	*Collector
	after uint64
}

func (f *forgetURLs) step(ctx context.Context) (time.Duration, error) {
	view := f.Arbiter.Committed()
	expired, next := view.Usage().ExpiredURLs(f.after, f.StoreTime().UnixMilli(), f.Sizes.Batch)
	if view.Err() != nil {
		return 0, view.Err()
	}
	f.after = next
	pause := pauseUnless(next != 0, idleInterval)
	if len(expired) == 0 {
		return pause, nil
	}
	return pause, f.do(ctx, func(tx *catalog.Tx) { tx.Tenants().ForgetURLs(expired, f.StoreTime().UnixMilli()) })
}
