package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/expiry"
	"github.com/tidemark/tidemark/internal/store"
)

// advance moves the horizon.
func (c *Collector) advance(ctx context.Context) (time.Duration, error) {
	return slowInterval / 4, c.do(ctx, func(tx *catalog.Tx) {
		tx.AdvanceHorizon()
		tx.AgeRecent(store.TransferLife.Milliseconds())
	})
}

// expire drops the token records and tombstones that the horizon has passed.
func (c *Collector) expire(ctx context.Context) (time.Duration, error) {
	// It takes a page of tokens for each commit, or it could not keep up with a hot shard.
	c.Arbiter.Committed().PrefetchExpiry(c.Sizes.Page)
	expiry.PrefetchTombstones(c.Arbiter.Committed(), c.Sizes.Batch, c.Config.KeepDeletions.Milliseconds())
	more, err := c.ask(ctx, func(tx *catalog.Tx) bool {
		tokens := tx.ExpireTokens(c.Sizes.Page)
		tombstones := expiry.ForgetTombstones(tx, c.Sizes.Batch, c.Config.KeepDeletions.Milliseconds())
		return tokens || tombstones
	})
	return pauseUnless(more, slowInterval/4), err
}
