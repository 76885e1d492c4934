package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ownership"
)

// An intending is the decision that comes before a checkpoint's own, and is shipped while its layers are checked.
// It is an arbiter.Request. If it fails, the publish merely takes longer.
type intending struct {
	call    *publishCall
	serial  uint64
	outcome ownership.Outcome
}

// mayIntend reports whether an intent would save time. It costs a decision, and a near store answers as quickly as that.
func (c *publishCall) mayIntend() bool {
	s := c.s
	return c.uploaded && !c.onlyRetry && intent.Suits(&c.publish) && s.StoreIsDistant != nil && s.StoreIsDistant()
}

func (i *intending) Decide(tx *catalog.Tx) {
	i.serial = 0
	i.outcome = i.call.s.Owner.Decide(tx, func(tx *catalog.Tx) error {
		tx.Actor = i.call.publisher
		i.serial = intent.Begin(tx, i.call.publish)
		if i.serial == 0 {
			tx.AllowEarly() // Nothing is decided, so there is nothing to ship.
		}
		return nil
	})
}

func (i *intending) Err() error { return nil }

// committed starts the write that the publish will wait for.
func (i *intending) committed(err error) {
	if err == nil && i.serial != 0 {
		i.call.intended = i.serial
		i.call.s.Owner.Awaits(i.outcome)
	}
}

func (i *intending) Continue(b *batch.Batch, err error) {
	i.committed(err)
	i.call.answered(b, true)
}

func (c *publishCall) Gather(ctx context.Context) error {
	if c.mayIntend() {
		i := &intending{call: c}
		i.committed(c.s.Arbiter.Do(ctx, arbiter.Grant, i.Decide))
	}
	return c.sealing.Gather(ctx)
}

func (c *publishCall) StartGather(b *batch.Batch, next batch.Step) bool {
	if c.s.Submit != nil && c.mayIntend() {
		c.alongside = func(b *batch.Batch) { c.s.Submit(b, &intending{call: c}) }
	}
	return c.sealing.StartGather(b, next)
}

// endIntents ends the intents of earlier epochs. After a cold start their publishes may have been answered (T3).
// Otherwise this shard has every commit, so they were not. It comes before all that could keep an intent from fitting, such as a move of the horizon.
func (s Joining) endIntents(ctx context.Context) error {
	const perDecision = 256
	view := s.Arbiter.Committed()
	left, startedCold := intent.All(view.View), view.State().Mode.Starting()
	var verdicts catalog.Verdicts
	if startedCold {
		verdicts = s.lookForIntended(ctx, intent.Layers(view.View, left))
	}
	if err := view.Err(); err != nil {
		return err
	}
	for some := range slices.Chunk(left, perDecision) {
		err := s.Arbiter.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) {
			for _, p := range some {
				if startedCold {
					intent.Finish(tx, p, verdicts)
				} else {
					intent.Drop(tx, p)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// lookForIntended does not keep the shard from serving for long. The collector goes on looking for a layer that it has not found.
func (s Joining) lookForIntended(ctx context.Context, layers []schema.Layer) catalog.Verdicts {
	const tries, pause = 5, 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	verdicts := catalog.Verdicts{}
	for try := 0; try < tries && len(layers) > 0 && ctx.Err() == nil; try++ {
		if try > 0 && s.sleep != nil {
			s.sleep(ctx, pause<<(try-1))
		}
		found, _ := s.store.Verify(ctx, layers)
		maps.Copy(verdicts, found)
		layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return found[l.ID] })
	}
	return verdicts
}

func (s Joining) dropAbandonedIntents(ctx context.Context) (time.Duration, error) {
	const every = 5 * time.Second
	if view := s.Arbiter.Committed(); view.Count(schema.Table(schema.TablePublishIntent), 1) == 0 {
		return task.Idle(ctx, every), view.Err()
	}
	return every, arbiter.Housekeep(ctx, s.Arbiter, intent.DropAbandoned)
}
