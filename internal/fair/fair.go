// Package fair keeps one busy caller from delaying the others. Each caller has a
// fixed number of places, and a call that finds them all taken waits behind that
// caller's own calls. So anybody else's call meets only a few of them in the
// scheduler or in an arbiter's queue, however many were sent.
package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
)

// A Queue has the places of all callers. It is safe for concurrent use. A nil Queue has no limit.
type Queue struct {
	places   int64
	maxCalls int

	mu     sync.Mutex
	shares map[string]*share
}

// A share is one caller's places. It exists while any call has one or waits for one.
type share struct {
	name   string
	places *semaphore.Weighted
	calls  int // guarded by Queue.mu
}

// NewQueue gives each caller so many places. Calls beyond maxCalls, counting
// those that wait, are refused.
func NewQueue(places, maxCalls int) *Queue {
	return &Queue{places: int64(places), maxCalls: maxCalls, shares: map[string]*share{}}
}

// A Turn is the places that one call has. A nil Turn has none.
type Turn struct {
	queue *Queue
	share *share
	cost  int64
	timer *time.Timer
	ended atomic.Bool
}

// Enter waits until cost of the caller's places are free, and takes them. A caller with no name has no limit.
func (q *Queue) Enter(ctx context.Context, caller string, cost int) (*Turn, error) {
	if q == nil || caller == "" {
		return nil, nil
	}
	s := q.join(caller)
	if s == nil {
		return nil, api.Errorf(api.Overloaded, "too many calls of %.64s are waiting; back off and retry with the same token", caller)
	}
	turn := &Turn{queue: q, share: s, cost: min(int64(cost), q.places)}
	if err := s.places.Acquire(ctx, turn.cost); err != nil {
		q.leave(s)
		return nil, api.Errorf(api.Overloaded, "the call was waiting behind others of %.64s: %v", caller, err)
	}
	return turn, nil
}

// join returns nil if the caller has too many calls.
func (q *Queue) join(caller string) *share {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.shares[caller]
	if s == nil {
		s = &share{name: caller, places: semaphore.NewWeighted(q.places)}
		q.shares[caller] = s
	}
	if s.calls >= q.maxCalls {
		return nil
	}
	s.calls++
	return s
}

func (q *Queue) leave(s *share) {
	q.mu.Lock()
	defer q.mu.Unlock()
	s.calls--
	if s.calls == 0 {
		delete(q.shares, s.name)
	}
}

// EndAfter has the turn end by itself, unless End comes first. Call it at most once, before End.
func (t *Turn) EndAfter(d time.Duration) {
	if t != nil {
		t.timer = time.AfterFunc(d, t.free)
	}
}

// End gives the places back. It may be called again.
func (t *Turn) End() {
	if t == nil {
		return
	}
	if t.timer != nil {
		t.timer.Stop()
	}
	t.free()
}

func (t *Turn) free() {
	alreadyEnded := t.ended.Swap(true)
	if !alreadyEnded {
		t.share.places.Release(t.cost)
		t.queue.leave(t.share)
	}
}
