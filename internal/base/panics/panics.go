// Package panics turns a panic into an error. A request that triggers a bug is retried on every
// node in turn, so a crash would take the whole cluster down.
package panics

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// A Panic is one that this process has survived.
type Panic struct {
	In   string // what was being done
	When time.Time
}

var last atomic.Pointer[Panic]

// Last returns the latest panic, or nil if there has been none.
func Last() *Panic { return last.Load() }

// Recover ends a panic, and stores its Error in err. It must be deferred directly.
func Recover(in string, err *error) {
	value := recover()
	if value != nil {
		*err = Error(in, value)
	}
}

// Error logs a value that recover has just returned, with its stack. The error leaves the value
// out, because it goes to a caller who may not be allowed to see the data in it.
func Error(in string, value any) error {
	slog.Error("recovered from a panic", "in", in, "panic", value, "stack", string(debug.Stack()))
	last.Store(&Panic{In: in, When: time.Now()})
	return fmt.Errorf("%s met a bug; see the node's log", in)
}

// A Relay carries a panic from other goroutines to the one that waits for them, where it can be recovered.
type Relay struct{ caught atomic.Pointer[error] }

// Run calls f, and keeps its panic if it has one.
func (r *Relay) Run(f func()) {
	defer func() {
		value := recover()
		if value != nil {
			r.caught.Store(new(Error("a part of some work", value)))
		}
	}()
	f()
}

// Resume panics if a call of Run has kept a panic.
func (r *Relay) Resume() {
	if err := r.caught.Load(); err != nil {
		panic(*err)
	}
}
