package agent_test

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/holes"
)

// dataIn returns the start and the end of each range of a file that is no hole.
func (w *world) dataIn(path string, flags int) (bounds []int64) {
	w.Helper()
	file, err := os.OpenFile(path, flags, 0)
	w.check(err)
	defer file.Close()
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return bounds
		}
		w.check(err)
		end, err = file.Seek(start, unix.SEEK_HOLE)
		w.check(err)
		bounds = append(bounds, start, end)
	}
}

func TestAVolumeShowsItsHolesUnlessTheyCouldMislead(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	disk := make([]byte, 8*mib)
	copy(disk[mib:], noise(2*mib))
	memory := slices.Clone(disk)
	parent := w.push(files{"disk": disk, "memory": memory})
	h.open("vm", parent)
	want := func(name string, bounds ...int64) {
		t.Helper()
		if got := w.dataIn(h.Path("vm", name), holes.AsZeros); !slices.Equal(got, bounds) {
			t.Errorf("%s has data at %v, and not at %v", name, got, bounds)
		}
	}
	want("memory", mib, 3*mib)
	want("memory.diff", 0, 8*mib)

	path := h.Path("vm", "disk")
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	w.check(err)
	defer file.Close()
	w.check(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, mib, mib))
	clear(disk[mib : 2*mib])
	copy(disk[3*mib:], noise(page))
	_, err = file.WriteAt(disk[3*mib:][:page], 3*mib)
	w.check(err)
	want("disk", 2*mib, 3*mib+page)
	info, err := os.Stat(path)
	w.check(err)
	if used := info.Sys().(*syscall.Stat_t).Blocks * 512; used != mib+page {
		t.Errorf("the disk seems to use %d bytes", used)
	}
	w.wantSnapshot(w.run("push", "--parent", parent, "disk="+path), files{"disk": disk, "memory": memory})
	w.wantRefusal(api.InvalidArgument, "push", "--parent", parent, "--diff", "disk="+path)

	w.mapShared(path)[6*mib] = 1
	want("disk", 0, 8*mib)
}

func TestADiskWithNoMemoryBesideItIsFetchedAroundItsReads(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"disk": noise(16 * mib)}))
	h.KillServer()
	disk, err := os.Open(h.Path("vm", "disk"))
	w.check(err)
	defer disk.Close()
	for _, offset := range []int64{3 * mib, 11 * mib} {
		_, err = disk.ReadAt(make([]byte, page), offset)
		w.check(err)
	}
	w.eventually("the disk is in the cache", func() bool { return h.cachedBytes() >= 16*mib })
}

func TestAWarmedSnapshotOpensWithoutTheStore(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost(noFill)
	content := files{"memory": noise(12 * mib), "disk": noise(9 * mib), "state": noise(100)}
	snapshot := h.learn(w.push(content), 5*mib)
	next := w.startHost(noFill)
	warm := func(brief bool) int64 {
		reply, err := next.WarmSnapshot(w.ctx, &api.WarmSnapshotRequest{Snapshot: snapshot, WorkingSetOnly: brief})
		w.check(err)
		return reply.FetchedBytes
	}
	if fetched := warm(true); fetched > 2*mib {
		t.Errorf("the working set took %d bytes", fetched)
	}
	if fetched := warm(false); fetched < 18*mib {
		t.Errorf("the files took %d bytes", fetched)
	}
	w.refusing.Store(true)
	next.open("vm", snapshot)
	for name, bytes := range content {
		w.wantFile(next.Path("vm", name), bytes)
	}
	next.close("vm")
	w.eventually("the host holds nothing", func() bool { return w.holds(next.Status().Holder) == 0 })
}
