package catalog

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Publish asks for a snapshot of Head.
type Publish struct {
	Request
	Head      ids.Layer
	Namespace string
	Labels    []schema.Label
	TTL       int64 // in milliseconds; 0 if it does not expire
	// Confined says that the caller has no say over other namespaces than this one.
	Confined bool

	// What other shards have said about the snapshots that the request names.
	After  int64            // the creation time of the one that it follows, or 0
	CopyOf *policy.Original // nil unless it is a copy
}

// Publish seals the head if need be, and makes it a snapshot.
func (tx *Tx) Publish(req Publish, verdicts Verdicts) (schema.Snapshot, error) {
	s := schema.Snapshot{Head: req.Head, Namespace: req.Namespace, Labels: req.Labels, PublishedBy: tx.Actor, Token: req.Token}
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := tx.Seal(req.Head, verdicts); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := cmp.Or(tx.requireWhole(req.Head), tx.MayIssue()); err != nil {
			return schema.TokenRecord{}, err
		}
		publication := policy.Publication{
			Token: req.Token, Key: req.Key, Namespace: req.Namespace, Confined: req.Confined,
			TTL: req.TTL, After: req.After, CopyOf: req.CopyOf,
		}
		if err := policy.AdmitSnapshot(&tx.Tx, &s, publication); err != nil {
			return schema.TokenRecord{}, err
		}
		return tx.PutSnapshot(s, tx.NewID()), nil
	})
	if err != nil {
		return schema.Snapshot{}, err
	}
	if rec.Outcome != schema.OutcomePublished {
		return schema.Snapshot{}, schema.TokenMismatch
	}
	today, gone := tx.Snapshot(ids.Snapshot{Shard: tx.Shard, Serial: rec.Serial})
	if gone == nil {
		return today, nil
	}
	s.ID = today.ID
	s.Namespace = cmp.Or(today.Namespace, s.Namespace)
	s.PublishedBy = today.PublishedBy
	s.Deleted = true
	s.Created = today.Created
	s.Expires = today.Expires
	s.LatestCreated = today.LatestCreated
	return s, nil
}

func (tx *Tx) PutSnapshot(s schema.Snapshot, serial uint64) schema.TokenRecord {
	s.ID = ids.Snapshot{Shard: tx.Shard, Serial: serial}
	tx.PutRow(schema.SnapshotKey(serial), &s)
	tx.PutKey(schema.HeadKey(s.Head.Serial, serial))
	policy.ListSnapshot(&tx.Tx, &s)
	return schema.TokenRecord{Outcome: schema.OutcomePublished, Serial: serial}
}

// ReplaceSnapshot is DeleteSnapshot in favour of a copy, which the tombstone
// then names. It tells the maker of the copy whether somebody else's deletion
// came first, and tells a later deletion that the data lives on.
func (tx *Tx) ReplaceSnapshot(id, by ids.Snapshot, cleared uint64) (toClear uint64) {
	if _, err := tx.Snapshot(id); err != nil {
		return 0
	}
	toClear = tx.DeleteSnapshot(id, cleared)
	if toClear == 0 && by.Serial != 0 {
		tombstone, _ := tx.Snapshot(id)
		tombstone.ReplacedBy = by
		tx.PutRow(schema.SnapshotKey(id.Serial), &tombstone)
	}
	return toClear
}

// DeleteSnapshot drops a head, if it is there. Holds on its chain stay. If
// it may have a name, it returns the intent that shard 0 must clear first (I11).
func (tx *Tx) DeleteSnapshot(id ids.Snapshot, cleared uint64) (toClear uint64) {
	s, err := tx.Snapshot(id)
	if err != nil {
		return 0
	}
	return tx.DeleteSnapshotRow(s, cleared)
}

func (tx *Tx) DeleteSnapshotRow(s schema.Snapshot, cleared uint64) (toClear uint64) {
	id := s.ID
	if s.Intent > cleared {
		return s.Intent
	}
	policy.UnlistSnapshot(&tx.Tx, &s)
	s.Deleted = true
	s.Labels = nil
	s.DeletedBy = tx.Actor
	s.Key = ""
	tx.PutRow(schema.SnapshotKey(id.Serial), &s)
	tx.DeleteRow(schema.HeadKey(s.Head.Serial, id.Serial))
	tx.State.Cache.Deleted(id.Serial, tx.State.NextSerial())
	tx.retireToken(s.Token)
	tx.PutTombstones(schema.Tombstones{Snapshots: []uint64{id.Serial}})
	tx.referenceDropped(s.Head.Serial, schema.Reason{Cause: schema.CauseSnapshotDeleted, Serial: id.Serial}, tx.Env.Now)
	return 0
}
