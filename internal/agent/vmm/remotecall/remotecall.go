// Package remotecall has another process make one system call.
//
// The process is a VMM with unsaved work, and the caller may be killed at any moment. So nothing here moves the
// process to other code. When its main thread begins a call in which it waits, we put our call in that one's place,
// and afterwards let it begin the wait again. If we die in between, its wait merely returns early.
package remotecall

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// errBusy means that the thread was doing something else than to wait.
var errBusy = errors.New("its main thread was never idle")

// timeout bounds the wait for the main thread to be idle.
const timeout = 10 * time.Second

// A Process is one whose main thread is mostly idle.
type Process struct {
	PID int
	// WaitsIn is the number of the system call in which that thread waits. The thread must take no harm if the
	// call returns a small number early, and has overwritten the register of its first argument.
	WaitsIn uint64
}

// Call has the process make a system call with one argument, and returns its result.
// If Call gives up while the process is blocked in the kernel, the process does not make the call later.
func (p Process) Call(ctx context.Context, number, argument uint64) (int, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errBusy)
	defer cancel()
	for {
		result, err := p.tryOnOwnThread(ctx, number, argument)
		if err == nil {
			return result, nil
		}
		if err != errBusy || !clock.Sleep(ctx, time.Millisecond) {
			return 0, fmt.Errorf("having process %d make system call %d: %w", p.PID, number, err)
		}
	}
}

func (p Process) tryOnOwnThread(ctx context.Context, number, argument uint64) (int, error) {
	var result int
	done := make(chan error, 1)
	go func() {
		// Only the thread that has attached to a process may trace it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var err error
		result, err = p.try(ctx, number, argument)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
