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
