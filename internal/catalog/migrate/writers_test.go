package migrate

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestTheTablesThatFollowedWritersAreDropped(t *testing.T) {
	tables := []byte("aBPCL")
	rows := memory.New()
	inNewEpoch(t, rows, func(tx *catalog.Tx) {
		tx.State.Version = 10
		for _, table := range tables {
			tx.PutKey(schema.Table(table).Serial(1))
		}
	})
	for progress := More; progress == More; {
		inNewEpoch(t, rows, func(tx *catalog.Tx) { progress = steps.advance(tx, 1) })
	}
	inNewEpoch(t, rows, func(tx *catalog.Tx) {
		for _, table := range tables {
			if tx.Count(schema.Table(table), 1) > 0 {
				t.Errorf("the table %c is left", table)
			}
		}
	})
}

// The dropped tables said when a caller that named no writer had ended, so the migration must put a time in their place.
func TestAScriptsCheckpointCountsAsReleasedAtTheMigration(t *testing.T) {
	rows := memory.New()
	inNewEpoch(t, rows, func(tx *catalog.Tx) {
		tx.State.Version = 10
		s := schema.Snapshot{ID: ids.Snapshot{Serial: 2}, Head: ids.Layer{Serial: 1}, Created: 5, Origin: schema.Origin{Began: 3, Writer: 7, Uploaded: 4}}
		tx.PutSnapshotKeepingStamp(s)
	})
	for progress := More; progress == More; {
		inNewEpoch(t, rows, func(tx *catalog.Tx) { progress = steps.advance(tx, 1) })
	}
	inNewEpoch(t, rows, func(tx *catalog.Tx) {
		if s, err := tx.Snapshot(ids.Snapshot{Shard: tx.Shard, Serial: 2}); err != nil || s.Released < s.Created {
			t.Errorf("the snapshot counts as released at %d: %v", s.Released, err)
		}
	})
}
