package catalog

import (
	"cmp"
	"fmt"
	"math"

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
	Created   int64 // when it was published in another repository, or 0
	// Origin is what the caller claims, and Holdings are what its holds show.
	Origin   schema.Origin
	Holdings policy.Holdings
	// BeganConfirmed says that Origin.Began is no later than a node's clock was when the writer began.
	BeganConfirmed bool
	// Marks are those of the snapshot from which its writer began.
	Marks []schema.Mark
	// Confined says that the caller has no authority outside this namespace.
	Confined bool
	// Sequencer is nil unless the snapshot is a checkpoint of a sandbox.
	Sequencer Sequencer

	// These are what other shards have said about the snapshots that the request names.
	After  int64            // the creation time of the one that it follows, or 0
	CopyOf *policy.Original // nil unless it is a copy

	Hearsay
}

func (tx *Tx) newSnapshot(req Publish) schema.Snapshot {
	return schema.Snapshot{Head: req.Head, Namespace: req.Namespace, Labels: req.Labels, PublishedBy: tx.Actor, Token: req.Token}
}

func (req *Publish) publication() policy.Publication {
	return policy.Publication{
		Token: req.Token, Key: req.Key, Namespace: req.Namespace, Confined: req.Confined, Marks: req.Marks, Created: req.Created,
		TTL: req.TTL, After: req.After, Origin: req.Origin, BeganConfirmed: req.BeganConfirmed, Holdings: req.Holdings, CopyOf: req.CopyOf,
	}
}

// Publish seals the head if need be, and makes a snapshot of it. The snapshot is a reference, so
// the chain stays after the uploader has released its hold.
func (tx *Tx) Publish(req Publish, verdicts Verdicts) (schema.Snapshot, error) {
	s := tx.newSnapshot(req)
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		if req.Sequencer != nil {
			after, err := req.Sequencer.Admit(tx, req.Holder, &s)
			if err != nil {
				return schema.TokenRecord{}, err
			}
			req.After = max(req.After, after)
		}
		if err := tx.Seal(req.Head, verdicts); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := cmp.Or(tx.RequireIntact(req.Head, req.Hearsay), tx.MayIssue()); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := policy.AdmitSnapshot(&tx.Tx, &s, req.publication()); err != nil {
			return schema.TokenRecord{}, err
		}
		serial := tx.NewID()
		published := tx.PutSnapshot(s, serial)
		if req.CopyOf != nil {
			tx.PutReferenceWith(schema.Reference{Layer: s.Head.Serial, Kind: schema.ByHead, By: serial}, &schema.Copy{Of: req.CopyOf.ID})
		}
		if req.Sequencer != nil {
			req.Sequencer.Advance(tx, req.Holder, ids.Snapshot{Shard: tx.Shard, Serial: published.Serial})
		}
		return published, nil
	})
	if err != nil {
		return schema.Snapshot{}, err
	}
	if rec.Outcome != schema.OutcomePublished {
		return schema.Snapshot{}, schema.TokenMismatch
	}
	if finding, _ := tx.FindingIn(tx.State, req.Head); finding.NeverFound { // A recovery has finished its intent (T3).
		return schema.Snapshot{}, fmt.Errorf("layer %v: %w", finding.Layer, schema.ErrMissing)
	}
	today, gone := tx.Snapshot(ids.Snapshot{Shard: tx.Shard, Serial: rec.Serial})
	if gone == nil {
		return today, nil
	}
	// This is a retry, and the snapshot has been deleted since the first attempt.
	if r, reserved := tx.Reserve(rec.Serial); reserved { // It may outlast the tombstone.
		today = r.Original
	}
	s.ID = today.ID
	s.Namespace = cmp.Or(today.Namespace, s.Namespace)
	s.PublishedBy = today.PublishedBy
	s.Deleted = true
	s.Created = today.Created
	s.Expires = today.Expires
	s.LatestCreated = today.LatestCreated
	s.Origin = today.Origin
	s.Marks = today.Marks
	s.CopiedWriter = today.CopiedWriter
	s.ReplacedBy = today.ReplacedBy
	s.Squashed = today.Squashed
	return s, nil
}

// PutSnapshot writes a snapshot and its reference. The caller has checked that the head is
// sealed.
func (tx *Tx) PutSnapshot(s schema.Snapshot, serial uint64) schema.TokenRecord {
	s.ID = ids.Snapshot{Shard: tx.Shard, Serial: serial}
	tx.PutSnapshotRow(&s)
	tx.PutReference(s.Reference())
	policy.ListSnapshot(&tx.Tx, &s)
	return schema.TokenRecord{Outcome: schema.OutcomePublished, Serial: serial}
}

