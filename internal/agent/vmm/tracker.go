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

	"github.com/tidemark/tidemark/internal/agent/isolated"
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
// the last one. journal/tracking-writes.md says why it works this way.
//
// Its rule is that a page is protected first, and examined and copied afterwards. So the volume has every saved
// page that is still protected, unless that has been discarded. Absent pages need no protection, because
// the VM cannot write to one without making it present.
//
// The record is only in memory. After any error the Tracker must be closed, and the next one copies all that the
// VM has written. A Tracker is not safe for concurrent use.
type Tracker struct {
	pid         int
	files       Files
	userfaultfd Userfaultfd
	// owner has the userfaultfd. Using or closing that takes the VMM's lock on its mappings, which a thread of
	// the VMM may hold while it waits for the server's mount.
	owner     *isolated.Owner
	discards  *discards
	pagemap   *os.File
	regions   []Region
	slabs     []Region // in the order of their addresses
	anonymous pageSet  // the pages whose areas map no file

	hasCaptured bool // its VMM has passed the checks of a capture

	saved     pageSet // the volume has the bytes that these had when they were last protected
	zeroed    pageSet // the volume has zeros in these
	differing pageSet // as in capturedFile, or nil until that has been read
}

// NewTracker returns a Tracker that knows of no copied page. The regions must be all of the memory file, in order.
// It takes over the Userfaultfd, also if it fails.
func NewTracker(pid int, userfaultfd Userfaultfd, regions []Region, files Files) (*Tracker, error) {
	return newTracker(pid, userfaultfd, regions, files, func() error { return nil })
}

// newTracker calls handOver once the Userfaultfd is on its own thread, and before it is used.
func newTracker(pid int, userfaultfd Userfaultfd, regions []Region, files Files, handOver func() error) (_ *Tracker, err error) {
	t := &Tracker{
		pid: pid, files: files, userfaultfd: userfaultfd, regions: regions,
		saved: newPageSet(files.MemorySize), zeroed: newPageSet(files.MemorySize),
	}
	var notCollecting, notOwned error
	t.discards, notCollecting = collectDiscards(userfaultfd, regions, files.MemorySize)
	t.owner, notOwned = isolated.Own(userfaultfd.fd)
	err = errors.Join(notCollecting, notOwned, handOver())
	if err == nil {
		err = t.setUp()
	}
	if err != nil {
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
	if t.owner != nil {
		t.owner.Close()
	}
	if t.discards != nil {
		t.discards.close()
	}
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
	// sync, if set, flushes the volume.
	sync func()
}

// copyRound brings a target up to date while the VM runs, and returns how many bytes it has examined and copied.
// Settle must return once all direct I/O that the VMM has begun so far has ended.
func (t *Tracker) copyRound(to target, settle func() error) (examined, copied int64, err error) {
	s, err := t.survey()
	if err != nil {
		return 0, 0, err
	}
	protected, err := t.protect(s.suspects)
	if err != nil {
		return 0, 0, err
	}
	found, err := t.findChanges(s)
	if err != nil {
		return 0, 0, err
	}
	copied = found.private.bytes()
	if copied > 0 {
		if err := t.outlastPins(settle); err != nil {
			return 0, 0, err
		}
	}
	if err := t.apply(found, t.memoryOf, to); err != nil {
		return 0, 0, err
	}
	t.saved = t.saved.union(protected)
	return s.suspects.bytes(), copied, nil
}

// protect returns the pages for which it has succeeded. It skips those where a balloon has got in its way.
//
// PAGEMAP_SCAN could protect the pages as it finds them, but KVM would then drop its mappings of all the others too.
func (t *Tracker) protect(pages pageSet) (pageSet, error) {
	done := newPageSet(t.files.MemorySize)
	return done, t.owner.Do(func() error {
		for _, slab := range t.slabs {
			for _, extent := range pages.extentsIn(slab) {
				err := t.userfaultfd.protect(slab.addressOf(extent.Offset), extent.Length)
				if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EAGAIN) {
					continue
				}
				if err != nil {
					return err
				}
				done.add(extent.Offset, extent.Length)
			}
		}
		return nil
	})
}

// outlastPins returns once none of the pins is left that the VM's pages have now.
func (t *Tracker) outlastPins(settle func() error) error {
	if err := checkLastingPins(t.pid); err != nil {
		return err
	}
	if MayReadDirectly(t.pid, t.files) {
		return settle()
	}
	return nil
}

// memoryOf reads a region of the running VM, at its offsets in the memory file.
func (t *Tracker) memoryOf(r Region) io.ReaderAt { return processReader{t.pid, r.addressOf(0)} }

// apply makes some changes in a target, and in the record. It reads the VM's own pages from ownPages.
func (t *Tracker) apply(c changes, ownPages func(Region) io.ReaderAt, to target) error {
	// The list comes first, so that it covers all the added pages even if the agent dies partway through.
	if err := t.setDiffering(t.differing.union(c.private).union(c.zeros), to); err != nil {
		return err
	}
	const mostWorkers = 4 // a file takes one write at a time, so more would only wait
	err := t.eachSlab(min(scanWorkers, mostWorkers), func(slab Region) error {
		extents := c.zeros.extentsIn(slab)
		for i := range extents {
			extents[i].Zero = true
		}
		if err := to.add(append(extents, c.private.extentsIn(slab)...), ownPages(slab)); err != nil {
			return err
		}
		return to.add(c.mapped.extentsIn(slab), to.image)
	})
	if err != nil {
		return err
	}
	t.zeroed = t.zeroed.without(c.private).without(c.mapped).union(c.zeros)
	return t.setDiffering(t.differing.without(c.mapped), to)
}

func (t *Tracker) setDiffering(pages pageSet, to target) error {
	if slices.Equal(pages, t.differing) {
		return nil
	}
	t.differing = pages
	return to.list(pages)
}

// A regionReader reads a region at its offsets in the memory file.
type regionReader struct {
	region    Region
	byAddress io.ReaderAt
}

func (r regionReader) ReadAt(p []byte, offset int64) (int, error) {
	return r.byAddress.ReadAt(p, r.region.addressOf(offset))
}
