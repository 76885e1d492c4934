package rows

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/engine"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openRows(t *testing.T, dir string) *Rows { return openRowsWith(t, testOptions(dir)) }

func openRowsWith(t *testing.T, opts Options) *Rows {
	r, err := Open(opts)
	must(t, err)
	t.Cleanup(func() { must(t, r.Close()) })
	return r
}

// commit applies the entries from one index to another, each with one large row.
func commit(t *testing.T, r *Rows, from, to uint64) {
	t.Helper()
	for index := from; index <= to; index++ {
		var batch engine.Batch
		batch.Add(engine.Put, fmt.Append(nil, "k", index), []byte(strings.Repeat("v", pageBytes/2)))
		_, err := r.Apply(engine.Position{Term: 1, Index: index}, engine.AppendCommit(nil, engine.Guard{Seq: index - 1}, &batch))
		must(t, err)
	}
	must(t, r.Flush())
}

func wantRows(t *testing.T, r *Rows, want uint64) {
	t.Helper()
	var count uint64
	must(t, r.Scan(nil, []byte("z"), func(_, _ []byte) bool { count++; return true }))
	if count != want || r.Applied() != want {
		t.Fatalf("there are %d rows at index %d, want %d", count, r.Applied(), want)
	}
}

// pages returns the pages of an export, and then the error end.
func pages(t *testing.T, r *Rows, end error) func() ([]byte, error) {
	var all [][]byte
	must(t, r.Export(func(page []byte) error { all = append(all, page); return nil }))
	return func() (page []byte, err error) {
		if len(all) == 0 {
			return nil, end
		}
		page = all[0]
		all = all[1:]
		return page, nil
	}
}

func TestInstall(t *testing.T) {
	source := openRows(t, t.TempDir())
	target := openRows(t, t.TempDir())
	commit(t, source, 1, 7)
	commit(t, target, 1, 2)
	if target.Install(pages(t, source, errors.New("cut off"))) == nil {
		t.Fatal("an unfinished rebuild was installed")
	}
	wantRows(t, target, 2)
	must(t, target.Install(pages(t, source, io.EOF)))
	wantRows(t, target, 7)
	// Raft may bring entries that the new rows already have.
	commit(t, target, 5, 9)
	wantRows(t, target, 9)
	must(t, target.Install(pages(t, source, io.EOF)))
	wantRows(t, target, 9)
}

func TestACrashDuringInstallLeavesTheOldRowsOrTheNew(t *testing.T) {
	source := openRows(t, t.TempDir())
	commit(t, source, 1, 7)
	for steps, want := range []uint64{2, 7, 7} {
		r := openRows(t, t.TempDir())
		commit(t, r, 1, 2)
		_, err := r.fill(pages(t, source, io.EOF))
		must(t, errors.Join(err, r.Close()))
		if steps > 0 {
			must(t, r.rename(partialDir, wholeDir))
		}
		if steps > 1 {
			must(t, os.RemoveAll(r.path(currentDir)))
		}
		wantRows(t, openRows(t, r.opts.Dir), want)
	}
}
