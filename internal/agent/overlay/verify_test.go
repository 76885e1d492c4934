package overlay

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

// A witnessed is an Overlay with a witness, and the bytes that its file must have.
type witnessed struct {
	*Overlay
	t       *testing.T
	random  *rand.Rand
	path    string
	base    Base
	options Options
	onStep  func() error
	want    []byte
}

func newWitnessed(t *testing.T, seed uint64, base string) *witnessed {
	w := &witnessed{t: t, base: small{}, random: rand.New(rand.NewPCG(seed, 0)), onStep: func() error { return nil }}
	var err error
	w.path, err = os.MkdirTemp(witness.DefaultBase(), "tidemark-test-") // a disk would only be slower
	if err != nil {
		testreport.CannotRun(t, "this test needs a tmpfs: ", err)
	}
	t.Cleanup(func() { os.RemoveAll(w.path) })
	notes, err := witness.Open(base, filepath.Join(w.path, "link"), "boot", nil)
	if err != nil {
		testreport.CannotRun(t, "this test needs a tmpfs: ", err)
	}
	t.Cleanup(notes.Close)
	t.Cleanup(notes.Remove)
	notes.Add("volume")
	w.options = Options{Witness: notes.Sub("volume"), Fault: func(string) error { return w.onStep() }}
	must(t, Init(w.path, w.options.Fault))
	must(t, w.open())
	t.Cleanup(func() { w.Close() })
	return w
}

func (w *witnessed) open() error {
	o, err := Open(w.path, w.base, w.options)
	if err == nil {
		w.Overlay = o
	}
	return err
}

// change makes one random change. It returns the file as it should be afterwards.
func (w *witnessed) change() ([]byte, error) {
	unit := []int{1, blockSize}[w.random.IntN(2)]
	from := w.random.IntN(12*blockSize/unit) * unit
	to := from + (1+w.random.IntN(3*blockSize/unit))*unit
	next := slices.Clone(w.want)
	switch roll := w.random.IntN(10); {
	case roll < 5:
		next = append(next, make([]byte, max(0, to-len(next)))...)
		copy(next[from:], bytes.Repeat([]byte{byte(1 + w.random.IntN(255))}, to-from))
		return next, w.WriteAt(w.t.Context(), "disk", next[from:to], int64(from))
	case roll < 6:
		clear(next[min(from, len(next)):min(to, len(next))])
		return next, w.PunchHole(w.t.Context(), "disk", int64(from), int64(to-from))
	case roll < 8:
		return append(next, make([]byte, to)...)[:to], w.Truncate("disk", int64(to))
	case roll < 9:
		_, err := w.Freeze()
		return next, err
	}
	return next, freezeAndFold(w.t, w.Overlay)
}

func (w *witnessed) mustChange() {
	next, err := w.change()
	must(w.t, err)
	w.want = next
}

func (w *witnessed) expect() {
	w.t.Helper()
	if got, err := readAll(w.t, w.Overlay); err != nil || !bytes.Equal(got, w.want) {
		w.t.Fatalf("the file is wrong (%v)", err)
	}
}

// A tree is a copy of the files under a directory, by their paths.
type tree map[string][]byte

