package route

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// The Python and TypeScript SDKs have the same budget, with the same numbers but for those of a limit.
const (
	mostRetryCredit  = 12
	retryEarnedEvery = 500 * time.Millisecond
	// An answered retry pays for more than itself, so a backlog drains ever faster while the cluster has room.
	earnedByRetry = 2
	earnedByCall  = 0.1
	// A limit that refuses a call at once stays full for as long as the calls before it take. On sixty machines, quick
	// retries then tripled the publishes and the adds. So such a retry costs more, and comes after at least half of limitPause (journal/surplus-calls.md).
	costAfterLimit = 4
	limitPause     = 500 * time.Millisecond
	// No call waits for credit for much longer than this, since the others may be failing for reasons of their own.
	longestLull = 30 * time.Second
)

// A retryBudget bounds the retries of all of a Router's calls. If each call paced only itself, their sum would grow with
// the backlog, and the nodes would do nothing but refuse them (journal/lateness.md).
type retryBudget struct {
	mu      sync.Mutex
	spent   float64
	updated time.Time
	earned  chan struct{} // nil unless a call waits; the next answer closes it
}

// noteAnswer takes what the answered try has cost, which is 0 unless it was a retry.
func (b *retryBudget) noteAnswer(cost float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if cost > 0 {
		b.spent -= earnedByRetry * cost
	} else {
		b.spent -= earnedByCall
	}
	if b.earned == nil {
		b.spent = max(b.spent, 0)
	} else if b.spent+1 <= mostRetryCredit {
		close(b.earned)
		b.earned = nil
	}
}

// take pays for one retry, which may leave a debt. If it cannot, it returns what to wait for: an answer, or the time that earns a retry.
func (b *retryBudget) take(now time.Time, cost float64) (earned <-chan struct{}, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(0, b.spent-float64(now.Sub(b.updated))/float64(retryEarnedEvery))
	b.updated = now
	lacking := b.spent + 1 - mostRetryCredit
	if lacking <= 0 {
		b.spent += cost
		return nil, 0
	}
	if b.earned == nil {
		b.earned = make(chan struct{})
	}
	return b.earned, time.Duration(lacking*float64(retryEarnedEvery)) + time.Millisecond
}

// awaitRetry returns when a call may be sent again. Only one call of each lane competes for credit,
// so the backlog of a dead shard does not keep the others' calls from it.
func (r *Router) awaitRetry(ctx context.Context, lane *laneState, pause time.Duration, cost float64, isFree bool) error {
	if isFree {
		clock.Sleep(ctx, pause)
		return ctx.Err()
	}
	var turn chan<- struct{}
	var earned <-chan struct{}
	var timeEarns <-chan time.Time
	paused, due := time.After(pause), time.After(longestLull/2+rand.N(longestLull))
	for {
		select {
		case <-paused:
			turn = lane.retrying
			continue
		case turn <- struct{}{}:
			defer func() { <-lane.retrying }()
			turn = nil
		case <-earned:
		case <-timeEarns:
		case <-due:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-r.life.Done():
			return ErrClosed
		}
		var wait time.Duration
		earned, wait = r.retries.take(time.Now(), cost)
		if earned == nil {
			return nil
		}
		timeEarns = time.After(wait)
	}
}
