package server

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// cutOff is the peers of a leader that does not reach shard 0.
type cutOff struct{ api.PeerServiceClient }

func (cutOff) ReadLiveness(context.Context, *api.ReadLivenessRequest) (*api.ReadLivenessResponse, error) {
	return nil, context.DeadlineExceeded
}

type storeWithOnlyAName struct{ shard.Store }

func (storeWithOnlyAName) Repository() ids.Repository { return "r" }
func (storeWithOnlyAName) CanSpread() bool            { return false }

func TestAnothersHoldIsNotReleasedWhileShard0IsSilent(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx := t.Context()
	order, err := arbiter.Begin(ctx, memory.New(), arbiter.Settings{Clock: &clock.System{}, TokenWindow: time.Hour})
	check(err)
	loop := arbiter.NewLoop(order)
	go loop.Run(ctx)
	check(loop.Do(ctx, arbiter.Grant, catalogtest.Own))
	check(loop.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) }))
	local := &Local{Shard: &shard.Shard{Arbiter: loop, Peers: cutOff{}, Store: storeWithOnlyAName{}}}
	local.Jobs = local.Shard.Jobs()
	local.Fences = local.Shard.Fences()
	host, err := local.RegisterHost(ctx, &api.RegisterHostRequest{Host: "web", BootId: "boot"})
	check(err)
	added, err := local.Shard.AddLayers(ctx, &api.AddLayersRequest{
		Token: ids.NewToken().String(), Holder: host.Holder, Layers: []*api.LayerSpec{{Size: 1, Sha256: strings.Repeat("0", 64), Kind: "disk"}},
	})
	check(err)

	_, err = local.Release(ctx, &api.ReleaseRequest{Hold: added.Hold.Id, ForAnother: true})
	if holds := loop.Committed().State().Counts.Holds; api.ReasonOf(err) != api.Unavailable || holds != 1 {
		t.Errorf("the release got %v, and left %d holds", err, holds)
	}
}
