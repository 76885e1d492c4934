package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/chore"
)

// Brake returns the chore that turns the engine's alarm, which is only in memory,
// into a pause.
func (c *Collector) Brake() chore.Chore {
	return chore.Chore{Name: "heed alarms", Step: func(ctx context.Context) (time.Duration, error) {
		if c.Trouble() == nil {
			return pollRest, nil
		}
		return slowRest / 4, c.do(ctx, c.heed)
	}}
}

// heed comes first in every decision that condemns. It asks inside the order, so
// that an alarm which has ended cannot undo a resume.
func (c *Collector) heed(tx *catalog.Tx) {
	if trouble := c.Trouble(); trouble != nil {
		recovery.Pause(tx, "alarm: "+trouble.Error())
	}
}
