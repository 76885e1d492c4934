package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// Brake returns the task that turns the engine's alarm, which is only in memory,
// into a pause.
func (c *Collector) Brake() task.Task {
	return task.Task{Name: "heed alarms", Step: func(ctx context.Context) (time.Duration, error) {
		if c.Trouble() == nil {
			return pollInterval, nil
		}
		return slowInterval / 4, c.do(ctx, c.heed)
	}}
}

// heed comes first in every decision that condemns. It asks inside the order, so
// that an alarm which has ended cannot undo a resume.
func (c *Collector) heed(tx *catalog.Tx) {
	if trouble := c.Trouble(); trouble != nil {
		recovery.Pause(tx, "alarm: "+trouble.Error())
	}
}
