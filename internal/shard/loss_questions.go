package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/allclear"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// lossPatience is how long a publish waits for other shards to say whether they have lost a part of its chain.
const lossPatience = 250 * time.Millisecond

// usualQuestions is how many calls about losses a node has under way to one shard before it spaces them further.
// So a shard that is late gets fewer, although its all-clears then arrive too late to be of use.
const usualQuestions = 4

// Batches lets the publishes of all a node's shards share their questions to the store and to other shards.
type Batches struct {
	// VerifySoon is that of store.Layers.
	VerifySoon func(b *batch.Batch, layers []schema.Layer, done func(*batch.Batch, catalog.Verdicts))
	Peers      api.PeerServiceClient

	// These have a *gather.Batcher[lossQuestion] for each ids.Shard.
	losses, lossesAgain sync.Map
	allClears           allclear.Heard
	makeTails           sync.Once
	tails               *semaphore.Weighted
}

// A foreignPart is those layers of a chain that are on one other shard.
type foreignPart struct {
	shard  ids.Shard
	layers []schema.Entry
}

type lossQuestion struct {
	foreignPart
	// answered must not block.
	answered func(b *batch.Batch, lost bool, err error)
}

func (b *Batches) askAboutLosses(q lossQuestion) { b.ask(&b.losses, lossPatience, q) }

func (b *Batches) hasAllClear(from ids.Shard) bool { return b != nil && b.allClears.Has(from) }

func (b *Batches) askAgain(q lossQuestion) { b.ask(&b.lossesAgain, verifyTimeout, q) }

func (b *Batches) ask(batchers *sync.Map, patience time.Duration, q lossQuestion) {
	batcher, exists := batchers.Load(q.shard)
	if !exists {
		ask := func(questions []lossQuestion) {
			asked := time.Now()
			if allClear := askTogether(context.Background(), b.Peers, patience, questions); allClear {
				b.allClears.Note(questions[0].shard, asked)
			}
		}
		batcher, _ = batchers.LoadOrStore(q.shard, &gather.Batcher[lossQuestion]{Run: ask, Usual: usualQuestions})
	}
	batcher.(*gather.Batcher[lossQuestion]).Add(q)
}

// askTogether puts some questions for one shard into one call, and answers each.
func askTogether(ctx context.Context, peers api.PeerServiceClient, patience time.Duration, questions []lossQuestion) (allClear bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lost, allClear, err := lostAmong(ctx, peers, questions)
	isLost := func(e schema.Entry) bool { return slices.Contains(lost, e.ID) }
	var b batch.Batch
	for _, q := range questions {
		q.answered(&b, slices.ContainsFunc(q.layers, isLost), err)
	}
	b.End()
	return allClear
}

func lostAmong(ctx context.Context, peers api.PeerServiceClient, questions []lossQuestion) (lost []ids.Layer, allClear bool, err error) {
	defer panics.Recover("asking about losses", &err)
	var layers []ids.Layer
	for _, q := range questions {
		for _, e := range q.layers {
			layers = append(layers, e.ID)
		}
	}
	slices.SortFunc(layers, func(a, b ids.Layer) int { return cmp.Compare(a.Serial, b.Serial) })
	reply, err := peers.ConfirmLosses(ctx, &api.ConfirmLossesRequest{Shard: uint32(questions[0].shard), Layers: formatLayers(slices.Compact(layers))})
	if err != nil {
		return nil, false, err
	}
	lost, err = parseLayers(reply.Layers)
	return lost, reply.AllClear, err
}

// foreignParts returns nothing for a chain that is gone, since the decision answers for that.
func (s Losses) foreignParts(head ids.Layer) []foreignPart {
	view := s.Arbiter.Committed()
	if view.State().Shards < 2 {
		return nil
	}
	chain := view.Chain(head)
	if view.Err() != nil {
		return nil
	}
	return s.foreignPartsOf(chain)
}

// foreignPartsOf leaves out the shards that need not be asked, because their all-clears are in force.
func (s Losses) foreignPartsOf(chain []schema.Entry) (parts []foreignPart) {
	var foreign []schema.Entry
	for i := range chain {
		if on := chain[i].ID.Shard; on != s.ID && !s.batches.hasAllClear(on) {
			foreign = append(foreign, chain[i])
		}
	}
	slices.SortStableFunc(foreign, func(a, b schema.Entry) int { return cmp.Compare(a.ID.Shard, b.ID.Shard) })
	first := 0
	for i, e := range foreign {
		if i+1 == len(foreign) || foreign[i+1].ID.Shard != e.ID.Shard {
			parts = append(parts, foreignPart{e.ID.Shard, foreign[first : i+1]})
			first = i + 1
		}
	}
	return parts
}

// askAboutLosses reports whether a part of a chain that is on other shards may be lost, since their reports take a while.
func (s Losses) askAboutLosses(ctx context.Context, head ids.Layer) (lost bool) {
	parts := s.foreignParts(head)
	if s.batches == nil {
		return s.askAboutLossesInTurn(ctx, parts)
	}
	answers := make(chan bool, len(parts))
	for _, part := range parts {
		s.startAskingAboutLosses(part, func(_ *batch.Batch, lost bool) { answers <- lost })
	}
	for range parts {
		select {
		case lost = <-answers:
		case <-ctx.Done():
			lost = true
		}
		if lost {
			return true
		}
	}
	return false
}

// startAskingAboutLosses is askAboutLosses for one part, without the wait. Answered must not block.
func (s Losses) startAskingAboutLosses(part foreignPart, answered func(b *batch.Batch, lost bool)) {
	s.batches.askAboutLosses(lossQuestion{part, func(b *batch.Batch, lost bool, err error) {
		if err == nil {
			answered(b, lost)
			return
		}
		go func() {
			var b batch.Batch
			answered(&b, s.lostInSilence(part))
			b.End()
		}()
	}})
}

// askAboutLossesInTurn starts no goroutine, so that the simulation can run it.
func (s Losses) askAboutLossesInTurn(ctx context.Context, parts []foreignPart) (lost bool) {
	var unanswered []schema.Entry
	for _, part := range parts {
		askTogether(ctx, s.Peers, lossPatience, []lossQuestion{{part, func(_ *batch.Batch, said bool, err error) {
			lost = lost || said
			if err != nil {
				unanswered = append(unanswered, part.layers...)
			}
		}}})
	}
	if lost || len(unanswered) == 0 {
		return lost
	}
	reading, stop := context.WithTimeout(ctx, verifyTimeout)
	defer stop()
	return s.lostInStore(reading, unanswered)
}
