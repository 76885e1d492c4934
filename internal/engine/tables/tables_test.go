package tables

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"unsafe"

	"github.com/tidemark/tidemark/internal/engine"
)

func serialKey(serial uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'l'}, serial) }

// filled returns tables whose rows all have one value, and reach into mapped memory.
func filled(t *testing.T, value []byte) *Tables {
	tables := New()
	t.Cleanup(tables.Close)
	mustApply(t, tables, nil, sameValues(value))
	return tables
}

const sameRows = 2 * heapPages * pageSize / 500

func sameValues(value []byte) *engine.Batch {
	batch := new(engine.Batch)
	for serial := range uint64(sameRows) {
		batch.Add(engine.Put, serialKey(serial), bytes.Repeat(value, 500))
	}
	return batch
}

func TestAPageHasItsSize(t *testing.T) {
	if size := unsafe.Sizeof(page{}); size != pageSize {
		t.Fatalf("a page has %d bytes", size)
	}
}

func TestSmallTablesMapNoMemory(t *testing.T) {
	tables := New()
	batch := new(engine.Batch)
	for table := range byte(20) {
		batch.Add(engine.Put, []byte{'a' + table}, []byte("value"))
	}
	mustApply(t, tables, nil, batch)
	if len(tables.rows.pool.allRegions()) > 0 || tables.Bytes() > 100<<10 {
		t.Fatalf("twenty rows take %d bytes and %d regions", tables.Bytes(), len(tables.rows.pool.allRegions()))
	}
}

func TestNothingReachesClosedTables(t *testing.T) {
	tables := filled(t, []byte("v"))
	want := bytes.Repeat([]byte("v"), 500)
	last := serialKey(sameRows - 1)
	kept, _, _ := tables.Get(last)
	view := tables.View()
	errs := map[string]error{}
	errs["a scan in progress"] = tables.Scan(serialKey(sameRows-100), last, func(_, value []byte) bool {
		tables.Close()
		return bytes.Equal(value, want)
	})
	if !bytes.Equal(kept, want) {
		t.Errorf("a value that was read before has become %q", kept)
	}
	_, _, errs["Get"] = tables.Get(last)
	_, errs["Count"] = tables.Count(last, 1)
	_, errs["Follow"] = tables.Follow(last, nil)
	errs["Apply"] = tables.Apply(new(engine.Batch))
	errs["an earlier view"] = view.Each(nil)
	_, _, errs["its Get"] = view.Get(last)
	errs["a later view"] = tables.View().Each(nil)
	_, _, errs["a clone"] = tables.Clone().Get(last)
	for name, err := range errs {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("%s returns %v", name, err)
		}
	}
	_ = view.Close()
	if tables.Bytes()+tables.Spare() != 0 {
		t.Errorf("closed tables have %d bytes, and %d spare", tables.Bytes(), tables.Spare())
	}
}

func TestAClosedViewFails(t *testing.T) {
	view := filled(t, []byte("v")).View()
	err := view.Each(func(_, _ []byte) error { return view.Close() })
	if !errors.Is(err, ErrClosed) {
		t.Fatalf("got %v", err)
	}
}

func TestConcurrentReadersSeeWholeBatches(t *testing.T) {
	tables := filled(t, []byte{0})
	check := func(rows engine.Reader) error {
		seen := map[byte]int{}
		err := rows.Scan([]byte("l"), []byte("m"), func(_, value []byte) bool {
			seen[value[0]]++
			return true
		})
		for _, n := range seen {
			if err == nil && n != sameRows {
				t.Errorf("a scan saw these numbers of rows from each batch: %v", seen)
			}
		}
		return err
	}
	var readers sync.WaitGroup
	scanned := make(chan struct{}, 1)
	for range 3 {
		readers.Go(func() {
			for check(tables) == nil {
				view := tables.View()
				_ = check(view)
				_ = view.Close()
				select {
				case scanned <- struct{}{}:
				default:
				}
			}
		})
	}
	for n := range byte(20) {
		<-scanned
		mustApply(t, tables, nil, sameValues([]byte{n}))
	}
	tables.Close()
	readers.Wait()
}

func TestPagesStayWellFilled(t *testing.T) {
	const rows, valueSize, rowSize = 100_000, 150, 150 + 2 + placeSize
	tables := New()
	defer tables.Close()
	order := rand.New(rand.NewPCG(1, 0)).Perm(rows)
	check := func(after string, batch *engine.Batch, percent int64) {
		mustApply(t, tables, nil, batch)
		if fill := 100 * tables.Rows() * rowSize / tables.Bytes(); fill < percent {
			t.Errorf("after %s, the pages are %d%% full; want %d%%", after, fill, percent)
		}
	}
	var load, few, many, deletions engine.Batch
	for i, n := range order {
		load.Add(engine.Put, serialKey(2*uint64(i)), make([]byte, valueSize))
		insertions := &many
		if i < rows/10 {
			insertions = &few
		}
		insertions.Add(engine.Put, serialKey(2*uint64(n)+1), make([]byte, valueSize))
		if i < rows*9/10 {
			deletions.Add(engine.Delete, serialKey(2*uint64(n)), nil)
			deletions.Add(engine.Delete, serialKey(2*uint64(n)+1), nil)
		}
	}
	check("a load", &load, 95)
	check("a few insertions in each full page", &few, 75)
	check("many insertions", &many, 75)
	check("deleting most rows", &deletions, 70)
}

func TestQuickReadsAllocateNothing(t *testing.T) {
	overlay := NewOverlay(filled(t, []byte("v")))
	overlay.Put(serialKey(1), nil)
	key := serialKey(7)
	buffer := make([]byte, 0, 500)
	allocations := testing.AllocsPerRun(10, func() {
		_, _, _ = overlay.AppendValue(buffer, key)
		_, _ = overlay.Count(key, 1)
		_, _ = overlay.Follow(key, func([]byte) []byte { return nil })
	})
	if allocations > 0 {
		t.Fatalf("%v allocations", allocations)
	}
}
