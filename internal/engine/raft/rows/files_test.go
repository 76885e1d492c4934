package rows

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine"
)

func replaceDir(t *testing.T, to, from string) {
	t.Helper()
	must(t, errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))))
}

func wantUnreadable(t *testing.T, dir, how string) {
	t.Helper()
	if _, err := Open(testOptions(dir)); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("opening rows %s gave %v", how, err)
	}
}

func TestEveryDamageToACheckpointIsFound(t *testing.T) {
	t.Parallel()
	r := openRows(t, t.TempDir())
	newHistory(t, 1).commit(r, 3)
	must(t, errors.Join(r.Flush(), r.Close()))
	path := r.path(currentDir, checkpointFile)
	whole, err := os.ReadFile(path)
	must(t, err)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 0x40
		must(t, os.WriteFile(path, flipped, 0o600))
		wantUnreadable(t, r.opts.Dir, "with a flipped bit")
		must(t, os.WriteFile(path, whole[:at], 0o600))
		wantUnreadable(t, r.opts.Dir, "that are cut short")
	}
}

func TestColdRowsFromAnotherTimeAreFound(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	r := openRows(t, t.TempDir())
	var copies []string
	for range 4 {
		for range 2 {
			h.commit(r, 20)
			must(t, r.Checkpoint(Plan{Pace: fullSpeed, FreeMemory: true}))
		}
		must(t, r.Close())
		copies = append(copies, t.TempDir())
		replaceDir(t, copies[len(copies)-1], r.opts.Dir)
		r = openRows(t, r.opts.Dir)
	}
	coldOf := func(dir string) string { return filepath.Join(dir, currentDir, coldDir) }
	replaceDir(t, coldOf(copies[2]), coldOf(copies[0]))
	wantUnreadable(t, copies[2], "whose cold rows are too old")
	replaceDir(t, coldOf(copies[2]), coldOf(copies[3]))
	wantUnreadable(t, copies[2], "whose cold rows are too new")
	must(t, os.RemoveAll(coldOf(copies[2])))
	wantUnreadable(t, copies[2], "whose cold rows are gone")
}

// fillingDisk has room for a number of requests.
type fillingDisk struct {
	unlimited
	requests int
}

func (d *fillingDisk) Disk(uint64) error {
	if d.requests--; d.requests < 0 {
		return syscall.ENOSPC
	}
	return nil
}

func TestAFullDiskLeavesTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	r := openRows(t, t.TempDir())
	commit(t, r, 1, 7)
	_, err := r.Apply(engine.Position{Term: 1, Index: 8}, nil)
	must(t, err)
	r.opts.Room = &fillingDisk{requests: 2}
	if err := r.Flush(); !errors.Is(err, syscall.ENOSPC) || r.Durable() != 7 {
		t.Fatalf("the checkpoint gave %v, and the rows are durable at %d", err, r.Durable())
	}
	if _, err := os.Stat(r.path(currentDir, nextFile)); err == nil {
		t.Error("the unfinished checkpoint still takes room")
	}
	must(t, r.Close())
	wantRows(t, openRows(t, r.opts.Dir), 7)
}

// writeOldRows stores the rows after an entry as formats up to 10 did.
func (h *history) writeOldRows(dir string, index uint64) {
	db, err := pebble.Open(filepath.Join(dir, currentDir), newRows(testOptions(dir)).pebbleOptions())
	must(h.T, err)
	for key, value := range h.states[index] {
		must(h.T, db.Set([]byte(key), []byte(value), pebble.NoSync))
	}
	if index > 0 {
		state := appendState(nil, engine.Position{Index: index}, engine.Guard{Seq: index})
		must(h.T, db.Set(stateKey, state[:stateWithoutTerm], pebble.NoSync))
	}
	must(h.T, errors.Join(db.Flush(), db.Close()))
}

func TestOldRowsMigrateWhereverACrashStopsThat(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	h.commit(openRows(t, t.TempDir()), 120)
	old, migrated := t.TempDir(), t.TempDir()
	h.writeOldRows(old, 100)
	replaceDir(t, migrated, old)
	must(t, openRows(t, migrated).Close())
	addNew := func(dir, name string) { replaceDir(t, filepath.Join(dir, name), filepath.Join(migrated, currentDir)) }
	for name, crash := range map[string]func(dir string){
		"before it": func(string) {},
		"on a full disk": func(dir string) {
			opts := testOptions(dir)
			opts.Room = new(fillingDisk)
			if _, err := Open(opts); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("a full disk gave %v", err)
			}
		},
		"while it copies": func(dir string) {
			addNew(dir, partialDir)
			must(t, os.Truncate(filepath.Join(dir, partialDir, checkpointFile), 100))
		},
		"when the copy is whole": func(dir string) { addNew(dir, wholeDir) },
		"while it deletes": func(dir string) {
			addNew(dir, wholeDir)
			files, _ := filepath.Glob(filepath.Join(dir, currentDir, "*.sst"))
			must(t, os.Remove(files[0]))
		},
		"and then an earlier version found no rows": func(dir string) {
			addNew(dir, currentDir)
			h.writeOldRows(dir, 0)
		},
	} {
		dir := t.TempDir()
		replaceDir(t, dir, old)
		crash(dir)
		r := openRows(t, dir)
		if r.Applied() != 100 {
			t.Fatalf("%s: the rows are at %d", name, r.Applied())
		}
		h.check(h.reopen(r))
	}
	if files, _ := os.ReadDir(filepath.Join(migrated, currentDir)); len(files) != 2 {
		t.Errorf("the migration has left %v", files)
	}

	h.writeOldRows(migrated, 110) // as an earlier version does if it can replay the whole log
	r := openRows(t, migrated)
	if r.Applied() != 110 {
		t.Fatalf("after a second upgrade, the rows are at %d", r.Applied())
	}
	h.check(r)
}
