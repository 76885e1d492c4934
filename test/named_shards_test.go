package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestATokenThatNamesAShard(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	snapshots := w.publishOnEveryShard()
	parent := snapshots[0].Head
	add := func(token string) (*api.AddLayersResponse, error) {
		layers := []*api.LayerSpec{snapshots[0].layers[0].Spec}
		return w.sdk.Raw().AddLayers(w.ctx, &api.AddLayersRequest{Token: token, Holder: w.host.ID(), Parent: parent, Layers: layers})
	}

	t.Log("It gets one hold there, whichever shard has the parent.")
	for shard := range ids.Shard(2) {
		token := ids.NewToken().For(shard).String()
		first, err := add(token)
		w.check(err)
		again, err := add(token)
		w.check(err)
		if got, _ := ids.ShardOf(first.Hold.Layer); got != shard || again.Hold.Id != first.Hold.Id || first.Layers[0].Parent != parent {
			t.Errorf("a request for shard %d got %v, and then %v", shard, first, again)
		}
	}
	w.wantError(failure(add(ids.NewToken().For(9).String())), api.NotFound)

	t.Log("No other shard takes it.")
	token := ids.NewToken().For(0).String()
	pin := func(s saved) error {
		return failure(w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token, Holder: w.host.ID(), Target: &api.PinRequest_Layer{Layer: s.Head}}))
	}
	w.wantError(pin(snapshots[1]), api.TokenMismatch)
	w.check(pin(snapshots[0]))
	w.wantError(pin(snapshots[1]), api.TokenMismatch)

	t.Log("The SDK names one for the first child of a layer that a crowd has pinned.")
	for range 32 {
		w.pin(snapshots[1].Id)
	}
	eventually(w, "a child has named the other shard", func() bool {
		draft := w.add(snapshots[1].Head, randomLayers(1)...)
		w.check(draft.Release(w.ctx))
		shard, named := ids.ShardOfToken(draft.Request().Token)
		return named && shard == 0 && shardOf(draft.Head()) == 0
	})

	t.Log("The children of a caller that names none are spread too.")
	eventually(w, "a child is forwarded", func() bool {
		added, err := add(ids.NewToken().String())
		w.check(err)
		return shardOf(added.Hold.Layer) == 1
	})
}
