package vmm

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/layer"
)

// ErrUntracked means that a capture cannot rely on a record of its VM's writes. It must be taken again without one.
var ErrUntracked = errors.New("the VM's writes are not tracked")

// Untracked returns an ErrUntracked with some cause, or nil if that is nil.
func Untracked(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUntracked, cause)
}

// A Region is a part of a VM's memory that is contiguous both in the memory file and in its VMM's address space.
type Region struct{ Offset, Address, Size int64 }

func (r Region) offsetOf(address int64) int64 { return r.Offset + address - r.Address }
func (r Region) addressOf(offset int64) int64 { return r.Address + offset - r.Offset }

// slabBytes is the size of a slab, which is the part of a Region that one core scans or copies at a time.
const slabBytes = 64 << 20

// A Tracker records what a volume has of each page of one VM, so that a capture copies only what has changed since
// the last one. journal/tracking-writes.md says why it works this way. It keeps two rules:
//
//   - A page is protected before it is copied. So the volume has every copied page that is still protected.
//   - Only pages that are the VM's own are protected. The first write to any other shows, because it gives the VM a page.
//
// The record is only in memory. After any error the Tracker must be closed, and the next one copies all that the
// VM has written. A Tracker is not safe for concurrent use.
type Tracker struct {
	pid         int
	files       Files
	userfaultfd Userfaultfd
	pagemap     *os.File
	regions     []Region
	slabs       []Region // in the order of their addresses
	anonymous   pageSet  // the pages whose areas map no file

	copied    pageSet // the volume has the bytes that these had when they were last protected
	zeroed    pageSet // the volume has zeros in these
	differing pageSet // as in capturedFile, or nil until that has been read
}

// NewTracker returns a Tracker that knows of no copied page. The regions must be all of the memory file, in order.
// It takes over the Userfaultfd, also if it fails.
func NewTracker(pid int, userfaultfd Userfaultfd, regions []Region, files Files) (*Tracker, error) {
	t := &Tracker{
		pid: pid, files: files, userfaultfd: userfaultfd, regions: regions,
		copied: newPageSet(files.MemorySize), zeroed: newPageSet(files.MemorySize),
	}
	if err := t.setUp(); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *Tracker) setUp() (err error) {
	var end int64
	for _, r := range t.regions {
		// Slabs are handled side by side, so no two may share a byte of a pageSet.
		if r.Offset != end || r.Offset%(8*pageSize) != 0 {
			return fmt.Errorf("a region of the VM's memory begins at byte %d, and the one before ends at %d", r.Offset, end)
		}
		end += r.Size
		for at := int64(0); at < r.Size; at += slabBytes {
			t.slabs = append(t.slabs, Region{Offset: r.Offset + at, Address: r.Address + at, Size: min(slabBytes, r.Size-at)})
		}
	}
	if end != t.files.MemorySize {
		return fmt.Errorf("the VM has %d bytes of memory, and its file has %d", end, t.files.MemorySize)
	}
	slices.SortFunc(t.slabs, func(a, b Region) int { return cmp.Compare(a.Address, b.Address) })
	t.pagemap, err = os.Open(fmt.Sprintf("/proc/%d/pagemap", t.pid))
	if err != nil {
		return err
	}
	return t.registerAreas()
}

// Close forgets the record.
func (t *Tracker) Close() {
	t.userfaultfd.Close()
	_ = t.pagemap.Close() // it may be nil
}

func (t *Tracker) eachSlab(workers int, visit func(slab Region) error) error {
	var group errgroup.Group
	group.SetLimit(workers)
	for _, slab := range t.slabs {
		group.Go(func() error { return visit(slab) })
	}
	return group.Wait()
}

// A target is a volume's memory, as it is now or as a checkpoint has it.
type target struct {
	// add is as volume.Checkpoint.Add.
	add func(extents []layer.Extent, data io.ReaderAt) error
	// list writes capturedFile.
	list func(pageSet) error
	// image is the file that the VM maps.
	image io.ReaderAt
}