func readTree(t *testing.T, dir string) tree {
	files := tree{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// replace makes a directory have exactly the tree's files.
func (files tree) replace(t *testing.T, dir string) {
	must(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	for path, content := range files {
		must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

// damage deletes a file, cuts it, changes a bit of it, or puts back an earlier one or all earlier ones.
func (files tree) damage(random *rand.Rand, earlier tree) {
	paths := slices.Sorted(maps.Keys(files))
	path := paths[random.IntN(len(paths))]
	at := random.IntN(len(files[path]) + 1)
	switch random.IntN(6) {
	case 0:
		delete(files, path)
	case 1:
		files[path] = files[path][:at]
	case 2:
		files[path] = files[path][:min(at, []int{1, headerSize, headerSize + 1}[random.IntN(3)])]
	case 3:
		files[path] = append(files[path], 0)
		files[path][at] ^= 1
	case 4:
		files[path] = earlier[path]
	default:
		maps.Copy(files, earlier)
	}
}

// Whatever is done to its directory, an overlay gives the right bytes or ErrDamaged. Later changes to
// parts of its blocks, and folds, do not make the damage pass for data.
func TestNoDamageGivesWrongBytes(t *testing.T) {
	t.Parallel()
	noticed := 0
	for seed := range uint64(300) {
		w := newWitnessed(t, seed, witness.DefaultBase())
		var past []tree
		for range 15 {
			w.mustChange()
			past = append(past, readTree(t, w.path))
		}
		w.Close()
		damaged := readTree(t, w.path)
		damaged.damage(w.random, past[w.random.IntN(len(past))])
		damaged.replace(t, w.path)
		err := w.open()
		for i := 0; err == nil && i < int(seed%8); i++ {
			w.want, err = w.change()
		}
		var got []byte
		if err == nil {
			got, err = readAll(t, w.Overlay)
		}
		if errors.Is(err, ErrDamaged) {
			noticed++
		} else if err != nil || !bytes.Equal(got, w.want) {
			t.Fatalf("with seed %d, the file is wrong (%v)", seed, err)
		}
		w.Close()
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

func TestAChangeInsideADamagedBlockDoesNotVouchForIt(t *testing.T) {
	for name, change := range map[string]func(*witnessed) error{
		"Write":    func(w *witnessed) error { return w.WriteAt(t.Context(), "disk", []byte{1}, 100) },
		"Hole":     func(w *witnessed) error { return w.PunchHole(t.Context(), "disk", 100, 1) },
		"Truncate": func(w *witnessed) error { return w.Truncate("disk", 100) },
	} {
		w := newWitnessed(t, 0, witness.DefaultBase())
		must(t, w.WriteAt(t.Context(), "disk", bytes.Repeat([]byte{1}, blockSize), 0))
		must(t, os.WriteFile(filepath.Join(generationDir(w.path, 1), "0"+dataSuffix), make([]byte, blockSize), 0o600))
		if err := change(w); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s said: %v", name, err)
		}
	}
}

// The process dies just before each change to the disk, and just after it, when the witness has not
// heard of its outcome yet.
func TestAKillIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newWitnessed(t, seed, witness.DefaultBase())
		notesDir := w.options.Witness.Path()
		var disks, notes []tree
		w.onStep = func() error {
			disks = append(disks, readTree(t, w.path))
			notes = append(notes, readTree(t, notesDir))
			return nil
		}
		for range 25 {
			w.mustChange()
		}
		w.Close()
		w.onStep = func() error { return nil }
		for step := range len(disks) - 1 {
			for _, disk := range disks[step : step+2] {
				disk.replace(t, w.path)
				notes[step].replace(t, notesDir)
				must(t, w.open())
				_, err := readAll(t, w.Overlay)
				must(t, errors.Join(err, freezeAndFold(t, w.Overlay)))
				w.Close()
			}
		}
	}
}

// A failed change leaves each byte old or new, and the checksums accept that from then on.
func TestAFailedChangeIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	w := newWitnessed(t, 0, witness.DefaultBase())
	errFull := errors.New("the disk is full")
	w.onStep = func() error {
		if w.random.IntN(5) == 0 {
			return errFull
		}
		return nil
	}
	for step := range 3000 {
		next, err := w.change()
		if errors.Is(err, errFull) {
			next, err = readAll(t, w.Overlay)
		}
		must(t, err)
		w.want = next
		if step%10 == 0 {
			w.Close()
			must(t, w.open())
		}
		w.expect()
	}
}

func TestAReadThatMeetsAChangeIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	w := newWitnessed(t, 0, witness.DefaultBase())
	var stop atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop.Store(true)
	for range 2 {
		readers.Go(func() {
			for !stop.Load() {
				if _, err := readAll(t, w.Overlay); errors.Is(err, ErrDamaged) {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 2000 {
		w.mustChange()
	}
	w.expect()
}

// When the tmpfs is full, the overlay says that it has given up checksums, and nothing fails.
func TestAFullTmpfsFailsNoChange(t *testing.T) {
	t.Parallel()
	const room = 1 << 20
	base := mountTmpfs(t, room)
	w := newWitnessed(t, 0, base)
	ballast := filepath.Join(base, "ballast")
	reported := false
	for range 1000 {
		switch w.random.IntN(20) {
		case 0:
			_ = os.WriteFile(ballast, make([]byte, room), 0o600)
		case 1:
			_ = os.Remove(ballast)
		case 2:
			w.Close()
			must(t, w.open())
		}
		w.mustChange()
		w.expect()
		view, err := w.View(Newest)
		must(t, err)
		reported = reported || view.Unchecked() != nil
		view.Release()
	}
	if !reported {
		t.Error("no checksums were given up")
	}
}

func TestScatteredWritesDoNotFillTheTmpfs(t *testing.T) {
	const room = 4 << 20
	base := mountTmpfs(t, room)
	w := newWitnessed(t, 0, base)
	for i := range int64(room / pageSize / 2) {
		must(t, w.WriteAt(t.Context(), "disk", []byte{1}, i*pageSize/pairSize*blockSize))
	}
	must(t, os.WriteFile(filepath.Join(base, "other"), make([]byte, room*3/4), 0o600))
}
