package recovery_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

// Such a layer may be that of an acknowledged snapshot, so only an operator may give it up (I13).
func TestALayerFromAfterTheBackupIsNoOrphan(t *testing.T) {
	old := schema.State{Version: schema.FormatVersion, Serials: schema.Serials{Floor: schema.FirstSerial(1), Next: schema.FirstSerial(1) + 10}}
	var batch engine.Batch
	if err := recovery.ImportState(&batch, schema.Encode(&old), 1, 1, nil); err != nil {
		t.Fatal(err)
	}
	rows := memory.New()
	if err := rows.Commit(engine.Guard{}, &batch)(); err != nil {
		t.Fatal(err)
	}
	view := schema.NewView(0, rows)
	state := view.State()
	state.Serials.Next = schema.FirstSerial(3) // the new cluster has claimed a block
	if view.AccountsFor(&state, schema.FirstSerial(2)) {
		t.Error("the layer counts as garbage")
	}
}
