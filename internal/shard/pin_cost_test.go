package shard

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/ownership"
)

// inline is an arbiter that commits each decision in its caller's goroutine.
type inline struct{ *arbiter.Order }

func (a inline) Do(_ context.Context, _ arbiter.Priority, decide func(*catalog.Tx)) (result error) {
	a.Decide(decide, func(err error) { result = err })
	group := a.Cut()
	a.Complete(group, group.Wait())
	return result
}

// noBucket makes any request to the bucket panic.
type noBucket struct{ ownership.Store }

func (noBucket) Generation() int { return 0 }
func (noBucket) Buckets() int    { return 1 }

// BenchmarkEarlyGrants measures what a shard's own code spends on a pin, an add and their releases.
func BenchmarkEarlyGrants(b *testing.B) {
	ctx := b.Context()
	order := inline{must(arbiter.Begin(ctx, memory.New(), arbiter.Settings{Clock: &stopped{}, TokenWindow: time.Hour}))}
	s := &Shard{Arbiter: order, Store: fullStore{}}
	must(0, order.Do(ctx, arbiter.Grant, catalogtest.Own))
	must(0, s.do(ctx, func(tx *catalog.Tx) { registry.Found(tx, "secret", 1) }))
	var tokens uint64
	token := func() string {
		tokens++
		return ids.TokenAt(1<<41, 0, tokens).String()
	}
	specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
	holder := must(s.Jobs().RegisterHost(ctx, &api.RegisterHostRequest{Host: "h", BootId: "b"})).Holder
	head := must(s.AddLayers(ctx, &api.AddLayersRequest{Token: token(), Holder: holder, Layers: specs})).Hold.Layer
	snapshot := must(s.Publish(ctx, &api.PublishRequest{Token: token(), Holder: holder, Head: head})).Snapshot.Id
	s.Owner = ownership.New(ownership.Options{Arbiter: order, Store: noBucket{}, Clock: &stopped{}, WaitsForStore: func() bool { return false }})
	b.ReportAllocs()
	for b.Loop() {
		pinned := must(s.Pin(ctx, &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot}}))
		added := must(s.AddLayers(ctx, &api.AddLayersRequest{Token: token(), Holder: holder, Parent: head, Layers: specs}))
		must(s.Release(ctx, &api.ReleaseRequest{Hold: added.Hold.Id}))
		must(s.Release(ctx, &api.ReleaseRequest{Hold: pinned.Hold.Id}))
	}
}
