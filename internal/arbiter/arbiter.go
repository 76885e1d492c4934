package arbiter

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/catalog"
)

// A Priority says whose decision goes first.
type Priority int

const (
	// Grant is for callers that are waiting.
	Grant Priority = iota
	// Background is for the collector. Each decision must be of bounded size.
	Background
)

// ErrOverloaded means that a decision was not even queued.
var ErrOverloaded = errors.New("too many requests are waiting for this shard; back off and retry with the same token")

// ErrEnded means that the epoch is over, and the next arbiter must be asked.
var ErrEnded = errors.New("the shard is changing its arbiter")

// An Arbiter is one epoch of a shard, as its users see it.
type Arbiter interface {
	// Do runs a decision in the shard's order, and waits for its commit. After
	// an error the outcome is unknown, and decide may still be running. But
	// it never runs after a later call of the same priority. A grant may be
	// undone and run again, so it must change nothing but tx and its own results.
	Do(ctx context.Context, priority Priority, decide func(*catalog.Tx)) error

	// Committed returns a view outside the order.
	Committed() catalog.Committed
}

// Decide is Do for a decision with a result, which it hands over only once it
// is committed.
func Decide[T any](ctx context.Context, a Arbiter, priority Priority, decide func(*catalog.Tx) (T, error)) (T, error) {
	var result struct {
		value T
		err   error
	}
	if err := a.Do(ctx, priority, func(tx *catalog.Tx) { result.value, result.err = decide(tx) }); err != nil {
		var none T
		return none, err
	}
	return result.value, result.err
}
