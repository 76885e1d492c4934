package vmm

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/agent/vmm/tracktest"
	"github.com/tidemark/tidemark/layer"
)

var (
	captures = flag.Int("captures", 100, "how many captures each random life of a tracked VM has")
	seed     = flag.Uint64("seed", 1, "the seed of those lives' choices, though not of their timing")
)

// A bareVM is memory of this process, with a Tracker whose volume is a slice. It needs no cluster, so the test
// program can also run by itself in a VM that has swap space or another kernel.
type bareVM struct {
	t        *testing.T
	files    Files
	features Features
	kept     *Userfaultfd
	image    []byte
	tracker  *Tracker // nil after a failure

	running   sync.Mutex // whoever holds it keeps the guest from acting
	memory    []byte
	model     []byte // equals memory, and can be read without changing any page table
	anonymous pageSet

	saved  []byte
	listed pageSet
	// afterChange is called after each change to the volume, and can make that fail.
	afterChange func() error
	swapped     int64 // the sum over all pauses of the pages that were in swap space
}

func newBareVM(t *testing.T, pages int) *bareVM {
	tracktest.Need(t)
	dir := t.TempDir()
	b := &bareVM{t: t, features: ReportDiscards, image: noise(pages), afterChange: func() error { return nil }}
	must(t, os.WriteFile(filepath.Join(dir, "memory"), b.image, 0o600))
	b.files = filesIn(t, dir)
	b.memory = mapFile(t, filepath.Join(dir, "memory"), unix.MAP_PRIVATE)
	b.model, b.saved = slices.Clone(b.image), slices.Clone(b.image)
	b.anonymous, b.listed = newPageSet(b.files.MemorySize), newPageSet(b.files.MemorySize)
	t.Cleanup(b.forget)
	return b
}

func (b *bareVM) address() int64 { return int64(uintptr(unsafe.Pointer(&b.memory[0]))) }

func (b *bareVM) newTracker() (*Tracker, error) {
	userfaultfd := b.userfaultfd()
	half := b.files.MemorySize / 2
	return NewTracker(os.Getpid(), userfaultfd, []Region{{0, b.address(), half}, {half, b.address() + half, half}}, b.files)
}

// userfaultfd returns a new one for QEMU. A Firecracker keeps its own, and so keeps the protection of earlier Trackers.
func (b *bareVM) userfaultfd() Userfaultfd {
	if b.kept == nil {
		made, err := ownUserfaultfd(b.features)
		must(b.t, err)
		if b.features == ReportDiscards {
			return made
		}
		b.kept = &made
		b.t.Cleanup(made.Close)
	}
	copied, err := CopyUserfaultfd(os.Getpid(), b.kept.fd)
	must(b.t, err)
	return copied
}

// forget loses the record, as a restart of the agent does.
func (b *bareVM) forget() {
	if b.tracker != nil {
		b.tracker.Close()
		b.tracker = nil
	}
}

func pagesOf(data []byte, first, count int) []byte { return data[first*pageSize:][:count*pageSize] }

func (b *bareVM) write(first, count int) {
	for at := first * pageSize; at < (first+count)*pageSize; at += pageSize {
		b.model[at]++
		b.memory[at] = b.model[at]
	}
}

// receive has the kernel write some pages, as when a packet arrives.
func (b *bareVM) receive(first, count int) {
	for page := first; page < first+count; page++ {
		packet := pagesOf(b.memory, page, 1)[:16]
		_, err := unix.Getrandom(packet, 0)
		b.report(err)
		copy(pagesOf(b.model, page, 1), packet)
	}
}

func (b *bareVM) read(first, count int) {
	if !bytes.Equal(pagesOf(b.memory, first, count), pagesOf(b.model, first, count)) {
		b.t.Errorf("the VM reads wrong bytes in the %d pages from %d", count, first)
	}
}

// discard is QEMU's balloon, and that of a Firecracker which has booted.
func (b *bareVM) discard(first, count int) {
	b.report(unix.Madvise(pagesOf(b.memory, first, count), unix.MADV_DONTNEED))
	for page := first; page < first+count; page++ {
		copy(pagesOf(b.model, page, 1), pagesOf(b.image, page, 1))
		if b.anonymous.has(int64(page)) {
			clear(pagesOf(b.model, page, 1))
		}
	}
}

// replace is the balloon of a Firecracker that has loaded a snapshot.
func (b *bareVM) replace(first, count int) {
	const flags = unix.MAP_FIXED | unix.MAP_ANONYMOUS | unix.MAP_PRIVATE
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&b.memory[first*pageSize]), uintptr(count*pageSize), unix.PROT_READ|unix.PROT_WRITE, flags)
	b.report(err)
	clear(pagesOf(b.model, first, count))
	b.anonymous.add(int64(first)*pageSize, int64(count)*pageSize)
}

