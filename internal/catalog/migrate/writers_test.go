package migrate

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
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
