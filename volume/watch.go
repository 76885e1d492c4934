package volume

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// defaultCheckEvery is how often the catalog is asked whether the holds are still in force.
	defaultCheckEvery = 5 * time.Minute
	// checkTimeout is how long a shard has to confirm a hold.
	checkTimeout = 5 * time.Second
)

// watchHolds replaces the holds that have been lost, as in a forced start.
// A read would do that too, but only one that needs the store, and by then the
// collector may have deleted the layers.
func (m *Manager) watchHolds() {
	for clock.Sleep(m.tasks.ctx, m.options.checkEvery) {
		m.checkHolds()
	}
}

// checkHolds checks all chains in parallel, so a shard that is down delays only its own.
func (m *Manager) checkHolds() {
	chains := map[*chain]bool{}
	for _, image := range m.Images() {
		chains[image.holding()] = true
	}
	for _, v := range m.Volumes() {
		v.mu.Lock()
		chains[v.base] = true
		v.mu.Unlock()
	}
	inUse := map[string]bool{}
	for c := range chains {
		if c == nil || c.depth() == 0 {
			continue
		}
		if hold := c.hold.Load(); hold != nil {
			inUse[hold.ID()] = true
		}
		m.tasks.start(func() { c.checkHold(m.tasks.ctx) })
	}
	m.tasks.start(func() {
		ctx, cancel := context.WithTimeout(m.tasks.ctx, defaultCheckEvery)
		defer cancel()
		_ = m.holds.releaseReturned(ctx, inUse) // the next check tries again
	})
}

// checkHold replaces the chain's hold if it has been lost. If the chain has been released
// meanwhile, it pins nothing.
func (c *chain) checkHold(ctx context.Context) {
	hold, err := c.reader(ctx, nil)
	if err != nil {
		return
	}
	asking, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	answer, err := c.holds.host.Load().Client().Raw().GetHold(asking, &api.GetHoldRequest{Hold: hold.ID()})
	switch {
	case err != nil:
		// Treat an error as doubt. A shard that has lost a hold does not say so until deletion is
		// resumed, which is too late.
		c.replaceDoubtful(ctx, hold)
	case answer.Hold.GetReleased():
		_, _ = c.reader(ctx, hold) // it notes a refusal for Status
	default:
		c.unheld.Store(nil)
	}
}

// replaceDoubtful replaces a hold that its shard does not confirm. If the pin is refused
// the chain keeps that hold, because nodes renew its URLs until deletion is resumed.
func (c *chain) replaceDoubtful(ctx context.Context, doubtful *client.Hold) {
	if err := c.holding.take(ctx); err != nil {
		return
	}
	defer c.holding.give()
	if c.users.Load() == 0 || c.hold.Load() != doubtful {
		return
	}
	hold, err := c.pinAgain(ctx)
	if err != nil {
		return
	}
	c.hold.Store(hold)
	_ = doubtful.Release(ctx) // after an error the SDK goes on in the background
}
