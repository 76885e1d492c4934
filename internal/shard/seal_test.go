package shard_test

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

type gatheredStep chan error

func (s gatheredStep) Continue(_ *batch.Batch, err error) { s <- err }

// inSteps makes a call on shard 1 as the batched path does, and reports whether it has needed a goroutine for its reply.
func (p *pair) inSteps(req proto.Message) (_ proto.Message, waited bool, _ error) {
	s := p.shards[1]
	call := s.NewCall(req)
	defer call.End()
	hurry := new(batch.Hurry)
	if err := errors.Join(call.Prepare(hurry), hurry.Err()); err != nil {
		p.t.Fatalf("preparing %T: %v", req, err)
	}
	if gatherer, ok := call.(shard.Gatherer); ok {
		gathered := make(gatheredStep, 1)
		if started := gatherer.StartGather(new(batch.Batch), gathered); !started {
			p.t.Fatalf("%T is not gathered", req)
		}
		must(0, <-gathered)
	}
	var decided error
	p.do(1, func(tx *catalog.Tx) { decided = call.Decide(tx) })
	reply, err := call.Reply(hurry, decided)
	if hurry.Err() != nil {
		reply, err = call.Reply(p.t.Context(), decided)
	}
	return reply, hurry.Err() != nil, err
}

// useBatches gives shard 1 batches that find every layer, or none.
func (p *pair) useBatches(find bool) {
	p.shards[1].Batches = &shard.Batches{Peers: p, VerifySoon: func(b *batch.Batch, layers []schema.Layer, done func(*batch.Batch, catalog.Verdicts)) {
		if !find {
			layers = nil
		}
		done(b, must(p.bucket.Verify(p.t.Context(), layers)))
	}}
}

func (p *pair) publishOf(head string) *api.PublishRequest {
	return &api.PublishRequest{Token: p.token(), Holder: p.holder, Head: head, BeganUnixMs: p.Wall().UnixMilli()}
}

func TestAPlainPublishNeedsNoGoroutineInItsWholeLife(t *testing.T) {
	p := newPair(t)
	p.useBatches(true)
	step := func(req proto.Message) proto.Message {
		reply, waited, err := p.inSteps(req)
		if waited || err != nil {
			t.Fatalf("%T waited (%v), or failed: %v", req, waited, err)
		}
		return reply
	}
	root := step(&api.AddForwardedRequest{Request: p.request("")}).(*api.AddLayersResponse).Hold.Layer
	step(&api.SealRequest{Layer: root})
	head := step(p.request(root)).(*api.AddLayersResponse).Hold.Layer
	snapshot := step(p.publishOf(head)).(*api.PublishResponse).Snapshot.Id
	step(&api.DeleteSnapshotRequest{Snapshot: snapshot})
	if _, err := p.shards[1].GetSnapshot(t.Context(), &api.GetSnapshotRequest{Snapshot: snapshot}); !errors.Is(err, schema.SnapshotDeleted) {
		t.Errorf("the snapshot is not deleted: %v", err)
	}
}

type emptyBucket struct{ *bucket }

func (emptyBucket) Verify(_ context.Context, layers []schema.Layer) (catalog.Verdicts, error) {
	return catalog.Verdicts{layers[0].ID: false}, nil
}

func TestOnlyAPlainYesFromItsBatchesConfirmsAPublish(t *testing.T) {
	for name, c := range map[string]struct {
		batchFinds, storeLacks, parentLost bool
		confirmed                          bool
	}{
		"AllIsWell":            {batchFinds: true, confirmed: true},
		"OnlyTheBatchMisses":   {confirmed: true},
		"TheLayerIsMissing":    {storeLacks: true},
		"ItsParentIsKnownLost": {batchFinds: true, parentLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.useBatches(c.batchFinds)
			parent := p.parent()
			head := must(p.child(parent))
			if c.storeLacks {
				p.shards[1].Store = emptyBucket{&p.bucket}
			}
			if c.parentLost {
				p.do(0, func(tx *catalog.Tx) { recovery.ReportLost(tx, must(ids.ParseLayer(parent))) })
			}
			if _, _, err := p.inSteps(p.publishOf(head)); (err == nil) != c.confirmed {
				t.Errorf("the publish got %v", err)
			}
		})
	}
}
