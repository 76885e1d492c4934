// Package chore runs background work that comes in small steps. The steps
// never sleep or start goroutines, so that a simulation can run them too.
package chore

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/panics"
)

// A Chore is repeated for as long as its context lives.
type Chore struct {
	Name string
	// Step does a bounded amount of work, and says how long to rest after it.
	Step func(ctx context.Context) (rest time.Duration, err error)
	// Bell, if not nil, cuts a rest short.
	Bell Bell
}

// A Bell tells a resting chore that there is work.
type Bell chan struct{}

// NewBell returns a bell that has not been rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

const (
	stepTimeout    = time.Minute
	restAfterError = 500 * time.Millisecond
	logEvery       = 10 * time.Second
)

// Run runs each chore in a goroutine, and returns when ctx has ended and they all have.
func Run(ctx context.Context, log *slog.Logger, chores []Chore) {
	var wg sync.WaitGroup
	for _, c := range chores {
		wg.Go(func() { c.repeat(ctx, log) })
	}
	wg.Wait()
}

// step survives a panic. A row that causes one would cause it on the next leader too.
func (c Chore) step(ctx context.Context) (rest time.Duration, err error) {
	defer panics.Recover(c.Name, &err)
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return c.Step(ctx)
}

func (c Chore) repeat(ctx context.Context, log *slog.Logger) {
	var logged time.Time
	for ctx.Err() == nil {
		rest, err := c.step(ctx)
		bell := c.Bell
		if err != nil {
			rest, bell = restAfterError, nil
			if ctx.Err() == nil && time.Since(logged) > logEvery {
				log.Warn("background work failed, and will be repeated", "chore", c.Name, "error", err)
				logged = time.Now()
			}
		}
		if rest > 0 {
			select {
			case <-time.After(rest):
			case <-bell:
			case <-ctx.Done():
			}
		}
	}
}
