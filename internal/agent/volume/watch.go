package volume

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/client"
)

// Each client.Hold asks the catalog about itself, and replaces itself if it is lost. This file deals with the
// chains that are left with no hold at all, and with the roll call after a salvage.

const (
	// checkTimeout is how long a shard has to confirm a hold, if the caller can do without the answer.
	checkTimeout = 5 * time.Second
	// slowestAnswer is how long it has otherwise. A store may take 5 s for a request, so a read may wait 20 s for
	// two rounds of the ownership record. The SDK gives a call that long only at its fourth try, after 28 s.
	slowestAnswer = time.Minute
	// checkRound bounds the first check of all holds. The pin of a chain with a missing layer waits for an operator.
	checkRound = 20 * time.Second
	// pinAgainEvery is how often a chain that was refused a hold asks again.
	pinAgainEvery = 4 * time.Minute
)

// keepChainsHeld pins a chain again as soon as somebody has ended its hold. A read would do that
// too, but only one that needs the store, and by then the collector may have deleted the layers.
func (m *Manager) keepChainsHeld() {
	for {
		select {
		case <-m.holds.unheld:
		case <-time.After(pinAgainEvery):
		case <-m.tasks.ctx.Done():
			return
		}
		for _, c := range m.chainsInUse() {
			c.connect()
		}
	}
}

// chainsInUse returns the chains that need holds.
func (m *Manager) chainsInUse() []*chain {
	chains := map[*chain]bool{}
	for _, image := range m.Images() {
		chains[image.holding()] = true
	}
	for _, v := range m.allVolumes() {
		for _, c := range v.needs {
			chains[c] = true
		}
		v.mu.Lock()
		chains[v.base] = true
		chains[v.omitted] = true
		if v.next != nil && v.next.chain.hold.Load() != nil { // It may become the base with no further call.
			chains[v.next.chain] = true
		}
		v.mu.Unlock()
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(chains)), func(c *chain) bool { return c == nil || c.depth() == 0 })
}

// checkHolds returns nil if no volume is at risk, by what the catalog says after this call has begun.
// It then also releases the holds that a salvage has brought back.
func (m *Manager) checkHolds(ctx context.Context) error {
	if err := m.tasks.begin(); err != nil {
		return err
	}
	defer m.tasks.end()
	ctx, cancel := within(ctx, m.tasks.ctx)
	defer cancel()
	round, endRound := m.roundTimeout.Try(ctx, checkRound)
	var group errgroup.Group
	for _, c := range m.chainsInUse() {
		group.Go(func() error { return c.confirm(round) })
	}
	err := group.Wait()
	endRound()
	if err != nil {
		return err
	}
	_, err = outlastRecovery(ctx, m.holds, func() (any, error) { return nil, m.releaseReturned(ctx) })
	for _, v := range m.Volumes() {
		if v.unknown {
			return v.broken
		}
	}
	return err
}

func (m *Manager) checkInBackground() {
	m.tasks.start(func() {
		_ = m.checkHolds(m.tasks.ctx) // A Hold that is not confirmed goes on asking by itself.
		m.holds.wereChecked.Store(true)
	})
}

// HasCheckedHolds reports whether the catalog has been asked about the adopted volumes. Until then, none seems to be at risk.
func (m *Manager) HasCheckedHolds() bool { return m.holds.wereChecked.Load() }

// confirm returns nil if a hold protects the whole chain, or if that is no longer used.
func (c *chain) confirm(ctx context.Context) error {
	for {
		hold, err := c.reader(ctx, nil)
		if err == nil {
			err = hold.Confirm(ctx)
		}
		if c.users.Load() == 0 {
			return nil
		}
		if hold == nil || !errors.Is(err, client.ErrReleased) {
			return err
		}
		if _, err := c.reader(ctx, hold); err != nil {
			return err
		}
	}
}
