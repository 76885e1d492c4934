package batch

import (
	"context"
	"sync/atomic"
	"time"
)

// A Hurry is the context of a step. It cancels itself as soon as anybody asks for its Done channel,
// as all code does that is about to wait. So a function that only rarely waits can serve steps and
// goroutines alike. If Err is not nil afterwards, the function's result means nothing, and it must be
// called again with an ordinary context. The zero value is ready.
type Hurry struct{ cancelled atomic.Bool }

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// Done cancels the context.
func (h *Hurry) Done() <-chan struct{} {
	h.cancelled.Store(true)
	return closed
}

// Err implements context.Context.
func (h *Hurry) Err() error {
	if h.cancelled.Load() {
		return context.Canceled
	}
	return nil
}

// Deadline implements context.Context.
func (*Hurry) Deadline() (time.Time, bool) { return time.Time{}, false }

// Value implements context.Context.
func (*Hurry) Value(any) any { return nil }

// WouldWait reports whether ctx is a Hurry, and if so cancels it. Call it before work that has
// effects and then waits, or that waits without asking ctx.
func WouldWait(ctx context.Context) bool {
	h, hurried := ctx.(*Hurry)
	if hurried {
		h.cancelled.Store(true)
	}
	return hurried
}
