package shard

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/synthetic"
	"github.com/tidemark/tidemark/internal/ids"
)

// PauseCollector stops condemning and deleting on this shard. The pause takes effect even if the shard
// gives no answers, as while its bucket is down. But it is confirmed only as any answer is (I15).
func (s *Shard) PauseCollector(ctx context.Context, req *api.PauseCollectorRequest) (*api.PauseCollectorResponse, error) {
	f := newForm("pause")
	reason := f.text("reason", cmp.Or(req.Reason, "paused by an operator"), 1, maxText)
	if f.err != nil {
		return nil, f.err
	}
	err := s.Arbiter.Do(ctx, arbiter.Grant, func(tx *catalog.Tx) { recovery.PauseForOperator(tx, reason) })
	if err != nil {
		return nil, err
	}
	if err := s.AwaitRecord(ctx); err != nil {
		return nil, api.Errorf(api.Unavailable, "the pause is in force, but old disks could still forget it, so repeat this call until it succeeds: %v", err)
	}
	return &api.PauseCollectorResponse{}, nil
}

// AwaitRecord returns nil once all that the shard has committed may be told to a caller (I15).
func (s *Shard) AwaitRecord(ctx context.Context) error { return s.do(ctx, func(*catalog.Tx) {}) }

// ResumeCollector undoes a pause, an alarm's too. With UncleanStop it undoes only that pause.
func (s *Shard) ResumeCollector(ctx context.Context, req *api.ResumeCollectorRequest) (*api.ResumeCollectorResponse, error) {
	before, err := decide(ctx, s, func(tx *catalog.Tx) (schema.Recovery, error) {
		if req.GetUncleanStop() {
			doubt.Vouch(tx)
		}
		return tx.State.Recovery, nil
	})
	if err != nil {
		return nil, err
	}
	if req.GetUncleanStop() && !before.UncleanStop {
		return &api.ResumeCollectorResponse{}, nil
	}
	if before.NotResumed() {
		if err := s.allWhole(ctx, req); err != nil {
			return nil, err
		}
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.ResumeCollectorResponse, error) {
		if tx.State.Recovery.NotResumed() && tx.State.Recovery.Version != before.Version {
			return nil, schema.ErrRecovering
		}
		if req.GetUncleanStop() {
			return &api.ResumeCollectorResponse{}, recovery.EndUncleanStop(tx)
		}
		if tx.State.PausedTwice() && !req.GetAlarm() && !req.GetRestored() {
			return nil, api.Errorf(api.InvalidArgument, "it is paused by an alarm as well as by an operator (%s); deal with that, and then use gc resume --alarm", tx.State.WhyPaused())
		}
		if tx.State.Recovery.NotResumed() && tx.State.Losses.Alarms > 0 { // as in allWhole
			return nil, api.Errorf(api.InvalidArgument, "shard %d has missing layers; put them back, or give them up with tidemark gc accept-loss", s.ID)
		}
		if err := recovery.End(tx, req.GetRestored()); err != nil {
			return nil, api.Errorf(api.InvalidArgument, "%v", err)
		}
		recovery.Resume(tx)
		return &api.ResumeCollectorResponse{}, nil
	})
}

// allWhole returns an error while any shard is recovering, or has layers that its recovery found
// missing. A link whose parent is gone or unsealed has no hold on that parent. So if a shard
// resumed deletion meanwhile, it could delete the rest of a chain that no operator has given up
// (I13). It also waits until every ticket has found its holds safe, unless the volumes are abandoned.
func (s *Shard) allWhole(ctx context.Context, req *api.ResumeCollectorRequest) error {
	shards := uint32(1)
	for shard := uint32(0); shard < shards; shard++ {
		other, err := s.Peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: shard})
		switch {
		case err != nil:
			return err
		case other.Recovering:
			return api.Errorf(api.Unavailable, "shard %d: %v", shard, schema.ErrRecovering)
		case other.Missing > 0:
			return api.Errorf(api.InvalidArgument, "shard %d has missing layers; put them back, or give them up with tidemark gc accept-loss", shard)
		}
		shards = max(shards, other.Shards)
	}
	if req.GetAbandonVolumes() || req.GetUncleanStop() {
		return nil
	}
	return s.allHoldsChecked(ctx)
}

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
