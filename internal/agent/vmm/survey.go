package vmm

import (
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/tidemark/tidemark/layer"
)

// A survey is what the page tables alone say about a VM. If the VM runs, it is of no one moment.
type survey struct {
	occupied pageSet // the pages that are in memory or in swap space; all others have the bytes of their area
	suspects pageSet // the occupied pages that the volume may lack
	// discarded are the discards of which it has taken account.
	discarded pageSet
	// isExact is false if the VMM has replaced some of its areas meanwhile, so that zeros may pass for the file's bytes.
	isExact bool
}

// scanWorkers is how many cores read the page tables.
var scanWorkers = min(runtime.NumCPU(), 8)

func (t *Tracker) survey() (survey, error) {
	s, err := t.surveyOnce()
	if err != nil || s.isExact {
		return s, err
	}
	if err := t.registerAreas(); err != nil {
		return survey{}, err
	}
	return t.surveyOnce()
}

func (t *Tracker) surveyOnce() (s survey, err error) {
	s.occupied, s.suspects = newPageSet(t.files.MemorySize), newPageSet(t.files.MemorySize)
	s.discarded, err = t.discards.sinceLastPause()
	if err != nil {
		return survey{}, err
	}
	var hasNewAreas atomic.Bool
	err = t.eachSlab(scanWorkers, func(slab Region) error {
		e, err := t.readEntries(slab)
		if err != nil {
			return err
		}
		if e.hasNewAreas {
			hasNewAreas.Store(true)
		}
		unchanged := t.saved.within(slab).without(s.discarded.within(slab))
		// A page of the file leaves a marker when it is evicted, and that has the same bytes.
		asMapped := unchanged.without(t.differing.within(slab))
		if err := t.examineSwapped(slab, e.swapped.without(asMapped), e); err != nil {
			return err
		}
		copy(s.occupied.within(slab), e.occupied)
		copy(s.suspects.within(slab), e.occupied.without(unchanged.without(e.written)))
		return nil
	})
	s.isExact = !hasNewAreas.Load()
	return s, err
}

// entries sums up the page tables of one slab. Its sets count from the slab's start.
type entries struct {
	occupied    pageSet
	written     pageSet // occupied, and not protected
	swapped     pageSet // protected, and not in memory
	hasNewAreas bool    // some area is not registered
}

// readEntries asks about every page, and not only about the written ones, because kernels differ in whether
// an absent page counts as written. It must not ask for pageIsFile, for the reason given at discards.
func (t *Tracker) readEntries(slab Region) (entries, error) {
	e := entries{occupied: newPageSet(slab.Size), written: newPageSet(slab.Size), swapped: newPageSet(slab.Size)}
	const wanted = pageIsRegistered | pageIsWritten | pageIsPresent | pageIsSwapped
	err := t.walk(slab.Address, slab.Size, wanted, func(offset, length int64, categories uint64) {
		e.hasNewAreas = e.hasNewAreas || categories&pageIsRegistered == 0
		if !touched.passes(categories) {
			return
		}
		e.occupied.add(offset, length)
		if categories&pageIsWritten != 0 {
			e.written.add(offset, length)
		} else if categories&pageIsSwapped != 0 {
			e.swapped.add(offset, length)
		}
	})
	return e, err
}

func (t *Tracker) mappingOf(address, size int64) *mapping {
	return &mapping{pid: t.pid, start: address, size: size, pagemap: t.pagemap}
}

// walk visits every page of a range, in runs whose offsets count from the range's start.
func (t *Tracker) walk(address, size int64, wanted uint64, visit func(offset, length int64, categories uint64)) error {
	var covered int64
	err := t.mappingOf(address, size).walk(pageFilter{}, wanted, func(offset, length int64, categories uint64) {
		covered += length
		visit(offset, length, categories)
	})
	if err == nil && covered != size {
		return fmt.Errorf("process %d no longer maps all of its VM's memory", t.pid)
	}
	return err
}

// changes are the pages in which a volume may differ from its VM, by what the VM has there.
type changes struct {
	private pageSet // a page of its own
	zeros   pageSet // no page of its own, in an anonymous area
	mapped  pageSet // no page of its own, in an area that maps the memory file
}

// findChanges takes a closer look at the suspects of a survey.
func (t *Tracker) findChanges(s survey) (changes, error) {
	size := t.files.MemorySize
	found := changes{private: newPageSet(size), zeros: newPageSet(size), mapped: newPageSet(size)}
	return found, t.eachSlab(scanWorkers, func(slab Region) error {
		private, err := t.findPrivate(slab, s.suspects.within(slab))
		first := int(slab.Offset / pageSize / 8)
		for i := range private {
			at := first + i
			found.private[at] = s.suspects[at] & private[i]
			asItsArea := ^s.occupied[at] | s.suspects[at]&^private[i]
			found.zeros[at] = t.anonymous[at] & asItsArea &^ t.zeroed[at]
			found.mapped[at] = t.differing[at] & asItsArea &^ t.anonymous[at]
		}
		return err
	})
}

// findPrivate returns the pages that are the VM's own, among some of a slab and their neighbours.
func (t *Tracker) findPrivate(slab Region, pages pageSet) (pageSet, error) {
	private, swapped, zeroPages := newPageSet(slab.Size), newPageSet(slab.Size), newPageSet(slab.Size)
	const wanted = pageIsFile | pageIsPresent | pageIsSwapped | pageIsZero
	for _, span := range joinNeighbours(pages.extents()) {
		err := t.walk(slab.Address+span.Offset, span.Length, wanted, func(offset, length int64, categories uint64) {
			if written.passes(categories) {
				private.add(span.Offset+offset, length)
			}
			if categories&pageIsSwapped != 0 {
				swapped.add(span.Offset+offset, length)
			}
			if categories&pageIsZero != 0 {
				zeroPages.add(span.Offset+offset, length)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	if err := t.mappingOf(slab.Address, slab.Size).removeMarkers(private, swapped); err != nil {
		return nil, err
	}
	// A read of anonymous memory maps the kernel's page of zeros.
	return private.without(zeroPages.intersection(t.anonymous.within(slab))), nil
}

// joinNeighbours closes the gaps between extents that take less time to scan than another system call does.
func joinNeighbours(extents []layer.Extent) (joined []layer.Extent) {
	const largestGap = 16 * pageSize
	for _, e := range extents {
		last := len(joined) - 1
		if last >= 0 && e.Offset <= joined[last].Offset+joined[last].Length+largestGap {
			joined[last].Length = e.Offset + e.Length - joined[last].Offset
		} else {
			joined = append(joined, e)
		}
	}
	return joined
}

// examineSwapped corrects the entries of some protected pages that count as swapped. They may be markers.
func (t *Tracker) examineSwapped(slab Region, swapped pageSet, e entries) error {
	return t.mappingOf(slab.Address, slab.Size).visitEntries(swapped, func(page int64, entry pagemapEntry) {
		if !entry.isPrivate() {
			e.occupied.remove(page)
		} else if !entry.isInSwapSpace() {
			e.written.add(page*pageSize, pageSize) // whatever it is, copying it is right
		}
	})
}
