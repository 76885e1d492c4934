package cli

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/api"
)

type countingWriter struct{ writes, lines int }

func (w *countingWriter) Write(text []byte) (int, error) {
	w.writes++
	w.lines += bytes.Count(text, []byte("\n"))
	return len(text), nil
}

func TestALongTableIsPrintedAsItGrowsInFewWrites(t *testing.T) {
	var out countingWriter
	var p printer
	p.open(&out)
	for i := range 10 * alignedRows {
		p.row("snapshot", i)
		if waiting := i + 1 - out.lines; waiting >= alignedRows {
			t.Fatalf("%d rows are in memory", waiting)
		}
	}
	if out.writes != 10 {
		t.Errorf("it took %d writes", out.writes)
	}
	p.row("a line of its own is shown at once")
	if out.lines != 10*alignedRows+1 {
		t.Errorf("%d lines are printed", out.lines)
	}
}

func TestPruneKeepsOneBatchInMemory(t *testing.T) {
	const snapshots = 2*api.MaxPruned + 7
	var doomed doomedList
	defer doomed.close()
	for i := range snapshots {
		s := &api.Snapshot{Id: strconv.Itoa(i)}
		doomed.note(s)
		if err := doomed.keep(s); err != nil || len(doomed.batch) > api.MaxPruned {
			t.Fatalf("%d are in memory: %v", len(doomed.batch), err)
		}
	}
	next := 0
	err := doomed.eachBatch(func(batch []*api.Snapshot) error {
		for _, s := range batch {
			if s.Id != strconv.Itoa(next) {
				t.Fatalf("got %s in place of %d", s.Id, next)
			}
			next++
		}
		return nil
	})
	if err != nil || next != snapshots {
		t.Errorf("%d came back: %v", next, err)
	}
	if first := doomed.newest[0].Id; len(doomed.newest) != 20 || first != strconv.Itoa(snapshots-20) {
		t.Errorf("%d are shown, from %s", len(doomed.newest), first)
	}
}
