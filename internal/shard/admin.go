package shard

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/ids"
)

// PauseCollector stops condemning and deleting on this shard. The pause takes effect even if the shard
// gives no answers, as while its bucket is down. But it is confirmed only as any answer is (I15).
func (s Recovery) PauseCollector(ctx context.Context, req *api.PauseCollectorRequest) (*api.PauseCollectorResponse, error) {
	f := newForm("pause")
	reason := f.text("reason", cmp.Or(req.Reason, "paused by an operator"), 1, maxText)
	if f.err != nil {
		return nil, f.err
	}
	reply, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Grant, func(tx *catalog.Tx) (*api.PauseCollectorResponse, error) {
		recovery.PauseForOperator(tx, reason)
		if s.ID != 0 {
			return &api.PauseCollectorResponse{}, nil
		}
		// JoinShard is decided in the same order, so each shard is either counted here or inherits the pause.
		return &api.PauseCollectorResponse{Shards: uint32(tx.State.Shards)}, nil
	})
	if err != nil {
		return nil, err
	}
	if err := s.do(ctx, (*catalog.Tx).RestsOnItself); err != nil { // A deposed group may have been paused already.
		return nil, api.Errorf(api.Unavailable, "the pause is in force, but old disks could still forget it, so repeat this call until it succeeds: %v", err)
	}
	return reply, nil
}

// AwaitRecord returns nil once all that the shard has committed may be told to a caller (I15).
func (s Recovery) AwaitRecord(ctx context.Context) error { return s.do(ctx, func(*catalog.Tx) {}) }

// LoadFiller adds layers that have no objects.
func (s *Shard) LoadFiller(ctx context.Context, req *api.LoadFillerRequest) (*api.LoadFillerResponse, error) {
	f := newForm("filler")
	parent := optional(f, "parent", req.Parent, ids.ParseLayer)
	request := catalog.Request{Token: field(f, "token", req.Token, ids.ParseToken), Digest: sha256.Sum256([]byte("a filler"))}
	if len(req.Layers) == 0 || len(req.Layers) > maxSynthetic {
		f.reject("layers", "give 1 to %d", maxSynthetic)
	}
	batch := make([]synthetic.Layer, len(req.Layers))
	for i, l := range req.Layers {
		if int(l.Back) > i || len(l.Sha256) != sha256.Size || l.Size < 0 || l.Size > maxLayerSize {
			f.reject("layers", "entry %d needs a size, 32 bytes of sha256, and a back that stays in the request", i)
			break
		}
		batch[i] = synthetic.Layer{Back: int(l.Back), Size: l.Size, SHA256: [32]byte(l.Sha256), Publish: l.Publish}
	}
	if f.err != nil {
		return nil, f.err
	}
	first, err := linking(ctx, s, firm, func(tx *catalog.Tx) (uint64, error) {
		return synthetic.Load(tx, request, parent, batch, tx.LinkAnswer)
	})
	return &api.LoadFillerResponse{FirstSerial: first}, err
}
