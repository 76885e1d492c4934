package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/store"
)

// generationInterval is how often a node looks for a salvage.
const generationInterval = 2 * time.Second

// watchGeneration stops the node once a salvage has handed the repository to another cluster. If
// the operator has left this cluster running, it must stop acknowledging writes that the new
// cluster will not have. It also answers the roll call that comes before a salvage.
func (n *node) watchGeneration(ctx context.Context) error {
	for clock.SleepUntilNext(ctx, generationInterval) {
		ask, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := n.layers.CheckGeneration(ask)
		if err == nil {
			// If this fails, the next poll or another node answers.
			_ = n.layers.AnswerRollCall(ask, n.config.URL)
		}
		cancel()
		if errors.Is(err, store.ErrForeign) {
			return err
		}
	}
	return nil
}
