package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A squash is a publish and a deletion, and a restore loses the publishes since its backup. So a snapshot
// that a copy replaces leaves a reserve, which is a reference to its head. Package backup ends the
// reserve once the newest backup has the copy, or if there is no backup, or if the copy is deleted.
//
// A backup from before the squash then still finds the original's objects. One that was taken during
// the squash may have the deletion and lack the copy, and the original is then revived from its reserve.

func (tx *Tx) putReserve(original schema.Snapshot, by ids.Snapshot) {
	original.ReplacedBy = by
	tx.PutRow(schema.ReserveKey(original.ID.Serial), &schema.Reserve{Original: original, Copy: by})
	tx.PutKey(schema.ReservedKey(original.Head.Serial, original.ID.Serial))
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

// Revive brings a snapshot back if a restore has lost the copy that replaced it, and reports whether it did.
func (tx *Tx) Revive(serial uint64) bool {
	r, _ := tx.Reserve(serial)
	if !r.CopyLost {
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
