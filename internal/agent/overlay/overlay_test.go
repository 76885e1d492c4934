package overlay

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// ones is a base with one huge file, all of whose bytes are 1.
type ones struct{}

const hugeSize = 1 << 40

func (ones) Sizes() map[string]int64 { return map[string]int64{"disk": hugeSize} }
func (ones) Retain()                 {}
func (ones) Release()                {}

func (ones) ReadAt(_ context.Context, _ string, p []byte, _ int64) error {
	copy(p, bytes.Repeat([]byte{1}, len(p)))
	return nil
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The tests of package volume use small files. This one works on a window of a huge
// one, in the middle of which one page of the block map ends and the next begins.
func TestAWindowAcrossTwoPagesOfTheMapEqualsAnArray(t *testing.T) {
	const (
		window = 40 * blockSize
		start  = 1000*blocksPerPage*blockSize - window/2
	)
	ctx := t.Context()
	dir := t.TempDir()
	must(t, Init(dir, noFault))
	open := func() *Overlay {
		o, err := Open(dir, ones{}, Options{Fault: func(string) error { return nil }})
		must(t, err)
		return o
	}
	o := open()
	defer func() { o.Close() }()
	want := bytes.Repeat([]byte{1}, window)
	random := rand.New(rand.NewPCG(1, 1))
	for step := range 2000 {
		unit := []int{1, blockSize}[random.IntN(2)]
		from := random.IntN(window/unit) * unit
		part := want[from:min(window, from+(1+random.IntN(10*blockSize/unit))*unit)]
		offset := start + int64(from)
		switch roll := random.IntN(100); {
		case roll < 55:
			copy(part, bytes.Repeat([]byte{byte(step)}, len(part)))
			must(t, o.WriteAt(ctx, "disk", part, offset))
		case roll < 75:
			clear(part)
			must(t, o.PunchHole(ctx, "disk", offset, int64(len(part))))
		case roll < 80 && step > 1000:
			clear(want[from:])
			must(t, o.Truncate("disk", offset))
			must(t, o.Truncate("disk", hugeSize))
		case roll < 92:
			_, err := o.Freeze()
			must(t, err)
		case roll < 96:
			generation, err := o.Freeze()
			must(t, err)
			must(t, o.Fold(ctx, 1, generation))
		default:
			o.Close()
			o = open()
		}
		view, err := o.View(Newest)
		must(t, err)
		got := make([]byte, window)
		_, err = view.ReadAt(ctx, "disk", got, start)
		view.Release()
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("after step %d the window is wrong (%v)", step, err)
		}
	}
}

// writeGenerations makes a directory with one generation for each text, all written at the same place.
func writeGenerations(t *testing.T, texts ...string) (dir string, options Options) {
	dir = t.TempDir()
	options = Options{Fault: func(string) error { return nil }}
	must(t, Init(dir, options.Fault))
	for _, text := range texts {
		o, err := Open(dir, ones{}, options)
		must(t, err)
		must(t, o.WriteAt(t.Context(), "disk", []byte(text), 0))
		o.Close()
	}
	return dir, options
}

func TestAFoldedGenerationThatComesBackHidesNothing(t *testing.T) {
	dir, options := writeGenerations(t, "v1", "v2", "v3")
	saved := filepath.Join(t.TempDir(), "saved")
	must(t, os.Mkdir(saved, 0o700))
	o, err := Open(dir, ones{}, options) // It would take a generation that has links already for a fork's, and not fold that.
	must(t, err)
	for _, name := range []string{"0.map", "0.data"} { // links, since the data file is huge and sparse
		must(t, os.Link(filepath.Join(generationDir(dir, 2), name), filepath.Join(saved, name)))
	}
	must(t, o.Fold(t.Context(), 1, 3))
	o.Close()
	must(t, os.Rename(saved, generationDir(dir, 2)))

	for _, want := range []string{"v3", "v4"} {
		o, err = Open(dir, ones{}, options)
		must(t, err)
		view, err := o.View(Newest)
		must(t, err)
		got := make([]byte, len(want))
		_, err = view.ReadAt(t.Context(), "disk", got, 0)
		must(t, err)
		view.Release()
		if string(got) != want {
			t.Errorf("read %q, want %q", got, want)
		}
		must(t, o.WriteAt(t.Context(), "disk", []byte("v4"), 0))
		o.Close()
	}
}

func TestAnEmptiedMapIsAClearError(t *testing.T) {
	dir, options := writeGenerations(t, "v1", "v2")
	must(t, os.Truncate(filepath.Join(generationDir(dir, 2), "0"+mapSuffix), 0))
	if _, err := Open(dir, ones{}, options); !errors.Is(err, ErrDamaged) {
		t.Errorf("opening it: %v", err)
	}
}

// oversized is a base with a larger file than can be written to.
type oversized struct{ ones }

func (oversized) Sizes() map[string]int64 { return map[string]int64{"disk": MaxFileSize + hugeSize} }

func TestAHoleIsPunchedWhereItWasAskedForOrRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, Init(dir, noFault))
	o, err := Open(dir, oversized{}, Options{Fault: noFault})
	must(t, err)
	defer o.Close()
	if err := o.PunchHole(t.Context(), "disk", MaxFileSize+1<<30, blockSize); !errors.Is(err, syscall.EFBIG) {
		t.Errorf("a hole beyond the limit: %v", err)
	}
	must(t, o.PunchHole(t.Context(), "disk", MaxFileSize+hugeSize, math.MaxInt64))
	view, err := o.View(Newest)
	must(t, err)
	defer view.Release()
	for piece := range view.Pieces("disk", 0, MaxFileSize+hugeSize) {
		if piece.Kind != Inherited {
			t.Errorf("bytes %d to %d have changed", piece.From, piece.To)
		}
	}
}

func noFault(string) error { return nil }
