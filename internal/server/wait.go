package server

import (
	"context"
	"sync"
	"time"
)

// lookEvery is how often one of the calls on a waitList looks again. A handover
// is over in a few milliseconds.
const lookEvery = 3 * time.Millisecond

// A waitList has the calls that wait for one change, such as a shard getting a
// leader. However many they are, only one at a time wakes up to look, and it
// wakes the others when it has seen the change. Its zero value is ready.
type waitList struct {
	mu    sync.Mutex
	turn  chan struct{} // has a value while some call waits to look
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

// wait reports whether it was the caller's turn to look.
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
	case <-time.After(lookEvery):
		return true
	case <-woken:
		return false
	}
}

// wakeAll has every call that waits look at once.
func (w *waitList) wakeAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.woken != nil {
		close(w.woken)
		w.woken = nil
	}
}
