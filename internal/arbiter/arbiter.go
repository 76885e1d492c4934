package arbiter

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/catalog"
)

// A Priority says whose decision goes first.
type Priority int

const (
	// Grant is the priority of decisions for which a caller is waiting.
	Grant Priority = iota
	// Background is the priority of the collector and other background tasks. Each of their
	// decisions must be of bounded size, because grants wait while it runs.
	Background
)

// ErrOverloaded means that the queue was full, so the decision has not run and never will.
var ErrOverloaded = errors.New("too many requests are waiting for this shard; back off and retry with the same token")

// ErrEnded means that the epoch is over, and the next arbiter must be asked.
var ErrEnded = errors.New("the shard is changing its arbiter")

// An Arbiter runs the decisions of one shard, for one epoch.
type Arbiter interface {
	// Do runs a decision in the shard's order, and waits for its commit. After an error, the caller
	// cannot know whether the decision was committed, and decide may still be running. However, it
	// never runs after the decision of a later call with the same priority.
	//
	// A decision that fails is undone, so it must change nothing except tx and its own results.
	// One that reads a cold row is undone and run again, so each run must set those results anew.
	Do(ctx context.Context, priority Priority, decide func(*catalog.Tx)) error

	// Committed returns a view of the committed rows. Reading it takes no turn in the order, so
	// what it shows may be out of date.
	Committed() catalog.Committed
}

// Decide is Do for a decision that has a result. It returns the result only after the decision has
// been committed (I2).
func Decide[T any](ctx context.Context, a Arbiter, priority Priority, decide func(*catalog.Tx) (T, error)) (T, error) {
	var result struct {
		value T
		err   error
	}
	err := a.Do(ctx, priority, func(tx *catalog.Tx) {
		result.value, result.err = decide(tx)
	})
	if err != nil {
		var none T
		return none, err
	}
	return result.value, result.err
}

// Housekeep runs a background decision on whose writes no answer depends, such as a cursor's (W1).
func Housekeep(ctx context.Context, a Arbiter, decide func(*catalog.Tx)) error {
	return a.Do(ctx, Background, func(tx *catalog.Tx) {
		tx.Housekeeping()
		decide(tx)
	})
}
