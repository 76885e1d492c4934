package shard

import (
	"context"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const holdOnShard1 = "the hold on shard 1"

// besideShard1 has a shard 1 that loses nothing, and so gives every forward the same answer.
type besideShard1 struct{ alone }

func (besideShard1) AddForwarded(context.Context, *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	return &api.AddLayersResponse{Hold: &api.Hold{Id: holdOnShard1}}, nil
}

// addAndRepeat has shard 0 forward a root, and then lose all that its answer did not wait for. It returns the hold of a repeat.
func addAndRepeat(t *testing.T) string {
	add := &api.AddLayersRequest{Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}}
	start := func() earlyShard {
		s := newEarlyShard(t)
		s.Peers = besideShard1{alone{s: s.Shard}}
		s.commit(func(tx *catalog.Tx) { tx.State.Shards = 2 })
		add.Holder = s.holder
		add.Ticket = s.takeTicket()
		return s
	}
	s := start()
	s.commit(func(tx *catalog.Tx) {
		policy.HearLoad(&tx.Tx, schema.ShardLoad{Shard: 1})
		for n := uint64(100); add.Token == "" && n < 200; n++ {
			if policy.ChooseShard(&tx.Tx, numberedToken(n), schema.Layer{}) == ids.Shard(1) {
				add.Token = numberedToken(n).String()
			}
		}
	})
	var first string
	waited := s.waits(func() { first = must(s.AddLayers(t.Context(), add)).Hold.Id })
	if first != holdOnShard1 {
		t.Fatalf("the add was not forwarded, and got %s", first)
	}
	if !waited {
		s = start()
	}
	s.commit(func(tx *catalog.Tx) {
		recovery.NoteColdStart(tx, 2, 0)
		doubt.Begin(tx)
		catalogtest.Own(tx)
		policy.HearLoad(&tx.Tx, policy.Unwell(1))
	})
	s.ship()
	return must(s.AddLayers(t.Context(), add)).Hold.Id
}

func TestATicketHoldersForwardOutlivesARecovery(t *testing.T) {
	if hold := addAndRepeat(t); hold != holdOnShard1 {
		t.Errorf("the repeat got a second hold, %s", hold)
	}
}