// BeingSquashed returns the original of a copy whose squash may still be running, or else zero. A squash
// keeps the hold of its upload until it has moved the names, and that is from before the copy was published.
func BeingSquashed(v *schema.View, copied ids.Snapshot) ids.Snapshot {
	s, gone := v.Snapshot(copied)
	if gone != nil {
		return ids.Snapshot{}
	}
	original := v.CopyOf(s).Of
	if original.Serial == 0 {
		return ids.Snapshot{}
	}
	oldest := v.Referrers(s.Head.Serial, schema.ByHold, 0, 1)
	if len(oldest) == 0 || oldest[0] >= copied.Serial {
		return ids.Snapshot{}
	}
	return original
}

// ReplaceSnapshot is DeleteSnapshot for a snapshot that a copy replaces, unless that is zero. The tombstone names the
// copy. From that, the maker of the copy learns whether somebody else's deletion came first, and a later deletion
// learns that the data still exists. The trash's row names the copy too, since it stands in for a forgotten tombstone.
func (tx *Tx) ReplaceSnapshot(id, by ids.Snapshot, sameFiles bool, cleared uint64) (toClear uint64) {
	original, err := tx.Snapshot(id)
	if err != nil {
		return 0
	}
	original.ReplacedBy = by
	original.Squashed = sameFiles && by.Serial != 0
	return tx.DeleteSnapshotRow(original, cleared)
}

// DropSnapshot gives up a snapshot, because its chain has a lost layer. The tombstone says so.
func (tx *Tx) DropSnapshot(id ids.Snapshot) {
	tx.DeleteSnapshot(id, math.MaxUint64)
	tx.DropTrashed(id.Serial)
	if tombstone, _ := tx.Snapshot(id); tombstone.Deleted {
		tombstone.Deleter = schema.ByLoss
		tx.PutSnapshotRow(&tombstone)
	}
}

// DeleteSnapshot deletes a snapshot, if it exists, and proposes its head. Holds on the chain
// stay.
//
// If the snapshot may have a name, nothing is deleted, and the result is an intent that shard 0
// must clear first. The caller then tries again with that intent as cleared (I11; see package
// names).
func (tx *Tx) DeleteSnapshot(id ids.Snapshot, cleared uint64) (toClear uint64) {
	s, err := tx.Snapshot(id)
	if err != nil {
		return 0
	}
	return tx.DeleteSnapshotRow(s, cleared)
}

// MayBeNamed reports whether DeleteSnapshot would only return an intent.
func (tx *Tx) MayBeNamed(id ids.Snapshot, cleared uint64) bool {
	s, gone := tx.Snapshot(id)
	return gone == nil && s.Intent > cleared
}

// DeleteSnapshotRow is DeleteSnapshot for a snapshot that this decision has just read.
func (tx *Tx) DeleteSnapshotRow(s schema.Snapshot, cleared uint64) (toClear uint64) {
	id := s.ID
	if s.Intent > cleared {
		return s.Intent
	}
	if left := RecallLeases(&tx.View, tx.State, tx.Env.Leases, id); left > 0 {
		tx.Abort(OnLoan{left})
		return 0
	}
	if kept := tx.keepInTrash(s); !kept {
		tx.ForgetRefusedDeletion(id.Serial)
	}
	policy.UnlistSnapshot(&tx.Tx, &s)
	tx.DeleteReference(s.Reference())
	tx.State.Cache.Deleted(id.Serial, tx.State.NextSerial())
	tx.putTombstone(s)
	tx.LetGo(s)
	return 0
}

// LetGo follows the end of a deleted snapshot's reference. It proposes the head, and lets the token's record expire.
func (tx *Tx) LetGo(s schema.Snapshot) {
	tx.referenceDropped(s.Head.Serial, schema.Reason{Cause: schema.CauseSnapshotDeleted, Serial: s.ID.Serial}, tx.Env.Now)
	tx.retirePublish(s)
}

// putTombstone replaces a snapshot's row by a tombstone, which is forgotten in time.
func (tx *Tx) putTombstone(s schema.Snapshot) {
	s = s.Tombstone()
	s.DeletedBy = tx.Actor
	tx.PutSnapshotRow(&s)
	record := schema.Tombstones{Snapshots: []uint64{s.ID.Serial}}
	if tx.StayEnd(s.Namespace) != 0 || s.Undeletions > 0 {
		record.Undoable = &schema.UndoableDeletion{Undeletions: s.Undeletions, Deleter: s.Deleter, By: s.DeletedBy}
	}
	tx.PutTombstones(record)
}
