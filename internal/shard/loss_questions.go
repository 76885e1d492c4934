package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// lossPatience is how long a publish waits for other shards to say whether they have lost a part of its chain.
const lossPatience = 250 * time.Millisecond

// Batches lets the publishes of all a node's shards share their questions to the store and to other shards.
type Batches struct {
	// VerifySoon is that of store.Layers.
	VerifySoon func(b *batch.Batch, layers []schema.Layer, done func(*batch.Batch, catalog.Verdicts))
	Peers      api.PeerServiceClient

	losses sync.Map // a *gather.Batcher[lossQuestion] for each ids.Shard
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

func (b *Batches) askAboutLosses(q lossQuestion) {
	batcher, exists := b.losses.Load(q.shard)
	if !exists {
		ask := func(questions []lossQuestion) { askTogether(context.Background(), b.Peers, questions) }
		batcher, _ = b.losses.LoadOrStore(q.shard, &gather.Batcher[lossQuestion]{Run: ask})
	}
	batcher.(*gather.Batcher[lossQuestion]).Add(q)
}

// askTogether puts some questions for one shard into one call, and answers each.
func askTogether(ctx context.Context, peers api.PeerServiceClient, questions []lossQuestion) {
	lost, err := lostAmong(ctx, peers, questions)
	isLost := func(e schema.Entry) bool { return slices.Contains(lost, e.ID) }
	var b batch.Batch
	for _, q := range questions {
		q.answered(&b, slices.ContainsFunc(q.layers, isLost), err)
	}
	b.End()
}

func lostAmong(ctx context.Context, peers api.PeerServiceClient, questions []lossQuestion) (_ []ids.Layer, err error) {
	defer panics.Recover("asking about losses", &err)
	var layers []ids.Layer
	for _, q := range questions {
		for _, e := range q.layers {
			layers = append(layers, e.ID)
		}
	}
	slices.SortFunc(layers, func(a, b ids.Layer) int { return cmp.Compare(a.Serial, b.Serial) })
	ctx, cancel := context.WithTimeout(ctx, lossPatience)
	defer cancel()
	reply, err := peers.ConfirmLosses(ctx, &api.ConfirmLossesRequest{Shard: uint32(questions[0].shard), Layers: formatLayers(slices.Compact(layers))})
	if err != nil {
		return nil, err
	}
	return parseLayers(reply.Layers)
}

// foreignParts returns nothing for a chain that is gone, since the decision answers for that.
func (s *Shard) foreignParts(head ids.Layer) (parts []foreignPart) {
	view := s.Arbiter.Committed()
	if view.State().Shards < 2 {
		return nil
	}
	foreign := slices.DeleteFunc(view.Chain(head), func(e schema.Entry) bool { return e.ID.Shard == s.ID })
	if view.Err() != nil {
		return nil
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
// A fork's checkpoints must go on while its template's shard is down, so the store answers for a shard that does not.
func (s *Shard) askAboutLosses(ctx context.Context, head ids.Layer) (lost bool) {
	type answer struct {
		foreignPart
		lost bool
		err  error
	}
	parts := s.foreignParts(head)
	answers := make(chan answer, len(parts))
	for _, part := range parts {
		q := lossQuestion{part, func(_ *batch.Batch, lost bool, err error) { answers <- answer{part, lost, err} }}
		if s.Batches != nil {
			s.Batches.askAboutLosses(q)
		} else {
			askTogether(ctx, s.Peers, []lossQuestion{q})
		}
	}
	var unanswered []schema.Layer
	for range parts {
		a := <-answers
		if a.lost {
			return true
		}
		if a.err != nil {
			unanswered = append(unanswered, sealedLayers(a.layers)...)
		}
	}
	if len(unanswered) == 0 {
		return false
	}
	reading, stop := context.WithTimeout(ctx, verifyTimeout)
	defer stop()
	verdicts, _ := s.Store.ReadTails(reading, unanswered)
	return slices.ContainsFunc(unanswered, func(l schema.Layer) bool { return !verdicts[l.ID] })
}
