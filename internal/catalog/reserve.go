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
//
// A backup from before the squash then still finds the original's objects. One that was taken during
// the squash may have the deletion and lack the copy, and the original is then revived from its reserve.
//
// A forced start loses the publishes that the surviving replica lacks. So a reserve also lasts until every
// replica has the copy, the deletion and the move of the names, and a recovery revives the original if the copy is lost.
// A snapshot that a rule or prune deletes in favour of newer ones leaves a reserve only for this reason, and only if some replica lags.
//
// A squash moves the names before it deletes. Meanwhile retention, prune or a second squash may delete the original, and the
// newest backup still has the names on it. So a snapshot notes the copies to which its names move. If it has such a note, other
// than of the copy that replaces it, its reserve lasts until a newer backup, and it is revived if a name comes back to it.
// A plain deletion, such as a user's or an earlier version's prune, leaves a squash's reserve if a noted copy, or a copy of that, has a name.
// If a shard does not say whether one has, the note stays in the reserve, as above.

// putReserve follows a snapshot's deletion.
func (tx *Tx) putReserve(r schema.Reserve) {
	r.Original.ReplacedBy = r.Copy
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
	if found {
		tx.deleteReserve(r)
		tx.retirePublish(r.Original)
	}
}

// deleteReserve is EndReserve for a snapshot that comes back, and so keeps its token's record.
func (tx *Tx) deleteReserve(r schema.Reserve) {
	serial := r.Original.ID.Serial
	head := r.Original.Head.Serial
	tx.DeleteRow(schema.ReserveKey(serial))
	if !tx.Has(schema.ReservedKey(head, serial)) {
		return // A recovery has dropped its head.
	}
	tx.DeleteRow(schema.ReservedKey(head, serial))
	tx.referenceDropped(head, schema.Reason{Cause: schema.CauseSnapshotDeleted, Serial: serial}, tx.Env.Now)
}

// forgetSuccessors ends a displaced snapshot's reserve, or leaves it only for the sake of a name that has moved.
func (tx *Tx) forgetSuccessors(r schema.Reserve) {
	if r.AwaitsBackup() {
		r.Original.ReplacedBy = ids.Snapshot{}
		tx.PutRow(schema.ReserveKey(r.Original.ID.Serial), &schema.Reserve{Original: r.Original, Backup: r.Backup, Displaced: true})
	} else {
		tx.EndReserve(r.Original.ID.Serial)
	}
}

// HasLost reports whether this shard has forgotten that it published a snapshot, or cannot serve its chain.
func (tx *Tx) HasLost(serial uint64) bool {
	s, gone := tx.Snapshot(ids.Snapshot{Shard: tx.Shard, Serial: serial})
	if gone == nil {
		return !tx.Whole(tx.State, s.Head)
	}
	return tx.Forgotten(tx.State, serial)
}

// DropSnapshot gives up a snapshot, because its chain has a lost layer. The tombstone says so,
// since what was deleted in its favour must then come back.
func (tx *Tx) DropSnapshot(id ids.Snapshot) {
	tx.DeleteSnapshot(id, math.MaxUint64)
	tx.DropTrashed(id.Serial)
	if tombstone, _ := tx.Snapshot(id); tombstone.Deleted {
		tombstone.Deleter = schema.ByLoss
		tx.PutRow(schema.SnapshotKey(id.Serial), &tombstone)
	}
}

// Revive brings a snapshot back from its reserve, if a restore has found that its successor is lost,
// or if one of them is what the caller names as lost. It reports whether that has ended the reserve.
// If the snapshot's own head is lost too, it is given up instead.
func (tx *Tx) Revive(serial uint64, lost ids.Snapshot) bool {
	r, found := tx.Reserve(serial)
	return found && (r.CopyLost || slices.Contains(r.Successors(), lost)) && tx.revive(r)
}

// OutlastCopy comes before Revive. It puts off the expiry of a squashed snapshot as far as that of its lost copy has been.
func (tx *Tx) OutlastCopy(serial uint64, copyExpires int64) {
	r, _ := tx.Reserve(serial)
	if !r.Displaced && r.Original.Expires != 0 && (copyExpires == 0 || copyExpires > r.Original.Expires) {
		r.Original.Expires = copyExpires
		tx.PutRow(schema.ReserveKey(serial), &r)
	}
}

// ReviveForName brings back a snapshot that a name points to, if that name may have moved to a copy which has not replaced it.
func (tx *Tx) ReviveForName(serial uint64) bool {
	r, _ := tx.Reserve(serial)
	return r.AwaitsBackup() && tx.revive(r)
}

func (tx *Tx) revive(r schema.Reserve) bool {
	id := r.Original.ID
	tx.deleteReserve(r)
	if _, err := tx.SealedLayer(r.Original.Head); err != nil {
		tx.retirePublish(r.Original)
		r.Original.Deleter = schema.ByLoss
		tx.putTombstone(r.Original)
		return true
	}
	if !r.Displaced { // Names may stay on the copy until that is given up, and then come here.
		r.Original.NamedCopies = append(r.Original.NamedCopies, r.Original.ReplacedBy)
	}
	r.Original.ReplacedBy = ids.Snapshot{}
	tx.PutSnapshot(r.Original, id.Serial)
	tx.DropTrashed(id.Serial)
	return true
}
