package route

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// overdueAfter is how long a call waits or fails before it gives way to newer ones, as it does at a node's door.
const overdueAfter = 100 * time.Millisecond

// slots limit the calls in flight in one lane.
type slots struct {
	// freshFirst serves the newest call while the oldest is overdue, so that a backlog delays no new caller.
	freshFirst bool

	mu      sync.Mutex
	free    int
	waiting list.List // of *slotRequest
}

type slotRequest struct {
	began   time.Time // of the call
	granted chan struct{}
}

func (s *slots) take(ctx context.Context, began time.Time) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mu.Lock()
	if s.free > 0 {
		s.free--
		s.mu.Unlock()
		return nil
	}
	request := &slotRequest{began, make(chan struct{})}
	place := s.waiting.PushBack(request)
	if s.freshFirst && time.Since(began) > overdueAfter {
		s.waiting.MoveToFront(place)
	}
	s.mu.Unlock()
	select {
	case <-request.granted:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-request.granted:
		s.passOn()
	default:
		s.waiting.Remove(place)
	}
	return ctx.Err()
}

func (s *slots) countFree() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.free
}

func (s *slots) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passOn()
}

// passOn needs the lock.
func (s *slots) passOn() {
	next := s.waiting.Front()
	if next == nil {
		s.free++
		return
	}
	if s.freshFirst && time.Since(next.Value.(*slotRequest).began) > overdueAfter {
		next = s.waiting.Back()
	}
	close(s.waiting.Remove(next).(*slotRequest).granted)
}

// A laneSlot tracks whether one call currently counts against its lane's limit.
type laneSlot struct {
	of    *slots
	taken bool
}

func (p *laneSlot) take(ctx context.Context, began time.Time) (err error) {
	if !p.taken {
		err = p.of.take(ctx, began)
		p.taken = err == nil
	}
	return err
}

func (p *laneSlot) leave() {
	if p.taken {
		p.of.release()
		p.taken = false
	}
}
