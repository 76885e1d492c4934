package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

var lostLayer = ids.Layer{Shard: 1, Serial: 7}

type latePeers struct {
	api.PeerServiceClient
	delay time.Duration
}

func (p latePeers) ConfirmLosses(ctx context.Context, _ *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	clock.Sleep(ctx, p.delay)
	return &api.ConfirmLossesResponse{Layers: []string{lostLayer.String()}}, ctx.Err()
}

// lateTails is a store that lacks lostLayer, and counts the layers that it is asked about.
type lateTails struct {
	Store
	delay time.Duration
	asked atomic.Int64
}

func (l *lateTails) ReadTails(ctx context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	l.asked.Add(int64(len(layers)))
	if !clock.Sleep(ctx, l.delay) {
		return nil, ctx.Err()
	}
	return catalog.Verdicts{layers[0].ID: layers[0].ID != lostLayer}, nil
}

func TestASlowShardSendsFewPublishesToTheStore(t *testing.T) {
	publishes := 10 * tailsAtOnce()
	for name, c := range map[string]struct {
		shardTakes, storeTakes time.Duration
		mostAsked, refused     int64
	}{
		"AllAreBusy":     {4 * lossPatience, 8 * lossPatience, tailsAtOnce(), 1},
		"TheShardIsDown": {time.Hour, 40 * time.Millisecond, publishes, 1},
		"BothAreDown":    {time.Hour, time.Hour, publishes, publishes},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &lateTails{delay: c.storeTakes}
			s := &Shard{Store: store, Batches: &Batches{Peers: latePeers{delay: c.shardTakes}}}
			var confirmed, refused atomic.Int64
			for serial := range uint64(publishes) {
				part := foreignPart{1, []schema.Entry{{ID: ids.Layer{Shard: 1, Serial: serial + 1}}}}
				lossesOf(s).startAskingAboutLosses(part, func(_ *batch.Batch, lost bool) {
					if lost {
						refused.Add(1)
					} else {
						confirmed.Add(1)
					}
				})
			}
			time.Sleep(2 * verifyTimeout)
			if store.asked.Load() > c.mostAsked {
				t.Errorf("%s: the store was asked about %d layers", name, store.asked.Load())
			}
			if refused.Load() != c.refused || confirmed.Load() != publishes-c.refused {
				t.Errorf("%s: %d were confirmed, and %d refused", name, confirmed.Load(), refused.Load())
			}
		})
	}
}
