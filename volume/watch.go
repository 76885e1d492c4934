package volume

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/clock"
)

const (
	// defaultCheckEvery is how often the catalog is asked whether the holds still stand.
	defaultCheckEvery = 5 * time.Minute
	// checkTimeout keeps a shard that is down from delaying the checks on the others for long.
	checkTimeout = 5 * time.Second
)

// watchHolds replaces the holds that have been lost, as in a forced start.
// A read would do that too, but only one that needs the store, and by then the
// collector may have deleted the layers.
func (m *Manager) watchHolds() {
	for clock.Sleep(m.tasks.ctx, m.options.checkEvery) {
		chains := map[*chain]bool{}
		for _, image := range m.Images() {
			chains[image.chain] = true
		}
		for _, v := range m.Volumes() {
			v.mu.Lock()
			chains[v.base] = true
			v.mu.Unlock()
		}
		for c := range chains {
			if c != nil && c.depth() > 0 {
				c.checkHold(m.tasks.ctx)
			}
		}
	}
}

// checkHold may be called on a chain that has been released meanwhile, for which reader pins nothing.
func (c *chain) checkHold(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	hold, err := c.reader(ctx, nil)
	if err != nil {
		return
	}
	answer, _ := c.holds.host.Client().Raw().GetHold(ctx, &api.GetHoldRequest{Hold: hold.ID()})
	if answer.GetHold().GetReleased() {
		_, _ = c.reader(ctx, hold) // it notes a refusal for Status
	}
}