// copyRound brings a target up to date while the VM runs, and returns how many bytes it has copied.
// Settle must return once all direct I/O that the VMM has begun so far has ended.
func (t *Tracker) copyRound(to target, settle func() error) (int64, error) {
	found, err := t.findChanges()
	if err != nil {
		return 0, err
	}
	// This removes the markers of discarded pages, which would make each later survey slower.
	if _, err := t.setProtection(found.mapped.intersection(t.copied), uffdUnprotect); err != nil {
		return 0, err
	}
	protected, err := t.setProtection(found.private, uffdProtect)
	if err != nil {
		return 0, err
	}
	if err := t.outlastPins(protected, settle); err != nil {
		return 0, err
	}
	if err := t.apply(found, processReader(t.pid), to); err != nil {
		return 0, err
	}
	t.copied = t.copied.union(protected)
	return found.private.bytes(), nil
}

// setProtection returns the pages for which it has succeeded. It skips areas that a balloon has just replaced.
//
// PAGEMAP_SCAN could protect the pages as it finds them, but KVM would then drop its mappings of all the others too.
func (t *Tracker) setProtection(pages pageSet, mode int64) (pageSet, error) {
	done := newPageSet(t.files.MemorySize)
	for _, slab := range t.slabs {
		for _, extent := range pages.extentsIn(slab) {
			err := t.userfaultfd.setProtection(slab.addressOf(extent.Offset), extent.Length, mode)
			if errors.Is(err, unix.ENOENT) {
				continue
			}
			if err != nil {
				return nil, err
			}
			done.add(extent.Offset, extent.Length)
		}
	}
	return done, nil
}

// outlastPins returns once no pin is left that some pages had when they were protected.
func (t *Tracker) outlastPins(protected pageSet, settle func() error) error {
	if protected.bytes() == 0 {
		return nil
	}
	if err := checkLastingPins(t.pid); err != nil {
		return err
	}
	if MayReadDirectly(t.pid, t.files) {
		return settle()
	}
	return nil
}

// apply makes some changes in a target, and in the record. It reads the VM's own pages at their addresses.
func (t *Tracker) apply(c changes, vm io.ReaderAt, to target) error {
	// The list comes first, so that it covers all the added pages even if the agent dies partway through.
	if err := t.setDiffering(t.differing.union(c.private).union(c.zeros), to); err != nil {
		return err
	}
	const workers = 2 // one reads while the other writes, and a file takes one write at a time
	err := t.eachSlab(workers, func(slab Region) error {
		extents := c.zeros.extentsIn(slab)
		for i := range extents {
			extents[i].Zero = true
		}
		if err := to.add(append(extents, c.private.extentsIn(slab)...), regionReader{slab, vm}); err != nil {
			return err
		}
		return to.add(c.mapped.extentsIn(slab), to.image)
	})
	if err != nil {
		return err
	}
	changed := c.private.union(c.zeros).union(c.mapped)
	t.copied = t.copied.without(changed)
	t.zeroed = t.zeroed.without(changed).union(c.zeros)
	return t.setDiffering(t.differing.without(c.mapped), to)
}

func (t *Tracker) setDiffering(pages pageSet, to target) error {
	if slices.Equal(pages, t.differing) {
		return nil
	}
	t.differing = pages
	return to.list(pages)
}

// A processReader reads the memory of the process with that ID, at its addresses.
type processReader int

func (r processReader) ReadAt(p []byte, address int64) (int, error) {
	if err := readProcess(int(r), p, []unix.RemoteIovec{{Base: uintptr(address), Len: len(p)}}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// A regionReader reads a region at its offsets in the memory file.
type regionReader struct {
	region    Region
	byAddress io.ReaderAt
}

func (r regionReader) ReadAt(p []byte, offset int64) (int, error) {
	return r.byAddress.ReadAt(p, r.region.addressOf(offset))
}
