//go:build hardship

package test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// No pin or release is retried, so none may be refused.
func TestAFullShardOfPublishesRefusesNoPin(t *testing.T) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: withoutLease}))
	ticket := w.takeTicket()
	base := w.publish("", 1)
	trunk, stop := w.fillShardWithPublishes()
	defer stop()
	for range 50 {
		pinned, err := trunk.Pin(w.ctx, &api.PinRequest{Token: token(), Holder: w.host.ID(), Ticket: ticket, Target: &api.PinRequest_Snapshot{Snapshot: base.Id}})
		w.check(err)
		w.check(failure(trunk.Release(w.ctx, &api.ReleaseRequest{Hold: pinned.Hold.Id, Ticket: ticket})))
	}
}

// All three nodes share one core. The SDK may retry, but must get through, and publish again afterwards.
func TestAFullShardOfPublishesMakesProgressOnOneCore(t *testing.T) {
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: withoutLease}))
	w.check(w.host.TakeTicket(w.ctx))
	base := w.publish("", 1)
	w.confineToOneCore()
	_, stop := w.fillShardWithPublishes()
	for range 50 {
		w.check(failure(w.host.Pin(w.ctx, base.Id)))
	}
	stop()
	w.publish("", 1)
}

// fillShardWithPublishes freezes the store, and returns once shard 0 itself refuses publishes. That takes
// many trunks, because each is paced. It returns one of them. The flood and the freeze last until stop.
func (w *world) fillShardWithPublishes() (trunk *mux.Client, stop func()) {
	const trunks, callersEach = 16, 375
	req := &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: w.add("", randomLayers(1)...).Layers()[0].Id}
	leader := w.leadingNode(0)
	store := w.cluster.Stores()[0]
	store.Freeze()
	ctx, cancel := context.WithCancel(w.ctx)
	var full atomic.Bool
	var callers sync.WaitGroup
	for range trunks {
		own := mux.NewClient(leader.URL, http.DefaultClient)
		w.Cleanup(own.Close)
		for range callersEach {
			callers.Go(func() {
				for ; ctx.Err() == nil; clock.Sleep(ctx, time.Second) {
					if _, err := own.Publish(ctx, req); err != nil && strings.Contains(err.Error(), "the shard has too many calls") {
						full.Store(true)
					}
				}
			})
		}
		trunk = own
	}
	stop = sync.OnceFunc(func() {
		cancel()
		callers.Wait()
		store.Thaw()
	})
	w.Cleanup(stop)
	eventually(w, "the shard is full of publishes", full.Load)
	return trunk, stop
}
