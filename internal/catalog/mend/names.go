package mend

import (
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// mendNames leaves each name on a snapshot that exists, and that knows that it may be named (I11).
func (m *mender) mendNames() {
	first := m.shards[0]
	clearTable(first, schema.TableIntent) // A snapshot's shard may have forgotten one. Cancelling is always safe.
	clearTable(first, schema.TablePrevious)
	intent := first.NewSerial()
	m.withdrawCopies(intent)
	for k := range keysUnder(&first.View, schema.Table(schema.TableName)) {
		name, _ := names.Get(&first.View, k.TextAt(1))
		heir, found := m.heirOf(name.Snapshot)
		if !found {
			names.Remove(first, name)
			m.report("name %q is removed: its snapshot %v is gone", name.Name, name.Snapshot)
			continue
		}
		if heir != name.Snapshot {
			names.Repoint(first, name, heir)
		}
		first.Fail(names.Prepare(m.shards[heir.Shard], heir, intent))
	}
}

// withdrawCopies drops the copies of all names, which may be from another time, and has them made again.
// The version is above any that they have had.
func (m *mender) withdrawCopies(version uint64) {
	first := m.shards[0]
	for _, keeper := range names.Keepers {
		if tx, exists := m.shard(keeper); exists {
			clearTable(tx, schema.TableNameCopy)
			tx.PutRow(schema.Table(schema.TableNameCopy), &schema.Pointer{To: version})
		}
	}
	for k := range keysUnder(&first.View, schema.Table(schema.TableName)) {
		names.NoteWithdrawn(first, names.Copies{Version: version, Names: []schema.Name{{Name: k.TextAt(1)}}})
		names.Queue(first, k.TextAt(1))
	}
}

// heirOf returns a snapshot if it exists, or else the copy that has replaced it.
func (m *mender) heirOf(id ids.Snapshot) (_ ids.Snapshot, found bool) {
	const mostCopies = 64 // only damaged rows can form a circle
	for range mostCopies {
		tx, exists := m.shard(id.Shard)
		if !exists || id.Serial == 0 {
			break
		}
		row, gone := tx.Snapshot(id)
		if gone == nil {
			return id, true
		}
		id = row.ReplacedBy
	}
	return ids.Snapshot{}, false
}
