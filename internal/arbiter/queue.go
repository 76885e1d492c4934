package arbiter

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
)

// maxQueued bounds the number of grants that wait for their turn, and so bounds their delay.
const maxQueued = 4096

// longestRide is how long an unhurried grant waits for another decision, whose commit it can share.
const longestRide = 100 * time.Millisecond

// A Request is a decision, and the step that follows its commit. That step gets what Do would return.
type Request interface {
	batch.Step
	Decide(*catalog.Tx)
	// Err is not nil once the caller has gone. The decision then need not run.
	Err() error
}

// A queue has the grants that wait for their turn. It is safe for concurrent use.
type queue struct {
	filled chan struct{} // wakes the loop
	due    atomic.Bool   // flushLater has set a timer

	mu     sync.Mutex
	grants []Request
	closed bool
}

func (q *queue) add(r Request) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return ErrEnded
	}
	if len(q.grants) >= maxQueued {
		return ErrOverloaded
	}
	q.grants = append(q.grants, r)
	return nil
}

// Flush wakes the loop.
func (q *queue) Flush() {
	select {
	case q.filled <- struct{}{}:
	default:
	}
}

// flushLater wakes the loop within longestRide.
func (q *queue) flushLater() {
	if !q.due.Swap(true) {
		time.AfterFunc(longestRide, func() {
			q.due.Store(false)
			q.Flush()
		})
	}
}

// take moves the oldest grants to room, and returns them. If any are left, the loop will be woken again.
func (q *queue) take(room []Request) []Request {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := copy(room, q.grants)
	clear(q.grants[:n])
	if n == len(q.grants) {
		q.grants = q.grants[:0]
	} else {
		q.grants = q.grants[n:]
		q.Flush()
	}
	return room[:n]
}

// putBack undoes the taking of some grants.
func (q *queue) putBack(taken []Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.grants = slices.Insert(q.grants, 0, taken...)
	q.Flush()
}

func (q *queue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.grants)
}

// close refuses all later grants, and returns those that wait.
func (q *queue) close() []Request {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	left := q.grants
	q.grants = nil
	return left
}

// A waiter is the Request of a goroutine.
type waiter struct {
	context.Context
	decide func(*catalog.Tx)
	done   chan error
}

func (w *waiter) Decide(tx *catalog.Tx) { w.decide(tx) }

func (w *waiter) Continue(_ *batch.Batch, err error) { w.done <- err }

// A failure is a Request that is in no group, with the reason.
type failure struct {
	request Request
	err     error
}

func (f failure) Continue(b *batch.Batch, _ error) { f.request.Continue(b, f.err) }
