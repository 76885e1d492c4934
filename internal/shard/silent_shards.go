package shard

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A fork's checkpoints must go on while its template's shard is down, so the store answers for a silent shard.
// That takes two requests for each layer, and a shard may be silent only because the nodes are busy. If every
// publish turned to the store then, they would stay busy with nothing else (journal/overload.md).

// tailsAtOnce returns how many layers a node may be asking the store about, in the place of silent shards.
func tailsAtOnce() int64 { return int64(max(schema.MaxDepth, 16*threads.Most())) }

// lostInSilence reports whether a part of a chain may be lost, when its shard has not answered in time.
// It asks that shard again while it waits for its turn at the store, and takes the first answer.
func (s Losses) lostInSilence(part foreignPart) bool {
	deadline := time.Now().Add(verifyTimeout)
	waiting, stopWaiting := context.WithDeadline(context.Background(), deadline)
	defer stopWaiting()
	answers := make(chan bool, 2)
	s.batches.askAgain(lossQuestion{part, func(_ *batch.Batch, lost bool, err error) {
		if err == nil {
			answers <- lost
			stopWaiting()
		}
	}})
	turns, needed := s.batches.turnsAtTails(), int64(len(part.layers))
	if err := turns.Acquire(waiting, needed); err != nil {
		answers <- true // It counts only if the shard has not answered.
		return <-answers
	}
	go func() { // The shard's answer does not cancel the reads, for that would close their connections.
		lost := true
		defer func() { answers <- lost }()
		defer turns.Release(needed)
		defer panics.Recover("asking the store about losses", new(error))
		reading, stop := context.WithDeadline(context.Background(), deadline)
		defer stop()
		lost = s.lostInStore(reading, part.layers)
	}()
	return <-answers
}

func (b *Batches) turnsAtTails() *semaphore.Weighted {
	b.makeTails.Do(func() { b.tails = semaphore.NewWeighted(tailsAtOnce()) })
	return b.tails
}

// lostInStore reports whether the store fails to vouch for any of some layers.
func (s Losses) lostInStore(ctx context.Context, entries []schema.Entry) bool {
	verdicts, _ := s.store.ReadTails(ctx, sealedLayers(entries))
	return slices.ContainsFunc(entries, func(e schema.Entry) bool { return !verdicts[e.ID] })
}
