// Package fair keeps one busy caller from delaying the others. Each caller has a fixed number of
// places, which work like the slots of a semaphore. A call occupies some of them for a period
// called its turn. If they are all taken, the call waits behind the same caller's other calls. So
// however many calls one caller sends, only a few of them are ahead of another caller's call in the
// scheduler or in an arbiter's queue.
package fair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Limits apply to each caller in a Queue separately.
type Limits struct {
	Places int
	// MaxCalls limits a caller's calls, including those that wait. Any more are refused.
	MaxCalls int
	// SharedCalls, if set, limits the running calls of all callers together. A caller is refused once it
	// has as many as are left free, so several busy callers still leave room for another. Its first call is never refused.
	SharedCalls int
	// A call keeps its places for at least ShortestTurn, which limits the rate of quick calls.
	// It loses them after LongestTurn even if it is not done, so that calls which wait for a
	// dead shard or a slow store do not stop the caller's others.
	ShortestTurn, LongestTurn time.Duration
}

// A Queue has the places of all callers. It is safe for concurrent use. A nil Queue has no limit.
type Queue struct {
	limits Limits

	mu      sync.Mutex
	shares  map[string]*share
	running int // the sum of the shares' counts
}

// NewQueue returns an empty queue.
func NewQueue(limits Limits) *Queue { return &Queue{limits: limits, shares: map[string]*share{}} }

// A Turn represents the places that one call occupies or is waiting for. A nil Turn has none.
type Turn struct {
	share *share
	cost  int
	// The turn occupies its places from began until ends. Both fields are guarded by Queue.mu.
	began, ends time.Time
	isRunning   bool // it counts towards SharedCalls
	// ready is closed when a turn that has waited begins.
	ready chan struct{}
}

// Enter waits until cost of the caller's places are free, and takes them. A caller with no name has no limit.
func (q *Queue) Enter(ctx context.Context, caller string, cost int) (*Turn, error) {
	if q == nil || caller == "" {
		return nil, nil
	}
	turn := q.join(caller, cost)
	if turn == nil {
		return nil, api.Errorf(api.Overloaded, "too many calls of %.64s are waiting; back off and retry with the same token", caller)
	}
	if turn.ready == nil {
		return turn, nil
	}
	select {
	case <-turn.ready:
		return turn, nil
	case <-ctx.Done():
		turn.giveUp()
		return nil, api.Errorf(api.Overloaded, "the call was waiting behind others of %.64s: %v", caller, ctx.Err())
	}
}

// IsNearlyFull reports whether a caller has used three quarters of the running calls that SharedCalls leaves it.
func (q *Queue) IsNearlyFull(caller string) bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.shares[caller]
	return s != nil && s.running > 0 && 4*s.running >= 3*(q.limits.SharedCalls-q.running+s.running)/2
}

// join returns a turn that has begun or is waiting, or nil if the caller has too many calls.
func (q *Queue) join(caller string, cost int) *Turn {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.shareOf(caller).add(min(cost, q.limits.Places), time.Now())
}

// shareOf needs the lock.
func (q *Queue) shareOf(caller string) *share {
	s := q.shares[caller]
	if s == nil {
		s = newShare(q, caller)
		q.shares[caller] = s
	}
	return s
}

func (t *Turn) giveUp() {
	s := t.share
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	t.ends = time.Time{} // it may have begun meanwhile
	s.waiting = slices.DeleteFunc(s.waiting, func(other *Turn) bool { return other == t })
	s.advance(time.Now())
}

// End says that the call is done. It may be called again, or never.
func (t *Turn) End() {
	if t != nil {
		t.endAt(t.began.Add(t.share.queue.limits.ShortestTurn))
	}
}

// EndAfter is End for a call that is to keep its places for a while, unless it has lost them already.
func (t *Turn) EndAfter(d time.Duration) {
	if t != nil {
		t.endAt(time.Now().Add(d))
	}
}

// Fine takes the turn's places for a while, even if it has lost them and none is free. The caller's next calls then wait.
func (t *Turn) Fine(d time.Duration) {
	if t == nil {
		return
	}
	t.EndAfter(0)
	q := t.share.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.shareOf(t.share.name)
	s.begun = append(s.begun, &Turn{share: s, cost: t.cost, ends: time.Now().Add(d)})
	s.taken += t.cost
}

// Age returns how long ago the turn began.
func (t *Turn) Age() time.Duration {
	if t == nil {
		return 0
	}
	return time.Since(t.began)
}

func (t *Turn) endAt(when time.Time) {
	s := t.share
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	s.stopCounting(t)
	now := time.Now()
	if t.ends.After(now) {
		t.ends = when
	}
	if len(s.waiting) > 0 {
		s.advance(now)
	}
}

// EndWithInterval is End for a call that may have kept a core busy. It keeps its places for four times
// as long as it has had them, so that each place gets at most a fifth of a core.
func (t *Turn) EndWithInterval() { t.EndWithIntervalAs(1) }

// EndWithIntervalAs is EndWithInterval for a call that should have taken so many places. If it has taken fewer, it keeps them for longer.
func (t *Turn) EndWithIntervalAs(places int) {
	const (
		pauseFactor     = 4
		longestInterval = time.Second // a call that took this long was waiting, not using a core
	)
	if t == nil {
		return
	}
	took := time.Since(t.began)
	usual := took + min(pauseFactor*took, longestInterval)
	t.EndAfter(usual*time.Duration(max(places/t.cost, 1)) - took)
}
