// Package fuse confines a failure to the replica that had it.
//
// Dragonboat, Tan and Pebble answer a bad or full disk by ending the process,
// from goroutines of their own, where nothing can recover. So the files, logs and
// loggers that a replica hands to them never return such an error. They blow the
// replica's fuse and halt that one goroutine for good, so that it never acts on
// what it failed to do.
package fuse

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/lni/dragonboat/v4/logger"
)

// ErrClosed is the error of a fuse that was closed before anything failed.
var ErrClosed = errors.New("the replica has stopped")

// A Fuse belongs to one run of one replica.
type Fuse struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	closed atomic.Bool
}

// New returns a fuse that is whole.
func New() *Fuse {
	f := new(Fuse)
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	return f
}

// Blow records a failure. Only the first counts.
func (f *Fuse) Blow(err error) { f.cancel(err) }

// Halt blows the fuse and never returns.
func (f *Fuse) Halt(err error) {
	f.Blow(err)
	select {}
}

// Blown returns a channel that is closed by the first failure.
func (f *Fuse) Blown() <-chan struct{} { return f.ctx.Done() }

// Err returns the first failure, or nil.
func (f *Fuse) Err() error { return context.Cause(f.ctx) }

// Close says that the replica's files may now belong to its next run.
func (f *Fuse) Close() {
	f.closed.Store(true)
	f.Blow(ErrClosed)
}

// Fence halts its caller if the fuse is closed. What is left of a failed
// replica must pass it before it touches a file.
func (f *Fuse) Fence() {
	if f.closed.Load() {
		select {}
	}
}

// Do runs work in a goroutine that may be halted.
// It returns early if the fuse blows. A panic blows it.
func (f *Fuse) Do(work func() error) error {
	select {
	case err := <-f.start(work):
		return err
	case <-f.Blown():
		return f.Err()
	}
}

// Get is Do for work that has a result. After an error the result is zero.
func Get[T any](f *Fuse, work func() (T, error)) (T, error) {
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

// Finish is Do for cleaning up. Once the fuse has blown, work may be stuck
// behind a halted goroutine, so it gets only a moment more.
func (f *Fuse) Finish(work func() error) error {
	done := f.start(work)
	select {
	case err := <-done:
		return err
	case <-f.Blown():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(time.Second):
		return f.Err()
	}
}

func (f *Fuse) start(work func() error) <-chan error {
	done := make(chan error, 1)
	go func() {
		returned := false
		defer func() {
			if !returned { // a library has ended this goroutine
				f.Blow(LastFault())
			}
		}()
		defer f.Catch()
		done <- work()
		returned = true
	}()
	return done
}

// Catch, when deferred, turns a panic into a Halt.
func (f *Fuse) Catch() {
	if cause := recover(); cause != nil {
		f.Halt(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
	}
}

func init() {
	logger.SetLoggerFactory(func(string) logger.ILogger { return libraryLog{} })
}

// libraryLog is the logger of Dragonboat and Tan. They warn of every election
// and lost message, so only their errors are kept, and only for debugging.
type libraryLog struct{}

func (libraryLog) SetLevel(logger.LogLevel) {}
func (libraryLog) Debugf(string, ...any)    {}
func (libraryLog) Infof(string, ...any)     {}
func (libraryLog) Warningf(string, ...any)  {}

func (libraryLog) Errorf(format string, args ...any) {
	slog.Debug("dragonboat: " + fmt.Sprintf(format, args...))
}

// Panicf is called when Dragonboat or Tan finds one of its own rules broken. The logger
// is shared by the whole process, so it cannot tell whose failure that is. It ends the
// goroutine, and each replica then checks whether it has lost one.
func (libraryLog) Panicf(format string, args ...any) {
	err := fmt.Errorf("dragonboat: "+format, args...)
	if len(args) == 1 {
		if cause, ok := args[0].(error); ok {
			err = fmt.Errorf("dragonboat: %w", cause)
		}
	}
	slog.Error("a replica's library has failed", "error", err.Error())
	lastFault.Store(&err)
	runtime.Goexit()
}

var lastFault atomic.Pointer[error]

// LastFault returns the latest failure inside Dragonboat or Tan, of any replica, or nil.
func LastFault() error {
	if err := lastFault.Load(); err != nil {
		return *err
	}
	return nil
}
