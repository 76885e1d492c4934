// Package breaker confines a failure to the replica that had it.
//
// Pebble reacts to a bad or full disk by ending the process, from goroutines of its own, where no
// caller can recover. So the files and the logger that a replica hands to it never return such an
// error. Instead they trip the replica's breaker and block that one goroutine for ever, so that it
// never acts on what it failed to do.
package breaker

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// ErrClosed is the error of a breaker that was closed before anything failed.
var ErrClosed = errors.New("the replica has stopped")

// A Breaker belongs to one run of one replica.
type Breaker struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	closed atomic.Bool
}

// New returns a breaker that has not tripped.
func New() *Breaker {
	f := new(Breaker)
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	return f
}

// Trip records a failure. Only the first counts.
func (f *Breaker) Trip(err error) { f.cancel(err) }

// Halt trips the breaker and never returns.
func (f *Breaker) Halt(err error) {
	f.Trip(err)
	select {}
}

// Tripped returns a channel that is closed by the first failure.
func (f *Breaker) Tripped() <-chan struct{} { return f.ctx.Done() }

// Failed reports whether the breaker has tripped.
func (f *Breaker) Failed() bool { return f.ctx.Err() != nil }

// Err returns the first failure, or nil.
func (f *Breaker) Err() error { return context.Cause(f.ctx) }

// Close says that the replica's files may now belong to its next run.
func (f *Breaker) Close() {
	f.closed.Store(true)
	f.Trip(ErrClosed)
}

// Fence blocks its caller for ever if the breaker is closed. The goroutines that a failed replica
// has left behind must call it before they touch a file.
func (f *Breaker) Fence() {
	if f.closed.Load() {
		select {}
	}
}

// Do runs work in a goroutine that may be halted.
// It returns early if the breaker trips. A panic trips it.
func (f *Breaker) Do(work func() error) error {
	select {
	case err := <-f.start(work):
		return err
	case <-f.Tripped():
		return f.Err()
	}
}

// Get is Do for work that has a result. After an error the result is zero.
func Get[T any](f *Breaker, work func() (T, error)) (T, error) {
	var result, zero T
	err := f.Do(func() (err error) {
		result, err = work()
		return err
	})
	if err != nil {
		return zero, err
	}
	return result, nil
}

// Finish is like Do, for cleanup work. Once the breaker has tripped, the work may be stuck behind a
// halted goroutine, so Finish waits for only one more second.
func (f *Breaker) Finish(work func() error) error {
	done := f.start(work)
	select {
	case err := <-done:
		return err
	case <-f.Tripped():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(time.Second):
		return f.Err()
	}
}

func (f *Breaker) start(work func() error) <-chan error {
	done := make(chan error, 1)
	go func() {
		defer f.Catch()
		done <- work()
	}()
	return done
}

// Catch, when deferred, turns a panic into a Halt.
func (f *Breaker) Catch() {
	switch cause := recover().(type) {
	case nil:
	case error: // its kind decides whether the replica counts as damaged
		f.Halt(fmt.Errorf("panic: %w\n%s", cause, debug.Stack()))
	default:
		f.Halt(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
	}
}
