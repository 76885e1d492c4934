package overlay

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/agent/witness"
)

const bytesPerPage = blocksPerPage * blockSize

func wantNoSpace(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("%s: got the error %v", what, err)
	}
}

func TestScatteredChangesMeetABudget(t *testing.T) {
	const pages = 16
	w := newWitnessed(t, 0, witness.DefaultBase())
	w.options.MapBytes = pages * pageSize
	reopen := func() {
		w.Close()
		must(t, w.open())
	}
	reopen()
	must(t, w.Create("sparse"))
	must(t, w.Truncate("sparse", 100*bytesPerPage))
	// Discarding a whole disk is cheap, and a write to it changes only its own page.
	must(t, w.PunchHole(t.Context(), "sparse", 0, 100*bytesPerPage))
	write := func(to Writer, page int64) error {
		return to.WriteAt(t.Context(), "sparse", []byte{1}, page*bytesPerPage)
	}
	var err error
	var refused int64
	for ; err == nil && refused <= pages; refused++ {
		err = write(w.Writer, refused)
	}
	wantNoSpace(t, "scattered writes", err)
	must(t, w.WriteAt(t.Context(), "sparse", []byte{1}, blockSize)) // this needs no new page

	reopen()
	wantNoSpace(t, "a write after a restart", write(w.Writer, 50))
	frozen, err := w.Freeze()
	must(t, err)
	must(t, write(w.WriterOf(frozen), 60))
	view, err := w.View(Newest)
	must(t, err)
	if got, want := view.WrittenBytes(), (refused+1)*blockSize; got != want {
		t.Errorf("%d bytes are written, and not %d", got, want)
	}
	base := view.base
	view.Release()

	must(t, w.Rebase(base, frozen))
	if left := w.dir.budget; left.mapBytes.used.Load() != 0 || left.deltas.used.Load() != 0 {
		t.Errorf("after a checkpoint, %d bytes and %d files are still counted", left.mapBytes.used.Load(), left.deltas.used.Load())
	}
}

// A refused change says to take a checkpoint. That must make room, even if somebody is reading the volume's status just then.
func TestACheckpointMakesRoomBesideABriefReader(t *testing.T) {
	w := newWitnessed(t, 0, witness.DefaultBase())
	w.options.MapBytes = 16 * pageSize
	w.Close()
	must(t, w.open())
	must(t, w.Create("sparse"))
	must(t, w.Truncate("sparse", 100*bytesPerPage))
	var err error
	for page := int64(0); err == nil; page++ {
		err = w.WriteAt(t.Context(), "sparse", []byte{1}, page*bytesPerPage)
	}
	wantNoSpace(t, "scattered writes", err)
	frozen, err := w.Freeze()
	must(t, err)
	view, err := w.View(Newest)
	must(t, err)
	base := view.base
	time.AfterFunc(100*time.Millisecond, view.Release)
	must(t, w.Rebase(base, frozen))
	if used := w.dir.budget.mapBytes.used.Load(); used != 0 {
		t.Errorf("after the checkpoint, %d bytes are still counted", used)
	}
}

// The test is not parallel, because it lowers the limit of the whole process.
func TestOneOverlayLeavesDescriptorsForOthers(t *testing.T) {
	var before syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &before))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: before.Max}))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &before)
	greedy := newWitnessed(t, 0, witness.DefaultBase())
	var err error
	for i := 0; err == nil; i++ {
		err = greedy.Create(fmt.Sprint(i))
	}
	wantNoSpace(t, "many files", err)
	must(t, greedy.Remove("disk"))
	must(t, newWitnessed(t, 0, witness.DefaultBase()).Create("file"))
}

func TestManyFilesDoNotFillTheTmpfs(t *testing.T) {
	const room = 4 << 20
	base := mountTmpfs(t, room)
	w := newWitnessed(t, 0, base)
	for file := range 40 {
		name := fmt.Sprint(file)
		must(t, w.Create(name))
		for i := range int64(20) {
			must(t, w.WriteAt(t.Context(), name, []byte{1}, i*pageSize/pairSize*blockSize))
		}
	}
	must(t, os.WriteFile(filepath.Join(base, "other"), make([]byte, room*3/4), 0o600))
}

func TestTheReserveIsBoundedAndEnds(t *testing.T) {
	const pages = 16
	w := newWitnessed(t, 0, witness.DefaultBase())
	w.options.MapBytes = pages * costOfPage(&page{1})
	w.Close()
	must(t, w.open())
	must(t, w.Create("sparse"))
	var touched int64
	touch := func() error {
		err := w.WriteAt(t.Context(), "sparse", []byte{1}, touched*bytesPerPage)
		if err == nil {
			touched++
		}
		return err
	}
	for range pages {
		must(t, touch())
	}
	done := w.UseReserve()
	must(t, touch())
	done()
	wantNoSpace(t, "a write after the reserve has ended", touch())
	done = w.UseReserve("other")
	for touched < pages+pages/4 {
		must(t, touch())
	}
	wantNoSpace(t, "a write beyond the half of the reserve that any file may use", touch())
	done()
	done = w.UseReserve("sparse")
	defer done()
	for touched < pages+pages/2 {
		must(t, touch())
	}
	wantNoSpace(t, "a write beyond the reserve", touch())
}

// Other overlays lower an overlay's bound, but leave it its reserve. All that an overlay has goes back when it is closed.
func TestOverlaysShareAPool(t *testing.T) {
	const pages = 64
	pool := &Pool{}
	var touched []int64
	var overlays []*Overlay
	for i := range 5 {
		w := newWitnessed(t, 0, witness.DefaultBase())
		w.options.MapBytes = pages * costOfPage(&page{1})
		w.options.Pool = pool
		w.Close()
		must(t, w.open())
		must(t, w.Create("sparse"))
		touched = append(touched, 0)
		for w.WriteAt(t.Context(), "sparse", []byte{1}, touched[i]*bytesPerPage) == nil {
			touched[i]++
		}
		overlays = append(overlays, w.Overlay)
	}
	if !slices.Equal(touched, []int64{64, 32, 16, 8, 4}) {
		t.Errorf("the overlays have %v pages", touched)
	}
	for page := int64(pages); page < pages+pages/2; page++ {
		must(t, overlays[0].WriteAt(WithReserve(t.Context()), "sparse", []byte{1}, page*bytesPerPage))
	}
	for _, o := range overlays {
		o.Close()
	}
	if pool.mapBytes.Load() != 0 || pool.deltas.Load() != 0 {
		t.Errorf("%d bytes and %d files are still counted", pool.mapBytes.Load(), pool.deltas.Load())
	}
}
