package overlay

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/layer"
)

// randomCopy returns the arguments of a Copy, and the file as it should be afterwards.
func (w *witnessed) randomCopy() (extents []layer.Extent, source, next []byte) {
	const blocks = 2 * BatchBytes / blockSize
	for range 2 * blocks {
		fill := byte(w.random.IntN(2) * w.random.IntN(256))
		source = append(source, bytes.Repeat([]byte{fill}, blockSize)...)
	}
	next = slices.Clone(w.want)
	unit := []int{1, blockSize, blockSize, blockSize}[w.random.IntN(4)]
	longest := []int{8, blocks}[w.random.IntN(2)] * blockSize
	upTo := func(bytes int) int { return w.random.IntN(bytes/unit) * unit }
	for from := upTo(longest); from < blocks*blockSize; {
		to := from + unit + upTo(longest)
		e := layer.Extent{Offset: int64(from), Length: int64(to - from), Zero: w.random.IntN(4) == 0}
		if e.Zero {
			clear(next[min(from, len(next)):min(to, len(next))])
		} else {
			next = append(next, make([]byte, max(0, to-len(next)))...)
			copy(next[from:], source[from:to])
		}
		extents = append(extents, e)
		from = to + upTo(longest)
	}
	return extents, source, next
}

// A Copy that fails at any step leaves each byte as it was or as it was to be, also for the next process.
func TestRandomCopiesEqualAnArray(t *testing.T) {
	errPlanted := errors.New("planted")
	w := newWitnessed(t, 1, witness.DefaultBase())
	for step := range 100 {
		w.mustChange()
		extents, source, next := w.randomCopy()
		untilFailure := w.random.IntN(1 << w.random.IntN(12))
		w.onStep = func() error {
			if untilFailure--; untilFailure < 0 {
				return errPlanted
			}
			return nil
		}
		outcome := w.Copy(t.Context(), "disk", extents, bytes.NewReader(source))
		w.onStep = func() error { return nil }
		before := w.want
		w.want = next
		if outcome == nil {
			w.expect()
			continue
		}
		if !errors.Is(outcome, errPlanted) {
			t.Fatal(outcome)
		}
		w.Close()
		must(t, w.open())
		got, err := readAll(t, w.Overlay)
		must(t, err)
		if len(got) < len(before) || len(got) > len(next) {
			t.Fatalf("after step %d the file has %d bytes, and not %d to %d", step, len(got), len(before), len(next))
		}
		before = append(before, make([]byte, len(next)-len(before))...)
		for i := range got {
			if got[i] != before[i] && got[i] != next[i] {
				t.Fatalf("after step %d byte %d is neither old nor new", step, i)
			}
		}
		w.want = got
	}
}

func TestACopyCrossesPagesOfTheMap(t *testing.T) {
	dir := t.TempDir()
	must(t, Init(dir, noFault))
	o, err := Open(dir, ones{}, Options{Fault: noFault})
	must(t, err)
	defer o.Close()
	source := make([]byte, mapPageSpan+blockSize)
	copy(source[mapPageSpan-2:], "both")
	must(t, o.Copy(t.Context(), "disk", []layer.Extent{
		{Offset: mapPageSpan - blockSize, Length: 2 * blockSize},
		{Offset: 2*mapPageSpan - blockSize, Length: mapPageSpan + blockSize, Zero: true},
	}, bytes.NewReader(source)))
	view, err := o.View(Newest)
	must(t, err)
	defer view.Release()
	for i, want := range []string{"both", "\x00\x00\x00\x00", "\x00\x00\x01\x01"} {
		got := make([]byte, len(want))
		_, err := view.ReadAt(t.Context(), "disk", got, int64(i+1)*mapPageSpan-2)
		if err != nil || string(got) != want {
			t.Errorf("where page %d ends the file has %q, and not %q (%v)", i, got, want, err)
		}
	}
}

// Each round is 10 MiB of a VM's pages, in runs of 16 KiB.
func BenchmarkScatteredRuns(b *testing.B) {
	source := bytes.Repeat([]byte{1}, 640<<18)
	var extents []layer.Extent
	for at := int64(0); at < int64(len(source)); at += 1 << 18 {
		extents = append(extents, layer.Extent{Offset: at, Length: 16 << 10})
	}
	for name, write := range map[string]func(*Overlay) error{
		"Copy": func(o *Overlay) error { return o.Copy(b.Context(), "disk", extents, bytes.NewReader(source)) },
		"WriteAt": func(o *Overlay) (err error) {
			buffer := make([]byte, extents[0].Length)
			for _, e := range extents {
				copy(buffer, source[e.Offset:])
				err = errors.Join(err, o.WriteAt(b.Context(), "disk", buffer, e.Offset))
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			dir := b.TempDir()
			notes, err := witness.Open(witness.DefaultBase(), dir+"/link", "boot", []string{"volume"})
			must(b, errors.Join(err, Init(dir, noFault)))
			defer notes.Close()
			defer notes.Remove()
			o, err := Open(dir, ones{}, Options{Witness: notes.Sub("volume"), Fault: noFault})
			must(b, err)
			defer o.Close()
			for b.Loop() {
				must(b, write(o))
				generation, err := o.Freeze()
				must(b, errors.Join(err, o.Rebase(ones{}, generation)))
			}
		})
	}
}
