package volume

import (
	"context"
	"sync"
	"time"
)

// Volumes that are opened together from one snapshot share one pin, and so one hold. An open joins only a pin
// that has yet to begin. So it sees a deletion, a moved name or a fence just as a pin of its own would.
// See journal/a-hot-snapshot.md.

// pinSpacing is the longest that opens wait for the pin before theirs.
const pinSpacing = 250 * time.Millisecond

// A pinTarget is what opens must have in common. The memory file is part of it, because a chain serves at most one Image.
type pinTarget struct{ snapshot, memory string }

type sharedPins struct {
	spacing time.Duration // pinSpacing, but for tests

	mu     sync.Mutex
	latest map[pinTarget]*sharedPin // until it has ended
}

// A sharedPin is a user of its chain until its last open has left.
type sharedPin struct {
	// These are guarded by the lock of sharedPins.
	opens int
	begun bool

	// The others are set before ended is closed.
	ended     chan struct{}
	chain     *chain
	err       error
	abandoned bool // the open that was making it has given up
}

// get returns a chain that the caller must release. It is made by this call's pin, or by another's for the same target.
func (s *sharedPins) get(ctx context.Context, target pinTarget, pin func() (*chain, error)) (*chain, error) {
	for {
		shared, previous, isFirst := s.join(target)
		if isFirst {
			s.begin(ctx, shared, previous)
			shared.chain, shared.err = pin()
			shared.abandoned = shared.err != nil && ctx.Err() != nil
			s.end(target, shared)
		}
		c, err := s.leave(ctx, shared)
		if err == nil || ctx.Err() != nil || !shared.abandoned {
			return c, err
		}
	}
}

// join adds an open to the target's next pin. The first to join must make that pin, and is also given the one before, or nil.
func (s *sharedPins) join(target pinTarget) (shared, previous *sharedPin, isFirst bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	shared = s.latest[target]
	if shared == nil || shared.begun {
		previous, shared = shared, &sharedPin{ended: make(chan struct{})}
		s.latest[target] = shared
	}
	shared.opens++
	return shared, previous, shared.opens == 1
}

// begin lets others join while the previous pin is under way.
func (s *sharedPins) begin(ctx context.Context, shared, previous *sharedPin) {
	if previous != nil {
		waiting, cancel := context.WithTimeout(ctx, s.spacing)
		defer cancel()
		_ = await(waiting, previous.ended)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	shared.begun = true
}

func (s *sharedPins) end(target pinTarget, shared *sharedPin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.latest[target] == shared {
		delete(s.latest, target)
	}
	close(shared.ended)
}

// leave waits for a pin's outcome, and retains its chain for the caller.
func (s *sharedPins) leave(ctx context.Context, shared *sharedPin) (c *chain, err error) {
	err = await(ctx, shared.ended)
	if err == nil {
		c, err = shared.chain, shared.err
	}
	if c != nil {
		c.Retain()
	}
	s.mu.Lock()
	shared.opens--
	isLast := shared.opens == 0 // The first open stays until the pin has ended, so that is over now.
	s.mu.Unlock()
	if isLast && shared.chain != nil {
		shared.chain.Release()
	}
	return c, err
}
