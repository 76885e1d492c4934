package migrate

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Until every shard has a base in the bucket, only the backups of the earlier version can bring the repository
// back. Those may lack a squash's copy, which can be on any shard, and then need the original's layers. So
// until then a migrated shard condemns nothing (C3), and keeps the reserves that the earlier version has made.

// stayForALostSuccessor leaves an operator time to notice the loss, and a user time to undelete the original.
const stayForALostSuccessor = 30 * 24 * time.Hour

// NoteBases records that the head of every shard has named a base.
func NoteBases(tx *catalog.Tx) {
	if tx.State.Migrating() {
		tx.State.Migration.HasBases = true
	}
}

// EndReserve ends a snapshot's reserve, if it has one, and proposes its head. If a successor cannot be restored, the
// reserve may have the only whole copy of the files. The snapshot then goes to the trash, which the result reports.
func EndReserve(tx *catalog.Tx, serial uint64, successorLost bool) (trashed bool) {
	r, found := tx.Reserve(serial)
	if !found || tx.State.AwaitsBases() {
		return false
	}
	hasLayers := tx.HasReference(r.Reference()) // A recovery may have dropped its head.
	trashed = hasLayers && (successorLost || r.CopyLost)
	if trashed {
		r.Original.ReplacedBy = ids.Snapshot{}
		tx.PutInTrash(r.Original, stayForALostSuccessor.Milliseconds())
	}
	tx.DeleteRow(schema.ReserveKey(serial))
	tx.DeleteReference(r.Reference())
	tx.LetGo(r.Original)
	return trashed
}

// NoteCleared records that the shard has no reserve left, and no list of deletions in the bucket.
func NoteCleared(tx *catalog.Tx) {
	if tx.State.Migrating() {
		tx.State.Migration.Cleared = true
	}
}

func isCleared(tx *catalog.Tx) bool { return tx.State.Migration.Cleared }
