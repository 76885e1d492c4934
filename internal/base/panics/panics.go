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
