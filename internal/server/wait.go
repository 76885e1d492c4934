package server

import (
	"context"
	"sync"
	"time"
)

// pollEvery is how often one of the calls on a waitList checks for the change. A leadership
// transfer takes only a few milliseconds.
const pollEvery = 3 * time.Millisecond

// A waitList has the calls that wait for one change, such as a shard getting a leader. However many
// they are, only one at a time wakes up to check, and it wakes the others when it has seen the
// change. Its zero value is ready.
type waitList struct {
	mu    sync.Mutex
	turn  chan struct{} // a lock, held by the call that will check next
	woken chan struct{} // closed by wakeAll
}

// until calls happened again and again, until it returns true or ctx ends.
func (w *waitList) until(ctx context.Context, happened func() bool) {
	for ctx.Err() == nil {
		looking := w.wait(ctx)
		if ctx.Err() == nil && happened() {
			if looking {
				w.wakeAll()
			}
			return
		}
	}
}

// wait blocks until the caller should check for the change. It reports whether the caller was the
// one that polled, rather than being woken.
func (w *waitList) wait(ctx context.Context) (looking bool) {
	w.mu.Lock()
	if w.turn == nil {
		w.turn = make(chan struct{}, 1)
	}
	if w.woken == nil {
		w.woken = make(chan struct{})
	}
	woken := w.woken
	w.mu.Unlock()
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-woken:
		return false
	case <-ctx.Done():
		return false
	}
	select {
	case <-time.After(pollEvery):
		return true
	case <-woken:
		return false
	}
}

// wakeAll makes every waiting call check at once.
func (w *waitList) wakeAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.woken != nil {
		close(w.woken)
		w.woken = nil
	}
}
