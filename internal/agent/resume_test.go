package agent_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/layer"
)

const noFill = "--fill-rate=0"

// resumeVM does what any VMM does to resume: it reads the state, and maps the memory.
func (h host) resumeVM(name, snapshot string) *mapping {
	h.w.Helper()
	h.open(name, snapshot)
	_, err := os.ReadFile(h.Path(name, "state"))
	h.w.check(err)
	return h.w.mapMemory(h.Path(name, "memory"))
}

// touch reads one page at each offset.
func (m *mapping) touch(offsets ...int) {
	m.w.Helper()
	for _, offset := range offsets {
		_, err := m.read(offset, page)
		m.w.check(err)
	}
}

// isCached reports whether the page at each offset is in the kernel's page cache.
func (m *mapping) isCached(offsets ...int) bool {
	m.w.Helper()
	resident := make([]byte, (len(m.pages)+page-1)/page)
	m.w.check(mincore(m.pages, resident))
	return !slices.ContainsFunc(offsets, func(offset int) bool { return resident[offset/page]&1 == 0 })
}

// learn lets a VM touch some pages, and returns its checkpoint.
func (h host) learn(snapshot string, offsets ...int) string {
	h.w.Helper()
	vm := h.resumeVM("learner", snapshot)
	defer h.close("learner")
	defer vm.unmap()
	vm.touch(offsets...)
	return h.volume("checkpoint", "learner", "--as-is")
}

func TestAWorkingSetIsInheritedAndPushesThePresentBytes(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(32 * mib)
	clear(memory[20*mib : 21*mib])
	first := w.startHost(noFill)
	hot := []int{3 * mib, 9*mib + 5*page, 20 * mib, 32*mib - page}
	learnt := first.learn(w.push(files{"memory": memory, "state": noise(100)}), hot...)

	// A generation with no VM changes some of the hot pages, and passes the working set on.
	first.open("editor", learnt)
	w.writeAt(first.Path("editor", "memory.diff"), memory, noise(page), hot[1])
	w.writeAt(first.Path("editor", "memory.diff"), memory, noise(page), hot[2])
	w.writeAt(first.Path("editor", "memory.diff"), memory, make([]byte, page), hot[3])
	// The next one touches enough other pages to make the set stale, and the earlier ones stay in the new set.
	var later []int
	for offset := 14 * mib; offset < 15*mib; offset += page {
		later = append(later, offset)
	}
	last := first.learn(first.volume("checkpoint", "editor", "--as-is"), later...)

	vm := w.startHost(noFill).resumeVM("vm", last)
	w.eventually("the working set is in the page cache, with no fault", func() bool { return vm.isCached(slices.Concat(hot, later)...) })
	if vm.isCached(27 * mib) {
		t.Error("a page that no VM has touched was pushed")
	}
	vm.want("the memory", memory)
}

func TestAnOpenWithNoVMFetchesOnlyWhatWakesOneAndPushesNothing(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(24 * mib)
	var hot []int
	for offset := 0; offset < 16*mib; offset += page {
		hot = append(hot, offset)
	}
	snapshot := w.startHost(noFill).learn(w.push(files{"memory": memory, "state": noise(100)}), hot...)
	h := w.startHost()
	h.open("vm", snapshot)
	vm := w.mapMemory(h.Path("vm", "memory"))
	w.eventually("the first stage is fetched", func() bool { return h.cachedBytes() >= 6*mib })
	time.Sleep(moment)
	if h.cachedBytes() > 8*mib || vm.isCached(0) {
		t.Errorf("the cache has %d bytes, or a page was pushed", h.cachedBytes())
	}
	_, err := os.ReadFile(h.Path("vm", "state"))
	w.check(err)
	w.eventually("the working set is in the page cache", func() bool { return vm.isCached(hot...) })
	vm.want("the memory", memory)
}

func TestATemplateHasItsWorkingSetInItsOwnLayer(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost(noFill)
	memory := noise(8 * mib)
	hot := []int{mib, 5 * mib}
	open := func(snapshot string) *layer.Chain {
		hold, err := w.sdk.Host(h.Status().Holder).Pin(w.ctx, snapshot)
		w.check(err)
		chain, err := layer.Open(w.ctx, hold)
		w.check(err)
		return chain
	}
	h.open("maker", h.learn(w.push(files{"memory": memory, "state": noise(100)}), hot...))
	template := h.volume("checkpoint", "maker", "--as-is", "--template")
	chain := open(template)
	for _, offset := range hot {
		for piece := range chain.Image("memory").Pieces(int64(offset), page) {
			if piece.Chunk.Layer() != 2 || piece.Chunk.End() > chain.HotBytes(2) {
				t.Errorf("the page at byte %d is not in the template's hot chunks", offset)
			}
		}
	}
	w.startHost(noFill).resumeVM("vm", template).want("the memory", memory)

	withoutVM := open(h.volume("checkpoint", "maker", "--no-vm", "--template"))
	if withoutVM.LayersWithout("memory") != withoutVM.Depth() {
		t.Error("a snapshot with no VM has pages of its working set")
	}
}

