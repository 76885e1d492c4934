package overlay

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/witness"
)

// lateBase is a Base that mostly answers too late for a write, and always answers a reader that waits.
type lateBase struct {
	Base
	asked *atomic.Int64
}

func (b lateBase) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if _, isHurried := ctx.Deadline(); isHurried && b.asked.Add(1)%4 != 0 {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Base.ReadAt(ctx, name, p, offset)
}

// Each change is cut short at a random step half the time, and the overlay is then opened again, with its sums. At the
// end, each frozen generation must still have its own bytes, although most are parked.
func TestFragmentsAndCoversEqualAnArray(t *testing.T) {
	t.Parallel()
	var fragments, covers int
	for seed := range uint64(40) {
		w := newWitnessed(t, seed, witness.DefaultBase())
		w.Close()
		w.base = lateBase{smallOnes{}, new(atomic.Int64)}
		w.options.FetchPatience, w.options.CoverEvery = time.Nanosecond, 3
		must(t, w.open())
		w.want = bytes.Repeat([]byte{1}, smallSize)
		frozen := map[uint64][]byte{}
		for range 150 {
			w.changeSome(frozen)
			w.expect()
			view, err := w.newest()
			must(t, err)
			for _, g := range view.generations {
				for _, d := range g.all() {
					if fragments += len(d.header.Fragments); g.covered != nil && len(d.header.Fragments) > 0 {
						covers++
					}
				}
			}
			view.Release()
		}
		for number, want := range frozen {
			view, err := w.View(number)
			must(t, err)
			got := make([]byte, len(want))
			_, err = view.ReadAt(t.Context(), "disk", got, 0)
			view.Release()
			if err != nil || !bytes.Equal(got, want) {
				t.Fatalf("with the seed %d, generation %d is wrong (%v)", seed, number, err)
			}
		}
	}
	if fragments == 0 || covers == 0 {
		t.Errorf("%d fragments were seen, and %d covers with some", fragments, covers)
	}
}

var errDied = errors.New("the process has died")

// changeSome makes mostly small writes, which a crash may leave half done.
func (w *witnessed) changeSome(frozen map[uint64][]byte) {
	t := w.t
	steps := 1 + w.random.IntN(12)
	w.onStep = func() error {
		if steps--; steps <= 0 {
			return errDied
		}
		return nil
	}
	unit := []int{1, 512, 512, blockSize}[w.random.IntN(4)]
	from := w.random.IntN(smallSize/unit) * unit
	to := min(smallSize, from+(1+w.random.IntN(9))*unit)
	next := slices.Concat(w.want, make([]byte, smallSize))[:max(to, len(w.want))]
	var err error
	switch roll := w.random.IntN(100); {
	case roll < 60:
		copy(next[from:to], bytes.Repeat([]byte{byte(2 + w.random.IntN(254))}, to-from))
		err = w.WriteAt(t.Context(), "disk", next[from:to], int64(from))
	case roll < 65:
		next = next[:len(w.want)]
		clear(next[min(from, len(next)):min(to, len(next))])
		err = w.PunchHole(t.Context(), "disk", int64(from), int64(to-from))
	case roll < 67:
		next = next[:max(to, smallSize/2)]
		err = w.Truncate("disk", int64(len(next)))
	default:
		next, steps = w.want, 10*steps
		var number uint64
		number, err = w.Freeze()
		must(t, err)
		frozen[number], w.options.Captured = w.want, append(w.options.Captured, number)
		if _, isFull := errors.AsType[missingBlock](w.Cover(t.Context(), number)); !isFull && steps <= 0 {
			err = errDied
		}
	}
	w.onStep = func() error { return nil }
	if err == nil {
		w.want = next
		return
	}
	if !errors.Is(err, errDied) {
		t.Fatal(err)
	}
	w.Close()
	must(t, w.open())
	got, err := readAll(t, w.Overlay)
	must(t, err)
	old := slices.Concat(w.want, make([]byte, smallSize))
	for i, b := range got {
		if b != old[i] && (i >= len(next) || b != next[i]) {
			t.Fatalf("byte %d is neither old nor new", i)
		}
	}
	w.want = got
}

func TestAFileWithNoRoomForAnotherFragmentWaitsForItsBlock(t *testing.T) {
	dir := t.TempDir()
	must(t, Init(dir, noFault))
	options := Options{Fault: noFault, FetchPatience: time.Nanosecond}
	o, err := Open(dir, lateBase{ones{}, new(atomic.Int64)}, options)
	must(t, err)
	want := bytes.Repeat([]byte{1}, 2*mostFragments*blockSize)
	for range 4 * mostFragments {
		at := rand.IntN(len(want))
		want[at] = 2
		must(t, o.WriteAt(t.Context(), "disk", []byte{2}, int64(at)))
	}
	o.Close()
	o, err = Open(dir, ones{}, options)
	must(t, err)
	defer o.Close()
	view, err := o.View(Newest)
	must(t, err)
	defer view.Release()
	got := make([]byte, len(want))
	_, err = view.ReadAt(t.Context(), "disk", got, 0)
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("the file is wrong (%v)", err)
	}
	if count := len(view.generations[0].all()["disk"].header.Fragments); count < mostFragments*9/10 {
		t.Errorf("the file has only %d fragments", count)
	}
}

func TestFlushedFragmentsOutlastACrashAtEveryStep(t *testing.T) {
	crashAtEveryStep(t, lateBase{smallOnes{}, new(atomic.Int64)})
}
