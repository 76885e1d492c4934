// Package fair keeps one busy caller from delaying the others. Each caller has a fixed number of
// places, which are the units of a semaphore. A call's turn is the time for which it has some of
// them, and a call that finds them all taken waits behind that caller's own calls. So another
// caller's call finds only a few of them ahead of it in the scheduler or in an arbiter's queue,
// however many were sent.
package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
)

// Limits are those of each caller in a Queue.
type Limits struct {
	Places int
	// MaxCalls limits a caller's calls, including those that wait. Any more are refused.
	MaxCalls int
	// A call keeps its places for at least ShortestTurn, which limits the rate of quick calls.
	// It loses them after LongestTurn even if it is not done, so that calls which wait for a
	// dead shard or a slow store do not stop the caller's others.
	ShortestTurn, LongestTurn time.Duration
}

// A Queue has the places of all callers. It is safe for concurrent use. A nil Queue has no limit.
type Queue struct {
	limits   Limits
	governor *Governor

	mu     sync.Mutex
	shares map[string]*share
}

// A share is one caller's places. It exists while any call has one or waits for one.
type share struct {
	name   string
	places *semaphore.Weighted
	calls  int // guarded by Queue.mu
}

// NewQueue returns an empty queue. The governor may be nil.
func NewQueue(limits Limits, governor *Governor) *Queue {
	return &Queue{limits: limits, governor: governor, shares: map[string]*share{}}
}

// A Turn is the places that one call has. A nil Turn has none.
type Turn struct {
	queue *Queue
	share *share
	cost  int64
	began time.Time
	timer *time.Timer
	freed atomic.Bool
}

// Enter waits until cost of the caller's places are free, and takes them. A caller with no name has no limit.
func (q *Queue) Enter(ctx context.Context, caller string, cost int) (*Turn, error) {
	if q == nil || caller == "" {
		return nil, nil
	}
	cost = q.governor.weigh(caller, cost)
	s := q.join(caller)
	if s == nil {
		return nil, api.Errorf(api.Overloaded, "too many calls of %.64s are waiting; back off and retry with the same token", caller)
	}
	turn := &Turn{queue: q, share: s, cost: int64(min(cost, q.limits.Places))}
	if err := s.places.Acquire(ctx, turn.cost); err != nil {
		q.leave(s)
		return nil, api.Errorf(api.Overloaded, "the call was waiting behind others of %.64s: %v", caller, err)
	}
	turn.began = time.Now()
	turn.timer = time.AfterFunc(q.limits.LongestTurn, turn.free)
	return turn, nil
}

// join counts a call in its caller's share. It returns nil if the caller has too many calls.
func (q *Queue) join(caller string) *share {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.shares[caller]
	if s == nil {
		s = &share{name: caller, places: semaphore.NewWeighted(int64(q.limits.Places))}
		q.shares[caller] = s
	}
	if s.calls >= q.limits.MaxCalls {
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

// End says that the call is done. It may be called again, or never.
func (t *Turn) End() {
	if t == nil {
		return
	}
	if left := t.queue.limits.ShortestTurn - time.Since(t.began); left > 0 {
		t.timer.Reset(left)
		return
	}
	t.timer.Stop()
	t.free()
}

// EndAfter is End for a call that is to keep its places for a while, unless it has lost them already.
func (t *Turn) EndAfter(d time.Duration) {
	if t != nil {
		t.timer.Reset(d)
	}
}

// EndWithInterval is End for a call that may have kept a core busy. It keeps its places for four times
// as long as it has had them, so that each place gets at most a fifth of a core.
func (t *Turn) EndWithInterval() {
	const (
		pauseFactor     = 4
		longestInterval = time.Second // a call that took this long was waiting, not using a core
	)
	if t != nil {
		t.EndAfter(min(pauseFactor*time.Since(t.began), longestInterval))
	}
}

func (t *Turn) free() {
	alreadyFreed := t.freed.Swap(true)
	if !alreadyFreed {
		t.share.places.Release(t.cost)
		t.queue.leave(t.share)
	}
}