// evict sends pages to swap space, where the machine has some.
func (b *bareVM) evict(first, count int) {
	b.report(unix.Madvise(pagesOf(b.memory, first, count), unix.MADV_PAGEOUT))
}

// report is must for any goroutine.
func (b *bareVM) report(err error) {
	if err != nil {
		b.t.Error(err)
	}
}

func (b *bareVM) target() target {
	add := func(extents []layer.Extent, data io.ReaderAt) error {
		for _, e := range extents {
			part := b.saved[e.Offset:][:e.Length]
			if e.Zero {
				clear(part)
			} else if _, err := data.ReadAt(part, e.Offset); err != nil {
				return err
			}
		}
		return b.afterChange()
	}
	list := func(pages pageSet) error {
		b.listed = slices.Clone(pages)
		return b.afterChange()
	}
	return target{add: add, list: list, image: bytes.NewReader(b.image)}
}

// tryCapture requires, unless it fails, that the volume has every page as the VM had it during the pause.
func (b *bareVM) tryCapture() (copiedPages int64, err error) {
	b.t.Helper()
	if b.tracker == nil {
		b.tracker, err = b.newTracker()
		must(b.t, err)
		b.tracker.differing = b.listed
	}
	defer func() {
		if err != nil {
			b.forget()
		}
	}()
	rest, err := b.tracker.copyAhead(b.target(), room.NewDisk(os.TempDir(), nil), AheadOptions{WorkDir: os.TempDir(), Settle: func() error { return nil }})
	if err != nil {
		return 0, err
	}
	defer rest.Close()
	b.running.Lock()
	err = rest.Take()
	want := slices.Clone(b.model)
	b.countSwapped()
	b.running.Unlock()
	must(b.t, err)
	if err := rest.addTo(b.target()); err != nil {
		return 0, err
	}
	if !bytes.Equal(b.saved, want) {
		requireSameMemory(b.t, b.saved, want)
	}
	return rest.CopiedBytes / pageSize, nil
}

func (b *bareVM) countSwapped() {
	entries := make([]pagemapEntry, len(b.memory)/pageSize)
	_, err := b.tracker.pagemap.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&entries[0])), 8*len(entries)), b.address()/pageSize*8)
	b.report(err)
	for _, entry := range entries {
		if entry.isInSwapSpace() {
			b.swapped++
		}
	}
}

func (b *bareVM) wantCopied(want int64) {
	b.t.Helper()
	copied, err := b.tryCapture()
	must(b.t, err)
	if copied != want {
		b.t.Fatalf("the capture copied %d pages, and not %d", copied, want)
	}
}

var errPlanted = errors.New("planted")

func TestRandomLivesOfATrackedVM(t *testing.T) {
	for _, kind := range []string{"QEMU", "LoadedFirecracker", "BootedFirecracker"} {
		t.Run(kind, func(t *testing.T) { newBareVM(t, 1536).liveAtRandom(kind) })
	}
}

// guest returns a function that does one random thing to the memory.
func (b *bareVM) guest(kind string) func() {
	pages := len(b.memory) / pageSize
	acts := []func(first, count int){b.write, b.write, b.write, b.receive, b.read, b.evict}
	switch kind {
	case "QEMU":
		acts = append(acts, b.discard)
	case "LoadedFirecracker":
		b.features = OnlyProtect
		// Part of the memory goes on mapping the file.
		acts = append(acts, func(first, count int) { b.replace(first/2, (count+1)/2) })
	case "BootedFirecracker":
		b.features = OnlyProtect
		b.replace(0, pages)
		// The kernel may have no huge pages, or none to spare.
		_ = unix.Madvise(b.memory, unix.MADV_HUGEPAGE)
		acts = append(acts, b.discard, func(int, int) { _ = unix.Madvise(b.memory, unix.MADV_COLLAPSE) })
	}
	random := rand.New(rand.NewPCG(*seed, 1))
	return func() {
		b.running.Lock()
		defer b.running.Unlock()
		first := random.IntN(pages)
		longest := 8
		if random.IntN(20) == 0 {
			longest = pages
		}
		acts[random.IntN(len(acts))](first, 1+random.IntN(min(longest, pages-first)))
	}
}

func (b *bareVM) liveAtRandom(kind string) {
	act := b.guest(kind)
	random := rand.New(rand.NewPCG(*seed, 2))
	failed := 0
	for range *captures {
		// The guest acts between any two changes to the volume, and in some captures also at any other moment.
		var counting sync.Mutex
		untilFailure := random.IntN(100)
		b.afterChange = func() error {
			act()
			counting.Lock()
			defer counting.Unlock()
			if untilFailure--; untilFailure < 0 {
				return errPlanted
			}
			return nil
		}
		for range random.IntN(30) {
			act()
		}
		var racing sync.WaitGroup
		races := random.IntN(2) * random.IntN(200)
		racing.Go(func() {
			for range races {
				act()
				runtime.Gosched()
			}
		})
		b.t.Cleanup(racing.Wait)
		_, err := b.tryCapture()
		racing.Wait()
		if errors.Is(err, errPlanted) {
			failed++
			continue
		}
		must(b.t, err)
		switch random.IntN(10) {
		case 0:
			b.forget()
		case 1:
			b.read(0, len(b.memory)/pageSize)
		}
	}
	b.read(0, len(b.memory)/pageSize)
	b.t.Logf("%d captures, of which %d were made to fail; the pauses met %d pages in swap space", *captures, failed, b.swapped)
}

