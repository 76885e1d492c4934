package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

// Brake returns the task that pauses deletion when the engine raises an alarm. The alarm is only in
// memory, whereas the pause is committed.
func (c *Collector) Brake() task.Task {
	return task.Task{Name: "heed alarms", Step: func(ctx context.Context) (time.Duration, error) {
		if c.Trouble() == nil {
			return task.Idle(ctx, pollInterval), nil
		}
		return slowInterval / 4, c.do(ctx, c.heed)
	}}
}

// heed pauses deletion if the engine has raised an alarm. It comes first in every decision that
// condemns. It asks the engine during the decision, so an alarm that has already ended cannot pause
// a collector that an operator has just resumed.
func (c *Collector) heed(tx *catalog.Tx) {
	if trouble := c.Trouble(); trouble != nil {
		recovery.Pause(tx, "alarm: "+trouble.Error())
	}
}
