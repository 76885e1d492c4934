package ownership

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/shipper"
)

// Recheck runs a round at once, for a node that may have missed a question (G19). If another history has
// the head, the shard answers nothing afterwards.
func (o *Owner) Recheck(ctx context.Context) {
	_ = o.round(ctx) // The shard's state and Superseded show all that matters of a failure.
}

// slowStore is the time of a request from which it pays to leave one out.
const slowStore = 500 * time.Millisecond

// AskForHead is Ask for a poll that is only late. On a slow store every poll is, and answers would always
// queue behind a round's read and write. So the head is then written with no read, as it is for an answer.
// Further buckets need a round, because a copy of the cluster may share only those.
func (o *Owner) AskForHead() {
	if o.StoreLatency() < slowStore || o.Store.Buckets() > 1 {
		o.Ask()
		return
	}
	o.headWanted.Store(true)
	o.asked.Notify()
}

// prepareWantedHead serves AskForHead, unless rounds are following each other anyway.
func (o *Owner) prepareWantedHead(ctx context.Context) error {
	wanted := o.headWanted.Swap(false)
	if !wanted {
		return nil
	}
	o.mu.Lock()
	knowsHead := o.failure == nil && o.inBucket != nil
	o.mu.Unlock()
	if !knowsHead {
		o.Ask()
		return nil
	}
	return o.prepareHead(ctx)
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

// MayAnswer comes before each decision whose result leaves the shard.
func (o *Owner) MayAnswer(ctx context.Context) error {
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

// beginWait starts this epoch's part of the wait after a cold start, unless it has. An idle original
// writes only in response to the question, so no time counts until some epoch has asked it.
func (o *Owner) beginWait(ctx context.Context) error {
	wait := o.Arbiter.Committed().State().Ownership.Wait
	o.mu.Lock()
	begun := wait.Number <= o.wait
	o.mu.Unlock()
	if begun {
		return nil
	}
	if wait.Time == 0 && o.AskQuestion != nil {
		ctx, cancel := o.timeFor(ctx, 2)
		defer cancel()
		if err := o.AskQuestion(ctx); err != nil {
			return err
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	now := o.Clock.Monotonic()
	o.wait = wait.Number
	o.waitBegan = now - wait.Time
	return nil
}

// timeWaited returns how long the shard has waited since its cold start. It adds this epoch's time
// to the time that earlier epochs have committed. No time is counted twice, because each epoch
// counts only from after its first commit until before its last.
func (o *Owner) timeWaited(wait schema.Wait) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if wait.Number > o.wait {
		return wait.Time
	}
	return o.Clock.Monotonic() - o.waitBegan
}
