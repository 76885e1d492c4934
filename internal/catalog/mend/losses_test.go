package mend_test

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/mend"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestASalvageReportsATrashedSnapshotThatIsNotWhole(t *testing.T) {
	w := newWorld(t)
	trashed := schema.Snapshot{ID: ids.Snapshot{Serial: 2}, Head: ids.Layer{Serial: 1}, Namespace: "acme"}
	rows := w.rows(0, func(tx *catalog.Tx) {
		tx.PutLayer(schema.Layer{ID: trashed.Head, State: schema.Sealed, Depth: 1, Spec: schema.Spec{Kind: "disk", Size: 1}})
		tx.PutInTrash(trashed, window)
	})
	absent := w.space.NewTable()
	absent.Put(schema.LayerKey(trashed.Head.Serial), schema.Encode(&schema.Finding{}))
	if _, report := w.mend(mend.Shard{Rows: rows, Absent: absent}); !strings.Contains(report, trashed.ID.String()+" in the trash is not whole") {
		t.Errorf("the report is %q", report)
	}
}
