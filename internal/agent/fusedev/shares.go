package fusedev

import (
	"container/list"
	"sync"
	"time"
)

// shares divides some slots among owners. An owner gets one only while more are free than it has, so
// one owner can take half of them, a second one half of the rest, and so on.
type shares struct {
	mu      sync.Mutex
	free    int
	held    map[uint64]int
	waiting map[uint64]*list.List // of channels, each of which is closed once it has a slot
}

func newShares(slots int) *shares {
	return &shares{free: slots, held: map[uint64]int{}, waiting: map[uint64]*list.List{}}
}

// take waits for a slot for at most so long, and reports whether it got one.
func (s *shares) take(owner uint64, wait time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free > s.held[owner] {
		s.free--
		s.held[owner]++
		return true
	}
	if wait == 0 {
		return false
	}
	if s.waiting[owner] == nil {
		s.waiting[owner] = list.New()
	}
	granted := make(chan struct{})
	place := s.waiting[owner].PushBack(granted)
	s.mu.Unlock()
	select {
	case <-granted:
	case <-time.After(wait):
	}
	s.mu.Lock()
	select {
	case <-granted:
		return true
	default:
		s.stopWaiting(owner, place)
		return false
	}
}

// give returns a slot. The waiting owner that has the fewest comes first.
func (s *shares) give(owner uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free++
	s.held[owner]--
	if s.held[owner] == 0 {
		delete(s.held, owner)
	}
	for {
		var next uint64
		fewest := s.free
		for waiter := range s.waiting {
			if s.held[waiter] < fewest {
				next = waiter
				fewest = s.held[waiter]
			}
		}
		if fewest == s.free {
			return
		}
		s.free--
		s.held[next]++
		first := s.waiting[next].Front()
		close(first.Value.(chan struct{}))
		s.stopWaiting(next, first)
	}
}

func (s *shares) stopWaiting(owner uint64, place *list.Element) {
	s.waiting[owner].Remove(place)
	if s.waiting[owner].Len() == 0 {
		delete(s.waiting, owner)
	}
}
