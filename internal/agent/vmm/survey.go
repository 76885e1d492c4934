package vmm

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/prometheus/procfs"
)

// changes are the pages in which a volume may differ from its VM, by what the VM has there.
type changes struct {
	private pageSet // a page of its own
	zeros   pageSet // no page of its own, in an anonymous area
	mapped  pageSet // no page of its own, in an area that maps the memory file
	// isExact is false if the VMM has replaced some of its areas meanwhile, so that zeros may have passed for the file's.
	isExact bool
}

// findChanges compares the VM's page tables with the record. If the VM runs, the answer is of no one moment.
func (t *Tracker) findChanges() (changes, error) {
	found, err := t.compare()
	if err != nil || found.isExact {
		return found, err
	}
	if err := t.registerAreas(); err != nil {
		return changes{}, err
	}
	return t.compare()
}

func (t *Tracker) compare() (changes, error) {
	size := t.files.MemorySize
	found := changes{private: newPageSet(size), zeros: newPageSet(size), mapped: newPageSet(size)}
	var hasNewAreas atomic.Bool
	err := t.eachSlab(min(runtime.NumCPU(), 8), func(slab Region) error {
		s, err := t.survey(slab)
		if s.hasNewAreas {
			hasNewAreas.Store(true)
		}
		first := int(slab.Offset / pageSize / 8)
		for i, private := range s.private {
			at := first + i
			unchanged := t.copied[at] &^ s.written[i]
			found.private[at] = private &^ unchanged
			found.zeros[at] = t.anonymous[at] &^ private &^ t.zeroed[at]
			found.mapped[at] = t.differing[at] &^ private &^ t.anonymous[at]
		}
		return err
	})
	found.isExact = !hasNewAreas.Load()
	return found, err
}

// registerAreas registers all of the VM's memory, and notes which of it is anonymous. Firecracker's balloon puts
// new, anonymous areas in the place of others. Those are not registered, so the note is right for as long as a
// survey finds every area registered.
func (t *Tracker) registerAreas() error {
	for _, region := range t.regions {
		if err := t.userfaultfd.register(region); err != nil {
			return err
		}
	}
	process, err := procfs.NewProc(t.pid)
	if err != nil {
		return err
	}
	areas, err := process.ProcMaps()
	if err != nil {
		return err
	}
	t.anonymous = newPageSet(t.files.MemorySize)
	for _, region := range t.regions {
		for _, area := range areas {
			if err := t.noteArea(region, area); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Tracker) noteArea(region Region, area *procfs.ProcMap) error {
	start := max(int64(area.StartAddr), region.Address)
	end := min(int64(area.EndAddr), region.Address+region.Size)
	isMemoryFile := area.Dev == t.files.Device && area.Inode == t.files.Memory
	switch {
	case start >= end:
	case area.Perms.Shared:
		return fmt.Errorf("process %d shares its VM's memory at %#x", t.pid, start)
	case area.Inode == 0:
		t.anonymous.add(region.offsetOf(start), end-start)
	case !isMemoryFile || area.Offset != region.offsetOf(int64(area.StartAddr)):
		return fmt.Errorf("process %d maps something else than its VM's memory at %#x", t.pid, start)
	}
	return nil
}

// A survey is what the page tables say about one slab. Its sets count from the slab's start.
type survey struct {
	private     pageSet // the pages that are the VM's own
	written     pageSet // those that are not protected
	hasNewAreas bool    // some area is not registered
}

// survey asks about every page, and not only about those that are written. A page that a balloon has
// taken has other bytes than before, but it stays protected.
func (t *Tracker) survey(slab Region) (survey, error) {
	s := survey{private: newPageSet(slab.Size), written: newPageSet(slab.Size)}
	zeroPages := newPageSet(slab.Size)
	swapped := newPageSet(slab.Size)
	var covered int64
	const all = pageIsRegistered | pageIsWritten | pageIsFile | pageIsPresent | pageIsSwapped | pageIsZero
	m := mapping{pid: t.pid, start: slab.Address, size: slab.Size, pagemap: t.pagemap}
	err := m.walk(pageFilter{}, all, func(offset, length int64, categories uint64) {
		covered += length
		s.hasNewAreas = s.hasNewAreas || categories&pageIsRegistered == 0
		if !written.passes(categories) {
			return
		}
		s.private.add(offset, length)
		if categories&pageIsZero != 0 {
			zeroPages.add(offset, length)
		}
		if categories&pageIsWritten != 0 {
			s.written.add(offset, length)
		} else if categories&pageIsSwapped != 0 {
			swapped.add(offset, length)
		}
	})
	if err != nil {
		return s, err
	}
	if covered != slab.Size {
		return s, fmt.Errorf("process %d no longer maps all of its VM's memory", t.pid)
	}
	// A read of anonymous memory maps the kernel's page of zeros.
	s.private = s.private.without(zeroPages.intersection(t.anonymous.within(slab)))
	return s, t.examineSwapped(slab, swapped, s)
}

// examineSwapped corrects a survey for the protected pages that count as swapped. When a protected page is
// discarded, the kernel leaves a marker in its place, which PAGEMAP_SCAN does not tell from a page in swap space.
func (t *Tracker) examineSwapped(slab Region, swapped pageSet, s survey) error {
	const entrySize, entriesAtOnce = 8, 512
	var entries [entriesAtOnce * entrySize]byte
	var first, end int64 // of the pages whose entries have been read
	for page := range swapped.all() {
		if page >= end {
			first = page
			end = min(page+entriesAtOnce, slab.Size/pageSize)
			_, err := t.pagemap.ReadAt(entries[:(end-first)*entrySize], (slab.Address/pageSize+first)*entrySize)
			if err != nil {
				return fmt.Errorf("reading the page tables of process %d: %w", t.pid, err)
			}
		}
		entry := pagemapEntry(binary.NativeEndian.Uint64(entries[(page-first)*entrySize:]))
		if entry.isMarker() || !written.passes(categoriesOf(uint64(entry))) {
			s.private.remove(page)
		} else if !entry.isInSwapSpace() {
			s.written.add(page*pageSize, pageSize) // whatever it is, copying it is right
		}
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
