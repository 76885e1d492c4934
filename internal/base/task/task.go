// Package task runs background work that comes in small steps. The steps
// never sleep or start goroutines, so that a simulation can run them too.
package task

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/panics"
)

// A Task is repeated for as long as its context lives.
type Task struct {
	Name string
	// Step does a bounded amount of work, and says how long to wait after it.
	Step func(ctx context.Context) (interval time.Duration, err error)
	// Notifier, if not nil, cuts a wait short.
	Notifier Notifier
}

// A Notifier tells a waiting task that there is work.
type Notifier chan struct{}

// NewNotifier returns a notifier with no notification pending.
func NewNotifier() Notifier { return make(Notifier, 1) }

// Notify wakes the task, or ends its next wait early. It never blocks.
func (b Notifier) Notify() {
	select {
	case b <- struct{}{}:
	default:
	}
}

const (
	stepTimeout     = time.Minute
	pauseAfterError = 500 * time.Millisecond
	logEvery        = 10 * time.Second
)

// Run runs each task in a goroutine, and returns when ctx has ended and they all have.
func Run(ctx context.Context, log *slog.Logger, tasks []Task) { new(Rest).Run(ctx, log, tasks) }

// Run is the function Run, for tasks that rest together.
func (r *Rest) Run(ctx context.Context, log *slog.Logger, tasks []Task) {
	var wg sync.WaitGroup
	for _, c := range tasks {
		wg.Go(func() { c.repeat(ctx, log, r) })
	}
	wg.Wait()
}

// step runs one step, and turns a panic into an error. Crashing would not help, because a row that
// causes a panic would cause it on the next leader too.
func (c Task) step(ctx context.Context) (interval time.Duration, err error) {
	defer panics.Recover(c.Name, &err)
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return c.Step(ctx)
}

func (c Task) repeat(ctx context.Context, log *slog.Logger, rest *Rest) {
	var logged time.Time
	var idle bool
	ctx = context.WithValue(ctx, idleKey{}, &idle)
	for ctx.Err() == nil {
		idle = false
		restEnds := rest.Ends()
		interval, err := c.step(ctx)
		notifier := c.Notifier
		if err != nil {
			interval = pauseAfterError
			notifier = nil
			if ctx.Err() == nil && time.Since(logged) > logEvery {
				log.Warn("background work failed, and will be repeated", "chore", c.Name, "error", err)
				logged = time.Now()
			}
		}
		if err != nil || !idle {
			restEnds = nil
		}
		Wait(ctx, interval, restEnds, notifier)
	}
}

// Wait waits both for an interval and for the end of a rest, or else for a notification. Either channel may be nil.
// It reports whether ctx is still alive.
func Wait(ctx context.Context, interval time.Duration, restEnds <-chan struct{}, notifier Notifier) bool {
	if restEnds != nil {
		began := time.Now()
		select {
		case <-restEnds:
			interval -= time.Since(began)
		case <-notifier:
			interval = 0
		case <-ctx.Done():
		}
	}
	if interval > 0 {
		select {
		case <-time.After(interval):
		case <-notifier:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
