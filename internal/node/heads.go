package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// heads is the built-in engine's way to the bucket. It implements raft.Archive and shard.UpgradedBucket.
type heads struct {
	*node // its router is made after the engine
}

// ReadHead takes a head that is damaged, is under a lost root key, or is of a cluster from before or after a salvage, for none.
// The shard then starts from all its disks, and its ownership record decides whether it may serve.
func (h heads) ReadHead(ctx context.Context, shard ids.Shard) (raft.StoredHead, error) {
	archive := h.archive(shard)
	head, version, err := archive.ReadHead(ctx)
	switch {
	case errors.Is(err, bucketlog.ErrMissing):
		return nil, fmt.Errorf("%w (%s: %w)", raft.ErrNoHead, archive.Bucket.Key(bucketlog.HeadName), bucketlog.ErrMissing)
	case errors.Is(err, bucketlog.ErrNoHead):
		return nil, raft.ErrNoHead
	case errors.Is(err, bucketlog.ErrCorrupt), errors.Is(err, bucketlog.ErrMisplaced), errors.Is(err, bucketlog.ErrLaterKey):
		return nil, fmt.Errorf("%w: %w", raft.ErrNoHead, err)
	case err != nil:
		return nil, err
	}
	own, err := h.layers.WroteRecord(ctx, shard, head.Record)
	if err != nil {
		return nil, err
	}
	if !own {
		return nil, fmt.Errorf("%w that this cluster has written", raft.ErrNoHead)
	}
	return storedHead{h.layers, h.comparison, archive, head, version}, nil
}

// hasLog reports whether a shard has a head of this cluster that names a base.
func (h heads) hasLog(ctx context.Context, shard ids.Shard) (bool, error) {
	stored, err := h.ReadHead(ctx, shard)
	if errors.Is(err, raft.ErrNoHead) || errors.Is(err, bucketlog.ErrKey) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	_, found := stored.(storedHead).head.Base()
	return found, nil
}

// AllHaveBases is hasLog for every shard, of which there are at least as many as given.
func (h heads) AllHaveBases(ctx context.Context, shards int) (bool, error) {
	// A head never loses its base, so the node asks about each shard only until it has one.
	for shard := h.shardsWithBases.Load(); int(shard) < max(shards, h.engine.Shards()); shard++ {
		found, err := h.hasLog(ctx, ids.Shard(shard))
		if !found {
			return false, err
		}
		h.shardsWithBases.Store(shard + 1)
	}
	return true, nil
}

func (h heads) RemoveDeleteLists(ctx context.Context, shard ids.Shard) error {
	return h.layers.RemoveDeleteLists(ctx, shard)
}

func (h heads) Ask(ctx context.Context) error {
	h.comparison.Conclude(ctx)
	return h.layers.AskQuestion(ctx)
}

func (h heads) ReserveGroup(ctx context.Context, shard ids.Shard, lowest uint64) (uint64, error) {
	h.comparison.Conclude(ctx)
	return h.layers.ReserveGroup(ctx, shard, lowest)
}

func (h heads) LatestGroup(ctx context.Context, shard ids.Shard) (uint64, error) {
	return h.layers.LatestGroup(ctx, shard)
}

func (h heads) Ship(shard ids.Shard) {
	if leader := h.question.leader(shard); leader != nil {
		leader.Ask()
	}
}

func (h heads) Ships(shard ids.Shard) bool {
	leader := h.question.leader(shard)
	return leader != nil && !leader.Superseded() && h.router.Serves(shard)
}

func (h heads) Founded(ctx context.Context, shard ids.Shard) (bool, error) {
	return h.layers.Founded(ctx, shard)
}

func (h heads) RecordedCommit(ctx context.Context, shard ids.Shard) (*raft.Commit, error) {
	record, found, err := h.layers.ReadFirstRecord(ctx, shard)
	if err != nil || !found {
		return nil, err
	}
	listed, knowsMembers, err := h.layers.LastListedChange(ctx, shard)
	if err != nil {
		return nil, err
	}
	answeredNoMore := record.Final || record.Complete
	return &raft.Commit{
		Key: schema.EpochKey(record.Epoch), Shows: record.ShownBy, Listed: listed,
		MayHideMove: !knowsMembers && !answeredNoMore,
	}, nil
}

// A storedHead implements raft.StoredHead.
type storedHead struct {
	layers     *store.Layers
	comparison *store.Comparison
	archive    bucketlog.Archive
	head       bucketlog.Head
	version    string
}

func (s storedHead) Head() cluster.Head {
	return cluster.Head{Group: s.head.Group, End: s.head.End, Members: s.head.Members, Others: s.head.Others, Final: s.head.Final}
}

func (s storedHead) Version() string { return s.version }

func (s storedHead) Replaced(ctx context.Context) (bool, error) {
	return s.archive.HeadReplaced(ctx, s.version)
}

func (s storedHead) Claimed() (claim cluster.Claim) {
	if json.Unmarshal(s.head.Claim, &claim) != nil {
		return cluster.Claim{}
	}
	return claim
}

// Overtaken goes by the shipped counter, which is committed before any answer that has waited for a head leaves (W3).
// A head that only lets layers be deleted shows in the number of the last confirmed record.
func (s storedHead) Overtaken() *raft.Commit {
	record, _ := recovery.ParseRecord(s.head.Record) // ReadHead has checked it
	return &raft.Commit{Key: schema.Table(schema.TableState), Shows: func(value []byte) bool {
		var state schema.State
		if state.Decode(value) != nil {
			return false
		}
		return state.Shipping.Below > s.head.Counter || state.Ownership.Written > record.Number
	}}
}

func (s storedHead) Claim(ctx context.Context, claim cluster.Claim) error {
	account, err := json.Marshal(claim)
	if err != nil {
		return err
	}
	next := s.head.With(bucketlog.Claim{Group: claim.Head.Group, End: claim.Head.End, Members: claim.Head.Members, Account: account})
	s.comparison.Conclude(ctx)
	return s.archive.ReplaceHead(ctx, next, s.version)
}

func (s storedHead) Load(ctx context.Context, base, commit func(*engine.Batch) error) (engine.Guard, error) {
	newest, found := s.head.Base()
	if !found {
		return engine.Guard{}, bucketlog.ErrNoBase
	}
	if err := s.layers.CheckNotBehind(ctx, s.archive.Shard); err != nil {
		return engine.Guard{}, err
	}
	point, err := s.archive.LoadBase(ctx, newest, base)
	if err != nil {
		return engine.Guard{}, err
	}
	point, err = s.archive.Replay(ctx, s.head, point, commit)
	return point.Guard, err
}
