package recovery_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

func TestAnOutageKeepsNoBlockBelowTheFloor(t *testing.T) {
	upgrade(t, "takeover repairing", func(tx *catalog.Tx, _ recovery.Reading) {
		recovery.BeginSalvage(tx, schema.FirstSerial(9))
		recovery.MarkSalvaged(tx)
		for floor, want := range map[uint64]bool{0: false, schema.FirstSerial(10): false, schema.FirstSerial(9): true} {
			tx.State.Serials = schema.Serials{Next: schema.FirstSerial(9), Floor: floor}
			recovery.KeepSerials(tx)
			if got := tx.MayIssue() == nil; got != want {
				t.Errorf("in block 9, with the floor in block %d, the shard may issue IDs: %v", schema.BlockOf(floor), got)
			}
		}
	})
}