// awaitRegistration waits until a VMM's memory has a userfaultfd, and so gets no neighbours of its faults.
func (w *world) awaitRegistration(pid int) {
	w.Helper()
	w.eventually("the VM's memory is registered", func() bool {
		areas, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", pid))
		w.check(err)
		return bytes.Contains(areas, []byte(" uw"))
	})
}

func TestAWorkingSetThatStillServesIsNotStoredAgain(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost(noFill)
	learnt := h.learn(w.push(files{"memory": noise(8 * mib), "state": noise(100)}), mib, 5*mib)
	second := w.startHost(noFill)
	vm := second.resumeVM("vm", learnt)
	// A fault that overtook the working set would have its neighbours pushed. The kernel
	// may map those as well, and the VM would then have pages that the set lacks.
	w.eventually("the working set is in the page cache", func() bool { return vm.isCached(mib, 5*mib) })
	vm.touch(5 * mib) // a new list would have another order, and so other bytes
	again := second.volume("checkpoint", "vm", "--as-is")
	hold, err := w.sdk.Host(h.Status().Holder).Pin(w.ctx, again)
	w.check(err)
	chain, err := layer.Open(w.ctx, hold)
	w.check(err)
	list := chain.Image(layer.HiddenPrefix + "workingset")
	if list == nil {
		t.Fatal("the snapshot has no working set")
	}
	for piece := range list.Pieces(0, list.Size) {
		if piece.Layer != 1 {
			t.Errorf("the working set comes from layer %d", piece.Layer)
		}
	}
}

func TestOneForkDoesNotTeachAnother(t *testing.T) {
	w := newWorld(t, 1)
	template := w.push(files{"memory": noise(16 * mib), "state": noise(100)})
	h := w.startHost(noFill)
	h.open("idle", template)
	h.resumeVM("busy", template).touch(7 * mib)
	vm := w.startHost(noFill).resumeVM("vm", h.volume("checkpoint", "idle", "--as-is"))
	time.Sleep(moment)
	if vm.isCached(7 * mib) {
		t.Error("the checkpoint of one fork tells what another has touched")
	}
}

func TestAFaultAfterEvictionBringsBackItsChunk(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(4 * mib)
	vm := w.startHost(noFill).resumeVM("vm", w.push(files{"memory": memory, "state": noise(100)}))
	const start, end = mib, mib + layer.ChunkSize
	for range 2 {
		vm.touch(start + 3*page)
		w.eventually("the rest of the chunk is in the page cache", func() bool { return vm.isCached(start, end-page) })
		w.eventually("the chunk is evicted", func() bool {
			w.check(vm.evict())
			return !vm.isCached(start) && !vm.isCached(start+3*page) && !vm.isCached(end-page)
		})
		time.Sleep(moment) // the push is over
	}
	vm.want("the memory", memory)
}

