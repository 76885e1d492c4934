package volume

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// defaultCheckEvery is how often the catalog is asked whether the holds are still in force. The runbooks
	// give hosts five minutes, in which the answer must also reach the catalog with a heartbeat.
	defaultCheckEvery = 4 * time.Minute
	// missingCheckEvery takes its place for a chain with a missing layer, because an operator waits for that to end.
	missingCheckEvery = 5 * time.Second
	// checkTimeout is how long a shard has to confirm a hold.
	checkTimeout = 5 * time.Second
)

// watchHolds replaces the holds that have been lost, as in a forced start.
// A read would do that too, but only one that needs the store, and by then the
// collector may have deleted the layers.
func (m *Manager) watchHolds() {
	for _, c := range m.chainsInUse() {
		c.checkSoon() // The last Manager may have been about to check it.
	}
	for clock.Sleep(m.tasks.ctx, m.options.checkEvery) {
		m.checkHolds()
	}
}

// chainsInUse returns the chains that need holds.
func (m *Manager) chainsInUse() []*chain {
	chains := map[*chain]bool{}
	for _, image := range m.Images() {
		chains[image.holding()] = true
	}
	for _, v := range m.Volumes() {
		v.mu.Lock()
		chains[v.base] = true
		chains[v.omitted] = true
		v.mu.Unlock()
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(chains)), func(c *chain) bool { return c == nil || c.depth() == 0 })
}

// AssessRisks returns once the catalog has said of every volume whether it is at risk, or ctx has ended.
// Only its answers to calls that begin after this one count. Until then, a volume's Status may not show the risk.
func (m *Manager) AssessRisks(ctx context.Context) {
	assessment := m.holds.assessments.Add(1)
	chains := m.chainsInUse()
	isKnown := func(c *chain) bool {
		return c.confirmed.Load() >= assessment || c.atRisk() || c.problem() != nil || c.users.Load() == 0
	}
	for _, c := range chains {
		m.tasks.start(func() {
			c.checkHold(m.tasks.ctx)
			for !isKnown(c) && clock.Sleep(m.tasks.ctx, missingCheckEvery) {
				c.checkHold(m.tasks.ctx)
			}
		})
	}
	// A check may go on for as long as its chain is at risk, so its end is not awaited.
	for _, c := range chains {
		for !isKnown(c) && clock.Sleep(ctx, 100*time.Millisecond) {
		}
	}
}

// checkHolds checks all chains in parallel, so a shard that is down delays only its own.
func (m *Manager) checkHolds() {
	inUse := map[string]bool{}
	for _, c := range m.chainsInUse() {
		if hold := c.hold.Load(); hold != nil {
			inUse[hold.ID()] = true
		}
		m.tasks.start(func() { c.checkHold(m.tasks.ctx) })
	}
	m.tasks.start(func() {
		ctx, cancel := context.WithTimeout(m.tasks.ctx, defaultCheckEvery)
		defer cancel()
		_ = m.releaseReturned(ctx, inUse) // the next check tries again
	})
}

// checkHold confirms or replaces the chain's hold. While a layer is missing, or its shard has yet to
// find out, one of the calls goes on checking.
func (c *chain) checkHold(ctx context.Context) {
	settled := c.confirmHold(ctx)
	if settled || c.watched.Swap(true) {
		return
	}
	defer c.watched.Store(false)
	for !settled && clock.Sleep(ctx, missingCheckEvery) {
		settled = c.confirmHold(ctx)
	}
}

// confirmHold replaces the chain's hold if it has been lost, and reports whether the next check can
// wait for the usual time. If the chain has been released meanwhile, it pins nothing.
func (c *chain) confirmHold(ctx context.Context) (settled bool) {
	hold, err := c.reader(ctx, nil)
	if err != nil {
		return true
	}
	assessment := c.holds.assessments.Load()
	answer, err := c.askAbout(ctx, hold)
	if isSilence(err) {
		c.checkSoon()
	}
	switch {
	case err != nil:
		// Treat an error as doubt. A shard that has lost a hold does not say so until deletion is
		// resumed, which is too late.
		if api.HoldInDoubt.In(err) || errors.Is(err, api.NotFound) {
			c.noteLost(hold)
		}
		c.replaceDoubtful(ctx, hold)
	case answer.Hold.GetReleased():
		_, _ = c.reader(ctx, hold) // it notes a refusal for Status
	default:
		c.noteHeld()
		c.missing.Store(answer.Missing)
		if !answer.Recovering {
			c.noteConfirmed(assessment)
		}
		return !answer.Missing && !answer.Recovering
	}
	// A new hold, or a shard that answers again, may have other news of a layer that was missing.
	return !c.missing.Load() || c.problem() != nil || c.users.Load() == 0
}

// noteConfirmed raises confirmed. The answer to an earlier check may come last.
func (c *chain) noteConfirmed(assessment uint64) {
	for last := c.confirmed.Load(); last < assessment && !c.confirmed.CompareAndSwap(last, assessment); {
		last = c.confirmed.Load()
	}
}

func (c *chain) askAbout(ctx context.Context, hold *client.Hold) (*api.GetHoldResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return c.holds.host.Load().Client().Raw().GetHold(ctx, &api.GetHoldRequest{Hold: hold.ID()})
}

// isSilence reports whether an error says nothing about a hold.
func isSilence(err error) bool {
	return err != nil && api.ReasonOf(err).Retryable() && !api.HoldInDoubt.In(err)
}

// checkSoon checks the hold as soon as its shard answers. It makes up for a check that a restart or an outage
// has prevented, since the next regular one would come too late for an operator who is waiting to resume deletion.
func (c *chain) checkSoon() {
	if c.overdue.Swap(true) {
		return
	}
	ctx := c.holds.tasks.ctx
	c.holds.tasks.start(func() {
		for c.users.Load() > 0 && clock.Sleep(ctx, missingCheckEvery) {
			hold, err := c.reader(ctx, nil)
			if err == nil {
				_, err = c.askAbout(ctx, hold)
			}
			if !isSilence(err) {
				c.overdue.Store(false)
				c.checkHold(ctx)
				return
			}
		}
	})
}

// noteLost notes that a hold is lost, unless it has been replaced meanwhile.
func (c *chain) noteLost(hold *client.Hold) {
	if c.hold.Load() == hold {
		c.holdLost.Store(true)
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
	c.noteHeld() // another check may have found the old hold lost since the pin
	c.retire(ctx, doubtful)
}