func TestACaptureCopiesOnlyWhatHasChanged(t *testing.T) {
	b := newBareVM(t, 4096)
	for page := 0; page < 4096; page += 2 { // more runs than one scan returns
		b.write(page, 1)
	}
	b.wantCopied(2048)
	b.read(0, 4096)
	b.wantCopied(0)
	b.evict(0, 1024)
	b.wantCopied(0)
	b.write(2047, 3)
	b.wantCopied(3)

	// A balloon costs only the pages that it takes.
	b.discard(0, 100)
	b.read(0, 10)
	b.replace(200, 100)
	b.read(200, 10)
	b.write(250, 1)
	b.wantCopied(1)
	b.wantCopied(0)

	b.forget()
	b.wantCopied(2048 + 2 - 100 + 1)
}

func TestAWriteJustAfterAPageWasCopiedIsSeen(t *testing.T) {
	b := newBareVM(t, 16)
	b.write(3, 1)
	b.afterChange = func() error {
		b.running.Lock()
		defer b.running.Unlock()
		b.write(3, 1)
		return nil
	}
	b.wantCopied(2)
}

// Either Tracker would protect pages again, and so hide their writes from the other.
func TestAVMHasOneTracker(t *testing.T) {
	b := newBareVM(t, 16)
	b.wantCopied(0)
	if _, err := b.newTracker(); !errors.Is(err, unix.EBUSY) {
		t.Fatalf("a second Tracker got %v", err)
	}
}

func TestMemoryThatMayStayPinnedIsNotTracked(t *testing.T) {
	b := newBareVM(t, 16)
	must(t, unix.Mlock(pagesOf(b.memory, 3, 1)))
	if _, err := b.tryCapture(); !errors.Is(err, ErrUntracked) {
		t.Fatalf("a capture of locked memory got %v", err)
	}
}

// Few test machines have swap space, so this one reads a page map that it has written itself.
func TestAMarkerIsToldFromAPageInSwapSpace(t *testing.T) {
	const present, swapped, file pagemapEntry = 1 << 63, 1 << 62, 1 << 61
	table := []pagemapEntry{
		swapped | 7<<5 | 1,              // in swap space, and so unchanged
		swapped | 1<<5 | markerType,     // discarded
		present | file,                  // discarded, and just read again
		0,                               // discarded, and its page table freed
		swapped,                         // we may not see where
		swapped | 7<<5 | markerType - 1, // being moved in memory
	}
	path := filepath.Join(t.TempDir(), "pagemap")
	must(t, os.WriteFile(path, unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), 8*len(table)), 0o600))
	pagemap, err := os.Open(path)
	must(t, err)
	defer pagemap.Close()
	e := entries{occupied: pageSet{0b111111}, written: pageSet{0}}
	must(t, (&Tracker{pagemap: pagemap}).examineSwapped(Region{Size: 6 * pageSize}, pageSet{0b111111}, e))
	if e.occupied[0] != 0b110001 || e.written[0] != 0b110000 {
		t.Errorf("the pages %06b count as occupied, and %06b as written", e.occupied[0], e.written[0])
	}
}

func TestAGuestThatRunsVMsIsNotTracked(t *testing.T) {
	const idle, nesting = `{"stats": [{"name": "nested_run", "value": 0}]}`, `{"stats": [{"name": "nested_run", "value": 5}]}`
	for answer, isTracked := range map[string]bool{idle + "," + idle: true, idle + "," + nesting: false, "": false} {
		socket := fmt.Sprint("@qmp", rand.Uint64())
		listener, err := net.Listen("unix", socket)
		must(t, err)
		defer listener.Close()
		go answerAlways(listener, "["+answer+"]")
		monitor, err := qmp.Dial(t.Context(), socket)
		must(t, err)
		defer monitor.Close()
		if err := (&trackedCapture{capture: capture{monitor: monitor}}).checkNoNestedGuest(); (err == nil) != isTracked {
			t.Errorf("the processors [%s] got %v", answer, err)
		}
	}
}

// answerAlways gives one answer to all commands of one connection.
func answerAlways(listener net.Listener, answer string) {
	conn, err := listener.Accept()
	if err != nil {
		return
	}
	defer conn.Close()
	var request struct{ ID string }
	for requests := json.NewDecoder(conn); requests.Decode(&request) == nil; {
		fmt.Fprintf(conn, `{"return": %s, "id": %q}`, answer, request.ID)
	}
}
