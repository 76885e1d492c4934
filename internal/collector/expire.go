package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

// advance moves the horizon, and pulls the brake if the engine asks for it.
func (c *Collector) advance(ctx context.Context) (time.Duration, error) {
	return slowRest / 4, c.do(ctx, func(tx *catalog.Tx) {
		tx.AdvanceHorizon()
		// Asked inside the order, so that an alarm which has ended cannot undo a resume.
		if trouble := c.Trouble(); trouble != nil {
			tx.Pause("alarm: " + trouble.Error())
		}
	})
}

// expire drops the token records and tombstones that the horizon has passed.
func (c *Collector) expire(ctx context.Context) (time.Duration, error) {
	more, err := c.ask(ctx, func(tx *catalog.Tx) bool {
		tokens, tombstones := tx.ExpireTokens(c.Sizes.Batch), tx.Forget(c.Sizes.Batch, c.Config.KeepDeletions.Milliseconds())
		return tokens || tombstones
	})
	return restUnless(more, slowRest/4), err
}
