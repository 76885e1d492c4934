package tables

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

func init() { partBytes = 4 << 10 }

// sortedBatches returns the rows of a model as a checkpoint has them.
func sortedBatches(g *generator, m *model) (batches []*engine.Batch) {
	batch := new(engine.Batch)
	m.Scan(func(key, value string) bool {
		batch.Add(engine.Put, []byte(key), []byte(value))
		if g.IntN(3000) == 0 {
			batches = append(batches, batch)
			batch = new(engine.Batch)
		}
		return true
	})
	return append(batches, batch)
}

func TestLoadsMatchASortedMap(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runLoads(t, seed) })
	}
}

// runLoads loads a checkpoint and then a log, which goes on until no row is left.
func runLoads(t *testing.T, seed uint64) {
	g := newGenerator(seed)
	source := new(model)
	for source.Len() < 8000 {
		applyToModel(source, g.batch(source, 1000, 0))
	}
	tables := New()
	defer tables.Close()
	m := new(model)
	var loader Loader
	load := func(batch *engine.Batch) {
		t.Helper()
		if err := loader.Apply(tables, batch); err != nil {
			t.Fatal(err)
		}
		applyToModel(m, batch)
		compareAll(t, tables, m)
		g.compareSome(t, tables, m)
		checkPages(t, tables.rows.pool, &tables.rows)
		if tables.Rows() != int64(m.Len()) {
			t.Fatalf("%d rows are counted as %d", m.Len(), tables.Rows())
		}
	}
	batches := sortedBatches(g, source)
	if seed > 0 { // Sorted rows need not extend their tables.
		slices.Reverse(batches[seed-1:])
	}
	for _, batch := range batches {
		load(batch)
	}
	for deletes := 20; m.Len() > 0; deletes = min(deletes+20, 100) {
		load(g.batch(m, 5000, deletes))
	}
	if tables.Bytes() != 0 {
		t.Fatalf("empty tables have %d bytes", tables.Bytes())
	}
}

func TestALoadKeepsViewsAndRefusesCorruptBatches(t *testing.T) {
	tables := filled(t, []byte("old"))
	view := tables.View()
	defer view.Close()
	if err := new(Loader).Apply(tables, sameValues([]byte("new"))); err != nil {
		t.Fatal(err)
	}
	cutShort := sameValues([]byte("bad")).Bytes()
	if err := new(Loader).Apply(tables, engine.BatchOf(cutShort[:len(cutShort)-1])); !errors.Is(err, engine.ErrCorruptBatch) {
		t.Errorf("a batch without its last byte gave %v", err)
	}
	for want, rows := range map[string]engine.Reader{"old": view, "new": tables} {
		if got, _, err := rows.Get(serialKey(1)); err != nil || !bytes.HasPrefix(got, []byte(want)) {
			t.Errorf("a row is %.9q, %v, want %q", got, err, want)
		}
	}
}
