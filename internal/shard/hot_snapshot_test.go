package shard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// BenchmarkHotSnapshot measures the serial part of a hot snapshot: deciding and applying the read of its name, a pin
// by one of 2,000 holders, and the release of the oldest hold. At 40,000 pins a second, that has 25 µs.
func BenchmarkHotSnapshot(b *testing.B) {
	for _, standing := range []int{2000, 40_000, 400_000} {
		b.Run(fmt.Sprint(standing, "Holds"), func(b *testing.B) {
			pin := hotPins(b, standing)
			for range standing {
				pin()
			}
			for b.Loop() {
				pin()
			}
		})
	}
}

func hotPins(b *testing.B, standing int) (pin func()) {
	const name, pinsPerCommit = "hot:latest", 80
	c := newCrowd(b, 1)
	s := c.shards[0]
	s.Store = &bucket{}
	var holders []ids.Holder
	for _, holder := range c.register(2000) {
		holders = append(holders, must(ids.ParseHolder(holder)))
	}
	author := holders[0].String()
	specs := []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: strings.Repeat("0", 64)}}
	head := must(s.AddLayers(b.Context(), &api.AddLayersRequest{Token: ids.NewToken().String(), Holder: author, Layers: specs})).Hold.Layer
	published := must(s.Publish(b.Context(), &api.PublishRequest{Token: ids.NewToken().String(), Holder: author, Head: head}))
	snapshot := must(ids.ParseSnapshot(published.Snapshot.Id))

	order := s.Arbiter.(*inTurn).Order
	decide := func(f func(*catalog.Tx)) { order.Decide(f, func(err error) { must(0, err) }) }
	decide(func(tx *catalog.Tx) { tx.PutRow(schema.NameKey(name), &schema.Name{Snapshot: snapshot}) })
	holds := make([]ids.Hold, standing)
	count := 0
	return func() {
		req := catalog.Pin{Request: catalog.Request{Token: ids.NewToken(), Holder: holders[count%len(holders)]}}
		oldest := &holds[count%standing]
		if count >= standing {
			decide(func(tx *catalog.Tx) { tx.Release(*oldest) })
		}
		decide(func(tx *catalog.Tx) { req.Snapshot = names.Resolve(tx, name) })
		decide(func(tx *catalog.Tx) { *oldest = must(tx.Pin(req)).ID })
		count++
		if count%pinsPerCommit == 0 {
			group := order.Cut()
			order.Complete(group, group.Wait())
		}
	}
}
