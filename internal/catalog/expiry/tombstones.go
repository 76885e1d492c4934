package expiry

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// dueTombstones reads up to limit lists of tombstones that have been due for some milliseconds.
func dueTombstones(v *schema.View, state *schema.State, limit int, overdue int64) (keys []schema.Key, due []schema.Tombstones) {
	through := max(uint64(max(state.Horizon-overdue, 0)), state.ForgottenTo)
	from := schema.Table(schema.TableTombstone).Serial(state.ForgottenTo)
	to := schema.Table(schema.TableTombstone).Serial(through)
	v.Scan(from, to, limit, func(k schema.Key, data []byte) {
		var t schema.Tombstones
		v.DecodeRow(k, data, &t)
		keys = append(keys, slices.Clone(k))
		due = append(due, t)
	})
	return keys, due
}

// ForgetTombstones drops about limit tombstones that have been due for some
// milliseconds, and reports whether there may be more.
func ForgetTombstones(tx *catalog.Tx, limit int, overdue int64) (more bool) {
	keys, due := dueTombstones(&tx.View, tx.State, limit, overdue)
	for i, t := range due {
		tx.DeleteRow(keys[i])
		tx.State.ForgottenTo = keys[i].SerialAt(1)
		for _, serial := range t.Snapshots {
			// The snapshot may have come back from the trash since.
			tombstone, gone := tx.Snapshot(ids.Snapshot{Shard: tx.Shard, Serial: serial})
			deletedAgain := t.Undoable != nil && t.Undoable.Undeletions != tombstone.Undeletions
			if gone != nil && !deletedAgain {
				tx.ForgetSnapshot(serial)
			}
		}
		for _, serial := range t.Layers {
			// The row may have been condemned again since, for an orphan object.
			if l, found := tx.LayerOrLink(serial); found && l.State == schema.Deleted {
				tx.ForgetLayer(serial)
			}
		}
		limit -= len(t.Layers) + len(t.Snapshots)
		if limit <= 0 {
			return true
		}
	}
	return false
}