// cachedBytes returns how much the host's cache has on disk.
func (h host) cachedBytes() (total int64) {
	_ = filepath.Walk(filepath.Join(h.State, "cache"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

func TestTheFillFetchesTheMemoryOnceForAllForksUnlessItIsOff(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(24 * mib)
	snapshot := w.push(files{"memory": memory, "state": noise(100)})
	off := w.startHost(noFill)
	off.resumeVM("vm", snapshot)
	unused := w.startHost()
	unused.open("vm", snapshot)
	h := w.startHost()
	for i := range 10 {
		h.resumeVM(strconv.Itoa(i), snapshot)
	}
	w.eventually("the cache is filled", func() bool { return h.cachedBytes() >= int64(len(memory)) })
	time.Sleep(moment)
	if off.cachedBytes() > mib {
		t.Errorf("with the fill off, %d bytes were fetched", off.cachedBytes())
	}
	if unused.cachedBytes() > mib {
		t.Errorf("for a volume that no process has used, %d bytes were fetched", unused.cachedBytes())
	}
	if w.downloaded.Load() < int64(len(memory)) || w.downloaded.Load() > int64(len(memory))*3/2 {
		t.Errorf("ten forks fetched %d bytes", w.downloaded.Load())
	}
	w.refusing.Store(true)
	forkMemory, _ := h.beginReads("9")
	forkMemory.want(memory)
}

// Pushes race with faults, evictions, outages of the store and the server's death here.
func TestPushesUnderFaultsNeverChangeAByte(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(16 * mib)
	var hot []int
	for offset := 0; offset < len(memory); offset += 96 << 10 {
		hot = append(hot, offset)
	}
	h := w.startHost()
	snapshot := h.learn(w.push(files{"memory": memory, "state": noise(100)}), hot...)
	for round := range 4 {
		h.open("editor", snapshot)
		for range 100 {
			w.writeAt(h.Path("editor", "memory.diff"), memory, noise(page), rand.IntN(len(memory)/page)*page)
		}
		snapshot = h.volume("checkpoint", "editor", "--as-is")
		h.close("editor")

		cold := w.startHost()
		vm := cold.resumeVM("vm", snapshot)
		w.refusing.Store(round%2 == 1)
		guest := w.begin("the guest's reads", func() ([]byte, error) { return vm.read(0, len(memory)) })
		time.Sleep(rand.N(20 * time.Millisecond))
		w.check(vm.evict())
		cold.KillServer()
		w.refusing.Store(false)
		guest.want(memory)
		w.check(vm.evict())
		vm.want("the memory after an eviction", memory)
	}
}

// A busy host pushes ahead of the run, and an idle one pushes the region.
func TestFaultsThatGoUpwardsHaveWhatFollowsPushed(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(8 * mib)
	vm := w.startHost(noFill).resumeVM("vm", w.push(files{"memory": memory, "state": noise(100)}))
	const start, touched = 2 * mib, 20
	w.eventually("the next chunk is in the page cache", func() bool {
		w.check(vm.evict())
		for i := range touched {
			vm.touch(start + i*layer.ChunkSize)
		}
		time.Sleep(moment)
		return vm.isCached(start + touched*layer.ChunkSize)
	})
	if vm.isCached(start-page) || vm.isCached(6*mib) {
		t.Error("a page far from the run was pushed")
	}
	vm.want("the memory", memory)
}

func TestManyFaultsInARegionHaveAllOfItPushed(t *testing.T) {
	w := newWorld(t, 1)
	memory := noise(8 * mib)
	clear(memory[3*mib+512<<10 : 3*mib+640<<10])
	vm := w.startHost(noFill).resumeVM("vm", w.push(files{"memory": memory, "state": noise(100)}))
	const start, end = 2 * mib, 4 * mib
	w.eventually("the whole region is in the page cache", func() bool {
		if vm.isCached(start, end-page) {
			return true
		}
		w.check(vm.evict())
		for i := 21; i >= 2; i-- { // upwards, a busy host would take them for one run
			vm.touch(start + i*layer.ChunkSize)
		}
		time.Sleep(moment)
		return vm.isCached(start, end-page)
	})
	if vm.isCached(start-page) || vm.isCached(end) {
		t.Error("a page of another region was pushed")
	}
	vm.want("the memory", memory)
}

func TestADiskIsFilledOnlyWhereItIsRead(t *testing.T) {
	w := newWorld(t, 1)
	const area = 32 * mib
	snapshot := w.push(files{"memory": noise(page), "disk": noise(area + 16*mib)})
	read := func(h host) {
		h.open("vm", snapshot)
		disk, err := os.Open(h.Path("vm", "disk"))
		w.check(err)
		defer disk.Close()
		for _, offset := range []int64{3 * mib, 21 * mib, area + 7*mib} {
			_, err = disk.ReadAt(make([]byte, page), offset)
			w.check(err)
		}
	}
	off := w.startHost(noFill)
	read(off)
	h := w.startHost()
	read(h)
	w.eventually("the first area is in the cache", func() bool { return h.cachedBytes() >= area })
	time.Sleep(moment)
	if h.cachedBytes() > area+8*mib || off.cachedBytes() > area/2 {
		t.Errorf("the cache has %d bytes, and %d with the fill off", h.cachedBytes(), off.cachedBytes())
	}
}

func TestEveryThreadOfTheServerHasItsNiceValue(t *testing.T) {
	h := newWorld(t, 1).startHost("--nice=7")
	threads, err := procfs.AllThreads(int(h.Status().ServerPid))
	h.w.check(err)
	for _, thread := range threads {
		stat, err := thread.Stat()
		if err == nil && stat.Nice != 7 {
			t.Errorf("thread %d has the nice value %d", thread.PID, stat.Nice)
		}
	}
}
