package catalog

import (
	"bytes"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/memory"
	"github.com/tidemark/tidemark/internal/ids"
)

func blankRows() []row {
	return []row{
		&Layer{ID: ids.Layer{Shard: 1, Serial: 100}}, &Snapshot{ID: ids.Snapshot{Serial: 100}},
		&Hold{}, &Holder{}, &State{}, &record{}, &queued{}, &tombstones{}, &pointer{}, &Name{}, &ticket{}, &Watched{},
	}
}

// FuzzRows checks that no stored value can crash a reader, and that whatever
// decodes survives another round.
func FuzzRows(f *testing.F) {
	parent := ids.Layer{Shard: 2, Serial: 7}
	for _, r := range append(blankRows(),
		&Layer{ID: ids.Layer{Serial: 100}, State: Sealed, keeps: 99, Spec: Spec{Kind: "disk", Size: 4096}},
		&Layer{ID: ids.Layer{Serial: 100}, State: Sealed, Parent: parent, isLink: true, above: "copies", skip: 3},
		&Snapshot{Namespace: "default", Labels: []Label{{"a", "b"}}},
		&Snapshot{Namespace: "default", Created: 90_000, ticket: 7},
		&record{outcome: renamed, shard: 1, serial: 2},
		&record{outcome: held, serial: 1, holder: 2, layer: 3},
		&tombstones{layers: []uint64{1, 2}},
		&queued{serial: 1, why: reason{holderFenced, 2, 3}},
		&Layer{State: Deleted, end: &end{reason{cause: marked}, 90_000, 7}},
	) {
		f.Add(encode(r))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for i, r := range blankRows() {
			if !decode(data, r) {
				continue
			}
			again := blankRows()[i]
			if !decode(encode(r), again) || !bytes.Equal(encode(r), encode(again)) {
				t.Fatalf("%T changed from %+v to %+v", r, r, again)
			}
		}
	})
}

// FuzzReads plants one arbitrary row, and runs the reads that walk tables.
func FuzzReads(f *testing.F) {
	f.Add([]byte(layerKey(1)), encode(&Layer{ID: ids.Layer{Serial: 1}, State: Sealed, keeps: 1}))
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
		view := func() Committed { return NewCommitted(0, rows) }
		view().Chain(ids.Layer{Serial: 1})
		view().Unsealed(ids.Layer{Serial: 1})
		view().Mark(0, 10)
		view().Trace(1, Garbage{})
		view().Layers(0, 10)
		view().AuditPage(nil, 10)
		view().OldForwards(ids.Token{}, 10)
		view().Names(ids.Snapshot{}, "", "", 10)
		view().Names(ids.Snapshot{Serial: 1}, "", "", 10)
		view().Snapshots(Query{Limit: 10})
		view().Snapshots(Query{Labels: []Label{{"a", "b"}}, Limit: 10})
		view().AllWatched()
		view().MissingLayers(ids.Layer{}, 10)
		view().Keepers(ids.Layer{Serial: 1}, 10)
		view().FindHolds([]uint64{1})
		view().Weigh([]uint32{0}, 10)
		view().Deletions(1, Bookmark{}, 10)
		view().Holds(0, 0, 10)
		view().Proposals(From(0), 10)
		view().DyingLinks(Covered{10}, From(0), 10)
		if doomed := view().Doomed(Covered{10}, From(0), 10).Doomed; len(doomed) > 0 {
			t.Fatalf("one row alone doomed %v", doomed[0].Layer())
		}
	})
}
