package shard

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// someForest gives a new shard layers, of which some stand on a link to two layers of shard 1.
func someForest(t *testing.T) (s *Shard, layers []ids.Layer) {
	s, _ = newShard(t.Context())
	random := rand.New(rand.NewPCG(1, 2))
	must(0, s.do(t.Context(), func(tx *catalog.Tx) {
		tx.State.Shards = 2
		spec := func() schema.Spec { return schema.Spec{Kind: "disk", Size: random.Int64N(1000)} }
		foreign := []schema.Entry{{ID: ids.Layer{Shard: 1, Serial: 5}, Spec: spec()}, {ID: ids.Layer{Shard: 1, Serial: 6}, Spec: spec()}}
		link := schema.Layer{ID: tx.LayerID(tx.NewID()), IsLink: true, State: schema.Sealed, Parent: foreign[1].ID, Depth: 2}
		link.SetCopies(foreign)
		tx.PutLayer(link)
		rows := []schema.Layer{{}, link}
		for i := range 3 * chainsInABatch {
			parent := rows[i%2+2*random.IntN(i/2+1)] // Every other layer descends from the link.
			rows = append(rows, tx.AddChild(parent, schema.Layer{State: schema.Sealed, Spec: spec()}))
			layers = append(layers, rows[len(rows)-1].ID)
		}
	}))
	return s, layers
}

func TestOrderedChainsAreThoseThatAreReadAlone(t *testing.T) {
	s, layers := someForest(t)
	absent := s.chains.order(ids.Layer{Serial: 1})
	var orders []*chainOrder
	var calls sync.WaitGroup
	for i, head := range layers {
		order := s.chains.order(head)
		orders = append(orders, order)
		if i > chainsInABatch {
			calls.Go(func() { s.orderedChain(order) })
		}
	}
	calls.Wait()
	for i, head := range layers {
		if got, want := s.orderedChain(orders[i]), s.Arbiter.Committed().Chain(head); len(got) == 0 || !slices.Equal(got, want) {
			t.Errorf("the chain of %v is %v; want %v", head, got, want)
		}
	}
	if got := s.orderedChain(absent); got != nil {
		t.Errorf("an absent layer has the chain %v", got)
	}
}

func TestNoPartOfABrokenChainIsReturned(t *testing.T) {
	s, layers := someForest(t)
	must(0, s.do(t.Context(), func(tx *catalog.Tx) { tx.ForgetLayer(layers[0].Serial) }))
	for i, got := range s.Arbiter.Committed().Chains(layers) {
		view := s.Arbiter.Committed()
		view.Chain(layers[i])
		if isBroken := view.Err() != nil; isBroken != (got == nil) {
			t.Errorf("the chain of %v is %v, and by itself gives the error %v", layers[i], got, view.Err())
		}
	}
}

func TestSizesThatShareLayersAreThoseOfWholeChains(t *testing.T) {
	s, layers := someForest(t)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(layers), func(i, j int) { layers[i], layers[j] = layers[j], layers[i] })
	view := s.Arbiter.Committed()
	var sizer schema.Sizer
	for _, head := range layers {
		chain := view.Chain(head)
		var want int64
		for _, e := range chain {
			want += e.Spec.Size
		}
		if size, depth := sizer.Measure(view.View, head); size != want || depth != len(chain) || view.Err() != nil {
			t.Errorf("%v has %d bytes in %d layers (%v); want %d in %d", head, size, depth, view.Err(), want, len(chain))
		}
	}
}

func TestAPublishAsksAboutTheForeignLayersThatItsAddHasOrdered(t *testing.T) {
	s, layers := someForest(t)
	holder := must(s.Jobs().RegisterHost(t.Context(), &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	for i, parent := range layers[:8] {
		add := &api.AddLayersRequest{Token: ids.TokenAt(1<<41, 1, uint64(i)).String(), Holder: holder, Parent: parent.String()}
		add.Layers = append(add.Layers, specReply(schema.Spec{Kind: "disk", Size: 1}))
		head := must(ids.ParseLayer(must(s.AddLayers(t.Context(), add)).Hold.Layer))
		for _, isRetry := range []bool{false, true} {
			c := sealing{s: s, head: head}
			if known := schema.Slot(s.chains.uploads[:], head.Serial).Load(); (known == nil) != isRetry {
				t.Errorf("the upload of %v is known as %v", head, known)
			}
			parts := c.foreignParts()
			if len(parts) != i%2 || len(parts) == 1 && parts[0].shard != 1 {
				t.Errorf("%v has the foreign parts %v", head, parts)
			}
		}
	}
}
