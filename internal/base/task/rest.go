package task

import (
	"context"
	"sync/atomic"
	"time"
)

// A Rest lets the tasks of an idle shard wait without timers. A task takes part by calling Idle. It stops
// polling only after a step that began during the rest, and so has seen all that happened before it.
//
// The zero value is awake, and a nil Rest always is.
type Rest struct {
	stirs atomic.Uint64
	begun atomic.Bool
	ends  atomic.Pointer[chan struct{}] // nil while awake
}

// Stir ends the rest, because there may be work. It never blocks.
func (r *Rest) Stir() {
	if r == nil {
		return
	}
	r.stirs.Add(1)
	if r.Resting() {
		r.replace(nil)
	}
}

// Stirs counts the calls of Stir.
func (r *Rest) Stirs() uint64 { return r.stirs.Load() }

// Begin begins a rest, unless Stir has been called since Stirs returned stirs. It ends the last rest, so every
// task takes one step.
func (r *Rest) Begin(stirs uint64) {
	r.begun.Store(true)
	r.replace(new(make(chan struct{})))
	if r.Stirs() != stirs {
		r.replace(nil)
	}
}

func (r *Rest) replace(ends *chan struct{}) {
	if last := r.ends.Swap(ends); last != nil {
		close(*last)
	}
}

// Resting reports whether a rest is under way.
func (r *Rest) Resting() bool { return r.Ends() != nil }

// HasBegun reports whether there has ever been a rest.
func (r *Rest) HasBegun() bool { return r != nil && r.begun.Load() }

// Ends returns a channel that is closed when the present rest ends, or nil if there is none.
func (r *Rest) Ends() <-chan struct{} {
	if r == nil {
		return nil
	}
	if ends := r.ends.Load(); ends != nil {
		return *ends
	}
	return nil
}

type idleKey struct{}

// Idle marks the interval of a step that has found no work, and can get some only from a decision or the
// passing of time. During a rest, the task then also waits for the end of that rest.
func Idle(step context.Context, interval time.Duration) time.Duration {
	if idle, ok := step.Value(idleKey{}).(*bool); ok {
		*idle = true
	}
	return interval
}
