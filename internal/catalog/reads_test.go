package catalog_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/catalogtest"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

// FuzzReads plants one arbitrary row, and runs the reads that walk tables.
func FuzzReads(f *testing.F) {
	f.Add([]byte(schema.LayerKey(1)), schema.Encode(&schema.Layer{ID: ids.Layer{Serial: 1}, State: schema.Sealed, ParentRow: 1}))
	for _, table := range "mlsHrhnktwxpdefgbWNSTcKMUOI" {
		f.Add([]byte{byte(table), 0, 0, 0, 0, 0, 0, 0, 1}, []byte{2})
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		rows := memory.New()
		epoch, _ := rows.Begin(t.Context())
		var batch engine.Batch
		batch.Add(engine.Put, key, value)
		if err := rows.Commit(engine.Guard{Epoch: epoch}, &batch)(); err != nil {
			t.Fatal(err)
		}
		view := func() catalog.Committed { return catalog.NewCommitted(0, rows) }
		view().Chain(ids.Layer{Serial: 1})
		view().Unsealed(ids.Layer{Serial: 1})
		view().Mark(0, 10)
		inspect.Trace(view().View, 1, inspect.Garbage{})
		view().Layers(0, 10)
		inspect.CheckPage(view().View, nil, 10)
		view().OldForwards(ids.Token{}, 10)
		names.List(view().View, ids.Snapshot{}, "", "", 10)
		names.List(view().View, ids.Snapshot{Serial: 1}, "", "", 10)
		names.FindSnapshots(view().View, names.Query{Limit: 10})
		names.FindSnapshots(view().View, names.Query{Labels: []schema.Label{{Name: "a", Value: "b"}}, Limit: 10})
		view().AllWatched()
		recovery.MissingLayers(view().View, ids.Layer{}, 10)
		inspect.ReadReferences(view().View, ids.Layer{Serial: 1}, 10)
		inspect.FindHolds(view().View, []uint64{1})
		inspect.Weigh(view().View, []uint32{0}, 10)
		inspect.Deletions(view().View, 1, inspect.Bookmark{}, 10)
		view().Holds(0, 0, 10)
		view().Proposals(schema.From(0), 10)
		view().DyingLinks(catalogtest.Recount(view(), catalog.NewCovered(10)), schema.From(0), 10)
		if doomed := view().Doomed(catalogtest.Recount(view(), catalog.NewCovered(10)), schema.From(0), 10).Doomed; len(doomed) > 0 {
			t.Fatalf("one row alone doomed %v", doomed[0].Layer())
		}
	})
}
