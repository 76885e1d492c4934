package cache

import (
	"context"
	"slices"
	"sync"
)

// Priority says how soon the bytes of a prefetch are needed.
type Priority int

const (
	// Soon is for bytes that a reader is about to need, such as a working set.
	Soon Priority = iota
	// Background is for bytes that may be needed some day.
	Background
	// needed is for bytes that a reader is waiting for.
	needed
)

// admitBelow gives, for each priority, the number of taken slots below which a request of that
// priority may start. Slots taken by any priority count. So reads never wait for prefetches to end,
// and background work starts only while the more urgent work leaves room.
var admitBelow = [...]int{Background: 128, Soon: 256, needed: 1024}

// slotsFor returns how many slots a request takes. A large one takes several, so
// that many small ones, as for a working set, can run at once in the same memory.
func slotsFor(size int64) int {
	const slotSize = requestSize / 4
	return int((size + slotSize - 1) / slotSize)
}

type slotWaiter struct {
	count   int
	granted chan struct{}
}

// slots limits the concurrent requests of a whole Cache, by priority.
type slots struct {
	mu      sync.Mutex
	taken   int
	waiting [len(admitBelow)][]slotWaiter
}

// acquire takes some slots once the priority may have them.
func (s *slots) acquire(ctx context.Context, p Priority, count int) error {
	waiter := slotWaiter{count, make(chan struct{})}
	s.mu.Lock()
	s.waiting[p] = append(s.waiting[p], waiter)
	s.grant()
	s.mu.Unlock()
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.waiting[p], waiter)
	if i < 0 {
		return nil // it was granted after all
	}
	s.waiting[p] = slices.Delete(s.waiting[p], i, i+1)
	return context.Cause(ctx)
}

// add takes or gives back slots, without waiting.
func (s *slots) add(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken += n
	s.grant()
}

func (s *slots) grant() {
	for _, p := range [...]Priority{needed, Soon, Background} {
		for len(s.waiting[p]) > 0 && s.taken < admitBelow[p] {
			close(s.waiting[p][0].granted)
			s.taken += s.waiting[p][0].count
			s.waiting[p] = s.waiting[p][1:]
		}
	}
}
