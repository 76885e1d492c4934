package catalog

import (
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A squash is a publish and a deletion, and a restore loses the publishes since its backup. So a snapshot
// that a copy replaces leaves a reserve, which is a reference to its head. Package backup ends the
// reserve once the newest backup has the copy, or if there is no backup, or if the copy is deleted.
// Only a name may have kept the original from retention, so once a name has moved to the copy, its deletion counts as the squash's.
//
// A backup from before the squash then still finds the original's objects. One that was taken during
// the squash may have the deletion and lack the copy, and the original is then revived from its reserve.
//
// A forced start loses the publishes that the surviving replica lacks. So a reserve also lasts until every
// replica has the copy, the deletion and the move of the names, and a recovery revives the original if the copy is lost.
// A snapshot that a rule or prune deletes in favour of newer ones leaves a reserve only for this reason, and only if some replica lags.

func (tx *Tx) putReserve(r schema.Reserve) {
	r.Original.ReplacedBy = r.Copy
	r.Original.NamedCopy = ids.Snapshot{}
	tx.PutRow(schema.ReserveKey(r.Original.ID.Serial), &r)
	tx.PutKey(schema.ReservedKey(r.Original.Head.Serial, r.Original.ID.Serial))
}

// NoteBackup must be committed before a backup reads this shard. The highest ID stays, unless
// that is the one of a backup which the caller has found to be deleted.
func (tx *Tx) NoteBackup(id, deleted string) {
	if last := tx.LastBackup(); id > last || last == deleted {
		tx.PutRow(schema.Table(schema.TableLastBackup), &schema.LastBackup{ID: id})
	}
}

// ExtendReserve notes in a snapshot's reserve, if it has one, which backup must be outdone, and which copy has the files now.
func (tx *Tx) ExtendReserve(serial uint64, backup string, copied ids.Snapshot) {
	r, found := tx.Reserve(serial)
	if found {
		r.Backup = backup
		r.Copy = copied
		tx.PutRow(schema.ReserveKey(serial), &r)
	}
}

// EndReserve ends a snapshot's reserve, if it has one, and proposes its head.
func (tx *Tx) EndReserve(serial uint64) {
	r, found := tx.Reserve(serial)
	if !found {
		return
	}
	head := r.Original.Head.Serial
	tx.DeleteRow(schema.ReserveKey(serial))
	tx.DeleteRow(schema.ReservedKey(head, serial))
	tx.referenceDropped(head, schema.Reason{Cause: schema.CauseSnapshotDeleted, Serial: serial}, tx.Env.Now)
}

// HasLost reports whether this shard has forgotten that it published a snapshot, or cannot serve its chain.
func (tx *Tx) HasLost(serial uint64) bool {
	s, gone := tx.Snapshot(ids.Snapshot{Shard: tx.Shard, Serial: serial})
	if gone == nil {
		return !tx.Whole(tx.State, s.Head)
	}
	return tx.Forgotten(tx.State, serial)
}

// DropSnapshot gives up a snapshot, or its reserve, because its chain has a lost layer. The tombstone says so,
// since what was deleted in its favour must then come back.
func (tx *Tx) DropSnapshot(serial uint64) {
	id := ids.Snapshot{Shard: tx.Shard, Serial: serial}
	tx.DeleteSnapshot(id, math.MaxUint64)
	tx.EndReserve(serial)
	if tombstone, _ := tx.Snapshot(id); tombstone.Deleted {
		tombstone.Deleter = schema.ByLoss
		tx.PutRow(schema.SnapshotKey(serial), &tombstone)
	}
}

// Revive brings a snapshot back from its reserve, if a restore has found that its successor is lost,
// or if one of them is what the caller names as lost. It reports whether it did.
func (tx *Tx) Revive(serial uint64, lost ids.Snapshot) bool {
	r, found := tx.Reserve(serial)
	if !found || !r.CopyLost && !slices.Contains(r.Successors(), lost) {
		return false
	}
	tx.EndReserve(serial)
	if _, err := tx.SealedLayer(r.Original.Head); err != nil {
		return false
	}
	r.Original.ReplacedBy = ids.Snapshot{}
	tx.PutSnapshot(r.Original, serial)
	return true
}
