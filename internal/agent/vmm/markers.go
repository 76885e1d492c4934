package vmm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// When a protected page is discarded or evicted, the kernel leaves a marker in its place. PAGEMAP_SCAN shows that as
// a private page in swap space. We must not copy it, because the kernel would then read the memory file, and a
// paused VM could have to wait for the store.

// removeMarkers takes out of a set of private pages those candidates that turn out not to be private.
func (m *mapping) removeMarkers(private, candidates pageSet) error {
	return m.visitEntries(candidates, func(page int64, entry pagemapEntry) {
		if !entry.isPrivate() {
			private.remove(page)
		}
	})
}

// ownPages returns the pages of which a process has a copy of its own. Markers can outlast their Tracker.
func (m *mapping) ownPages() (pageSet, error) {
	own, swapped := newPageSet(m.size), newPageSet(m.size)
	err := m.walk(written, pageIsSwapped, func(offset, length int64, categories uint64) {
		own.add(offset, length)
		if categories&pageIsSwapped != 0 {
			swapped.add(offset, length)
		}
	})
	if errors.Is(err, unix.ENOTTY) {
		return m.pages(written) // such a kernel tracks nothing
	}
	if err != nil {
		return nil, err
	}
	return own, m.removeMarkers(own, swapped)
}

// checkMarkersShow returns an error unless we recognise a marker that we have made ourselves.
func checkMarkersShow(own Userfaultfd) error {
	page, err := unix.Mmap(-1, 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer unix.Munmap(page)
	m := mapping{pid: os.Getpid(), start: int64(uintptr(unsafe.Pointer(&page[0]))), size: pageSize}
	if err := errors.Join(own.register(Region{Address: m.start, Size: m.size}), own.protect(m.start, m.size)); err != nil {
		return err
	}
	m.pagemap, err = os.Open("/proc/self/pagemap")
	if err != nil {
		return err
	}
	defer m.close()
	private := pageSet{1}
	if err := m.removeMarkers(private, pageSet{1}); err != nil {
		return err
	}
	if private.has(0) {
		return errors.New("the agent cannot tell an evicted page from one in swap space, which needs the machine's CAP_SYS_ADMIN")
	}
	return nil
}

// visitEntries visits some pages of a mapping, in order.
func (m *mapping) visitEntries(pages pageSet, visit func(page int64, entry pagemapEntry)) error {
	const entrySize, entriesAtOnce = 8, 512
	var window [entriesAtOnce * entrySize]byte
	var first, end int64 // of the pages whose entries have been read
	for page := range pages.all() {
		if page >= end {
			first = page
			end = min(page+entriesAtOnce, m.size/pageSize)
			_, err := m.pagemap.ReadAt(window[:(end-first)*entrySize], (m.start/pageSize+first)*entrySize)
			if err != nil {
				return fmt.Errorf("reading the page tables of process %d: %w", m.pid, err)
			}
		}
		visit(page, pagemapEntry(binary.NativeEndian.Uint64(window[(page-first)*entrySize:])))
	}
	return nil
}

// A pagemapEntry is one of /proc/PID/pagemap. Its place in swap space reads as zero without CAP_SYS_ADMIN.
type pagemapEntry uint64

const (
	// The kernel has 32 types of swap entry. Up to nine of the last are no swap space, and the very last is a marker.
	leastSpecialType = 23
	markerType       = 31
	protectionMarker = 1
)

func (e pagemapEntry) place() (swapType, offset uint64) {
	if categoriesOf(uint64(e))&pageIsSwapped == 0 {
		return 0, 0
	}
	return uint64(e) & (1<<5 - 1), uint64(e) >> 5 & (1<<50 - 1)
}

func (e pagemapEntry) isMarker() bool {
	swapType, offset := e.place()
	return swapType == markerType && offset == protectionMarker
}

func (e pagemapEntry) isInSwapSpace() bool {
	swapType, offset := e.place()
	return swapType < leastSpecialType && offset != 0
}

func (e pagemapEntry) isPrivate() bool {
	return written.passes(categoriesOf(uint64(e))) && !e.isMarker()
}
