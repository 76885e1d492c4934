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

// admitBelow says, for each priority, how few requests of any priority must be
// under way for another to start. So reads never wait for prefetches to end, and
// background work starts only while the more urgent work leaves room.
var admitBelow = [...]int{Background: 32, Soon: 64, needed: 512}

// slots counts the requests of a whole Cache.
type slots struct {
	mu      sync.Mutex
	taken   int
	waiting [len(admitBelow)][]chan struct{}
}

// acquire takes a slot once the priority may have one.
func (s *slots) acquire(ctx context.Context, p Priority) error {
	granted := make(chan struct{})
	s.mu.Lock()
	s.waiting[p] = append(s.waiting[p], granted)
	s.grant()
	s.mu.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.waiting[p], granted)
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
			close(s.waiting[p][0])
			s.waiting[p] = s.waiting[p][1:]
			s.taken++
		}
	}
}
