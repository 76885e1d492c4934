package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A deletion has no token, and an earlier try may still be on its way when a later one is refused. So a snapshot's shard
// records each final refusal before it is told, and then deletes only for a request that cites that record (I17).
// A sender learns of the record from the reply, and cites it only if its own call is not the one that was refused.

// LastRefusal returns a snapshot's last refusal, or zero.
func (tx *Tx) LastRefusal(id ids.Snapshot) (last schema.RefusedDeletion) {
	tx.Get(schema.RefusedDeletionKey(id.Serial), &last)
	return last
}

// RecordRefusal stops every deletion of a snapshot that has been sent so far. It fails if the refused one has nothing left to do.
func (tx *Tx) RecordRefusal(id ids.Snapshot, purges bool) error {
	if _, found := tx.AtStake(id, purges); !found {
		return schema.SnapshotDeleted
	}
	tx.WaitsForRoom = true
	tx.PutRow(schema.RefusedDeletionKey(id.Serial), &schema.RefusedDeletion{Serial: tx.NewSerial(), Uptime: tx.Env.Uptime})
	return nil
}

// forgetRefusal is for a snapshot that goes for good. While it is in the trash, a late purge could still destroy it.
func (tx *Tx) forgetRefusal(serial uint64) {
	if refusal := schema.RefusedDeletionKey(serial); tx.Has(refusal) {
		tx.DeleteRow(refusal)
	}
}
