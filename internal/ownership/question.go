package ownership

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/shipper"
)

// Recheck runs a round at once, for a node that may have missed a question (G19). If another history has
// the head, the shard answers nothing afterwards.
func (o *Owner) Recheck(ctx context.Context) {
	_ = o.round(ctx) // The shard's state and Superseded show all that matters of a failure.
}

// Superseded reports whether the shard has found its head taken by a later leader or group.
func (o *Owner) Superseded() bool { return o.superseded.Load() }

// noteSuperseded is told how each round has ended. A head never returns to an earlier leader, so a
// later failure changes nothing. Only a bucket that has gone back lets a later round succeed.
func (o *Owner) noteSuperseded(outcome error) {
	if outcome == nil || errors.Is(outcome, shipper.ErrSuperseded) {
		o.superseded.Store(outcome != nil)
	}
}

// mayAnswer comes before each decision whose result leaves the shard.
func (o *Owner) mayAnswer(ctx context.Context) error {
	if o == nil || o.AwaitPoll == nil {
		return nil
	}
	if err := o.AwaitPoll(ctx); err != nil {
		return err
	}
	if o.Superseded() {
		return arbiter.ErrEnded
	}
	return nil
}
