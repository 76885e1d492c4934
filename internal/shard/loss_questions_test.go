package shard

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// losingPeers have lost one layer of shard 1. Shard 2 never answers.
type losingPeers struct {
	api.PeerServiceClient
	lost  ids.Layer
	calls atomic.Int32
}

func (p *losingPeers) ConfirmLosses(ctx context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	p.calls.Add(1)
	if req.Shard == 2 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(time.Millisecond)
	return &api.ConfirmLossesResponse{Layers: slices.DeleteFunc(req.Layers, func(id string) bool { return id != p.lost.String() })}, nil
}

func TestPublishesShareTheirQuestionsAboutLossesButNotTheAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &losingPeers{lost: ids.Layer{Shard: 1, Serial: 50}}
		batches := Batches{Peers: peers}
		began := time.Now()
		var answers atomic.Int32
		for serial := range uint64(100) {
			for _, shard := range []ids.Shard{1, 2} {
				id := ids.Layer{Shard: shard, Serial: serial + 1}
				batches.askAboutLosses(lossQuestion{foreignPart{shard, []schema.Entry{{ID: id}}}, func(_ *batch.Batch, lost bool, err error) {
					answers.Add(1)
					late := time.Since(began) >= lossPatience
					if lost != (id == peers.lost) || late != (shard == 2) || late != (err != nil) {
						t.Errorf("after %v, the answer for %v is %v, %v", time.Since(began), id, lost, err)
					}
				}})
			}
		}
		time.Sleep(time.Second)
		if answers.Load() != 200 || peers.calls.Load() > 4 {
			t.Errorf("%d questions were answered, in %d calls", answers.Load(), peers.calls.Load())
		}
	})
}
