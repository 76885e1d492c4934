package pace

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"time"
)

// ErrDeferred says that a request was never sent, because its time ran out while it waited for the budget.
var ErrDeferred = errors.New("the store is slow or throttled, so this node has put the request off")

const (
	// tick is the longest wait between two looks at the queue, and how much unused rate may be saved up.
	tick = 50 * time.Millisecond
	// backgroundShare is what background reads get beside deletions. Without any, retention would stop during a long purge.
	backgroundShare = 1.0 / 8
)

// A queue has the requests that wait for the budget. The callers' own concurrency bounds its length.
type queue struct {
	waiters [classes]list.List
	// balance is how many keys may be sent. A request goes when it is not negative, and may then overdraw it.
	balance float64
	paidAt  time.Time
	// owed is how many keys background reads may send before the next deletion.
	owed    float64
	ticking bool
}

type waiter struct {
	keys     float64
	admitted chan struct{}
}

// Admit waits until a request about so many keys may be sent. It fails with ErrDeferred if ctx ends first.
func (b *Budget) Admit(ctx context.Context, keys int) error {
	if !b.Delays(ctx) {
		return nil
	}
	w := waiter{float64(keys), make(chan struct{})}
	waiters := &b.waiting.waiters[ClassOf(ctx)]
	b.mu.Lock()
	place := waiters.PushBack(w)
	b.dispatch()
	b.mu.Unlock()
	select {
	case <-w.admitted:
		return nil
	case <-ctx.Done():
		b.mu.Lock()
		defer b.mu.Unlock()
		waiters.Remove(place)
		return fmt.Errorf("%w: %w", ErrDeferred, ctx.Err())
	}
}

// DeletionWaits reports whether some deletion is waiting, so that another would only queue behind it.
func (b *Budget) DeletionWaits() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting.waiters[Deletion].Len() > 0
}

// dispatch admits the waiters that the rate has paid for. The caller has locked mu.
func (b *Budget) dispatch() {
	now := time.Now()
	q, rate := &b.waiting, b.rate(now)
	unlimited := math.IsInf(rate, 1)
	if !unlimited {
		q.balance = min(q.balance+rate*now.Sub(q.paidAt).Seconds(), rate*tick.Seconds())
	}
	q.paidAt = now
	for q.hasWaiters() && (unlimited || q.balance >= 0) {
		q.admitNext()
	}
	if unlimited {
		q.balance = 0
	}
	if !q.hasWaiters() || q.ticking {
		return
	}
	q.ticking = true
	untilPaid := time.Duration(-q.balance / rate * float64(time.Second))
	time.AfterFunc(min(max(untilPaid, time.Millisecond), tick), func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		q.ticking = false
		b.dispatch()
	})
}

func (q *queue) hasWaiters() bool { return q.waiters[Deletion].Len()+q.waiters[Background].Len() > 0 }

func (q *queue) admitNext() {
	deletions, reads := &q.waiters[Deletion], &q.waiters[Background]
	var next waiter
	switch {
	case reads.Len() == 0:
		next = deletions.Remove(deletions.Front()).(waiter)
	case deletions.Len() > 0 && q.owed <= 0:
		next = deletions.Remove(deletions.Front()).(waiter)
		q.owed += backgroundShare * next.keys
	default:
		next = reads.Remove(reads.Front()).(waiter)
		q.owed = max(q.owed-next.keys, 0)
	}
	q.balance -= next.keys
	close(next.admitted)
}
