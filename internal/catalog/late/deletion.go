package late

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// CheckSnapshot refuses a request to delete or purge a snapshot that may be from before its last undeletion.
// A request that states no count expects 0, because it may have been on its way for any time.
func CheckSnapshot(v *schema.View, id ids.Snapshot, undeletions uint64) error {
	s, gone := v.Snapshot(id)
	if gone != nil && !v.Has(schema.TrashKey(id.Serial)) {
		return nil
	}
	if undeletions != s.Undeletions {
		return schema.ErrUndeleted
	}
	return nil
}

// CheckSandbox is CheckSnapshot for a sandbox, whose count includes its checkpoints' undeletions.
//
// A request may leave the count out if the sandbox has only ever come back as a whole, and with checkpoints. Its generation
// shows that to a caller who had read it, and its checkpoints show it to one who reads late.
func CheckSandbox(box schema.Sandbox, undeletions uint64) error {
	mayOmit := undeletions == 0 && !box.NeedsCount
	if undeletions != box.Undeletions && !mayOmit {
		return fmt.Errorf("%v or a checkpoint of it has been undeleted, so its deletion must give undeletions as %d: %w", box.Name, box.Undeletions, schema.SandboxMoved)
	}
	return nil
}

// A snapshot's deletion has no token, and an earlier try may still be on its way when a later one is refused. So its shard
// records each final refusal before it is told, and then deletes only for a request that cites that record.
// A sender learns of the record from the reply, and cites it only if its own call is not the one that was refused.

// LastRefusal returns a snapshot's last refusal, or zero.
func LastRefusal(v *schema.View, id ids.Snapshot) (last schema.RefusedDeletion) {
	v.Get(schema.RefusedDeletionKey(id.Serial), &last)
	return last
}

// RecordRefusal stops every deletion of a snapshot that has been sent so far. It fails if the refused one has nothing left to do.
func RecordRefusal(tx *catalog.Tx, id ids.Snapshot, purges bool) error {
	if _, found := tx.AtStake(id, purges); !found {
		return schema.SnapshotDeleted
	}
	tx.WaitsForRoom = true
	tx.PutRow(schema.RefusedDeletionKey(id.Serial), &schema.RefusedDeletion{Serial: tx.NewSerial(), Uptime: tx.Env.Uptime})
	return nil
}
