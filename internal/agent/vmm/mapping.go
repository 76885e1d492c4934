// Package vmm takes the memory and the device state of a running VM into a
// checkpoint of its volume, and checks that a snapshot fits where it is resumed.
// docs/how-to/qemu.md describes it for users, and journal/qemu-checkpoints.md says why it works this way.
package vmm

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A mapping is a memory file in the address space of another process.
type mapping struct {
	pid      int
	start    int64 // the address of the file's first byte
	size     int64
	firstEnd int64 // the address at which its first area ends
	pagemap  *os.File
	// withoutScan is set where the kernel lacks PAGEMAP_SCAN, which came with Linux 6.7.
	withoutScan bool
}

// Files identifies a volume's files by their device and inode numbers. Paths would not work,
// because a VMM may have its own mount namespace, and the agent must never access its own mount.
type Files struct {
	Device     uint64 // of the mount
	Memory     uint64 // the inode of the mapped memory file
	MemorySize int64
	// Bases are the inodes from which parts of the memory file may be mapped instead, where they have the same bytes.
	Bases  []uint64
	Others []uint64
}

// isMemory reports whether an area maps the memory file, or a base in its place.
func (f Files) isMemory(area *procfs.ProcMap) bool {
	return area.Dev == f.Device && (area.Inode == f.Memory || slices.Contains(f.Bases, area.Inode))
}

// memoryAreas returns the areas in which a process maps the memory file, in the order of their addresses.
// Relatives have bases in common, so a process that maps nothing of the file itself has none.
func memoryAreas(pid int, files Files) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	areas, err := process.ProcMaps()
	areas = slices.DeleteFunc(areas, func(area *procfs.ProcMap) bool { return !files.isMemory(area) })
	if !slices.ContainsFunc(areas, func(area *procfs.ProcMap) bool { return area.Inode == files.Memory }) {
		return nil, err
	}
	return areas, err
}

// findMapping finds the memory file in a process's address space. The process must map the whole
// file, privately and contiguously, although the kernel may have split the mapping into several
// areas.
func findMapping(pid int, files Files) (*mapping, error) {
	areas, err := memoryAreas(pid, files)
	if err != nil {
		return nil, err
	}
	m := &mapping{pid: pid}
	for _, area := range areas {
		if area.Perms.Shared {
			return nil, fmt.Errorf("process %d maps the memory file as shared memory; QEMU needs share=off", pid)
		}
		if m.size == 0 {
			m.start, m.firstEnd = int64(area.StartAddr), int64(area.EndAddr)
		}
		if area.Offset != m.size || int64(area.StartAddr) != m.start+m.size {
			return nil, fmt.Errorf("process %d does not map the memory file in one piece", pid)
		}
		m.size += int64(area.EndAddr - area.StartAddr)
	}
	if m.size != files.MemorySize || m.size == 0 {
		return nil, fmt.Errorf("process %d maps %d of the memory file's %d bytes; does it run on this volume?", pid, m.size, files.MemorySize)
	}
	if err := m.openPagemap(); err != nil {
		return nil, err
	}
	return m, nil
}

func (m *mapping) openPagemap() (err error) {
	m.pagemap, err = os.Open(fmt.Sprintf("/proc/%d/pagemap", m.pid))
	if err != nil {
		return fmt.Errorf("the agent needs the right to trace the VMM: %w", err)
	}
	return nil
}

func (m *mapping) close() { _ = m.pagemap.Close() }

// The categories of PAGEMAP_SCAN, from linux/fs.h.
const (
	pageIsRegistered = 1 << 0 // its area can be protected asynchronously
	pageIsWritten    = 1 << 1 // it is not protected
	pageIsFile       = 1 << 2
	pageIsPresent    = 1 << 3
	pageIsSwapped    = 1 << 4
	pageIsZero       = 1 << 5 // it is the kernel's page of zeros
)

// A pageFilter selects the pages that are in at least one category of anyOf and in no category of
// noneOf.
type pageFilter struct{ anyOf, noneOf uint64 }

func (f pageFilter) passes(categories uint64) bool {
	return categories&f.anyOf != 0 && categories&f.noneOf == 0
}

var (
	// A write to a private mapping replaces the file's page with an anonymous one, which may then be swapped out.
	written = pageFilter{anyOf: pageIsPresent | pageIsSwapped, noneOf: pageIsFile}
	touched = pageFilter{anyOf: pageIsPresent | pageIsSwapped}
)

func (m *mapping) pages(filter pageFilter) (pageSet, error) {
	if !m.withoutScan {
		set, err := m.scan(filter)
		if !errors.Is(err, unix.ENOTTY) {
			return set, err
		}
		m.withoutScan = true
	}
	return m.readPagemap(filter)
}

// scan asks the kernel for the runs of pages that pass the filter.
func (m *mapping) scan(filter pageFilter) (pageSet, error) {
	set := newPageSet(m.size)
	return set, m.walk(filter, 0, func(offset, length int64, _ uint64) { set.add(offset, length) })
}

// walk visits the runs of pages that pass the filter, or all if that is empty. The pages of a run agree in the wanted categories.
func (m *mapping) walk(filter pageFilter, wanted uint64, visit func(offset, length int64, categories uint64)) error {
	const pagemapScan = 0xc0606610
	type region struct{ start, end, categories uint64 }
	// The kernel's own buffer has 512 regions. When it must refill that within one call, some
	// versions do not advance walk_end, and so report regions twice.
	regions := make([]region, min(512, m.size/pageSize+1))
	var pinner runtime.Pinner
	pinner.Pin(&regions[0])
	defer pinner.Unpin()

	var request struct {
		size, flags, start, end, walkEnd, regions, regionCount, maxPages uint64
		inverted, required, anyOf, returned                              uint64
	}
	request.size = uint64(unsafe.Sizeof(request))
	request.start = uint64(m.start)
	request.end = uint64(m.start + m.size)
	request.regions = uint64(uintptr(unsafe.Pointer(&regions[0])))
	request.regionCount = uint64(len(regions))
	request.inverted = filter.noneOf
	request.required = filter.noneOf
	request.anyOf = filter.anyOf
	request.returned = wanted

	for request.start < request.end {
		count, _, errno := unix.Syscall(unix.SYS_IOCTL, m.pagemap.Fd(), pagemapScan, uintptr(unsafe.Pointer(&request)))
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			return os.NewSyscallError("PAGEMAP_SCAN", errno)
		}
		for _, r := range regions[:count] {
			visit(int64(r.start)-m.start, int64(r.end-r.start), r.categories)
		}
		// When its buffer is full, a scan stops early without an error. walk_end says where it
		// stopped.
		request.start = request.walkEnd
	}
	return nil
}

// readPagemap reads the entry of every page, which is slower than scan.
func (m *mapping) readPagemap(filter pageFilter) (pageSet, error) {
	const entrySize = 8
	hostPage := int64(os.Getpagesize())
	set := newPageSet(m.size)
	buffer := make([]byte, 16384*entrySize)
	for offset := int64(0); offset < m.size; {
		entries := buffer[:min(int64(len(buffer)), (m.size-offset)/hostPage*entrySize)]
		_, err := m.pagemap.ReadAt(entries, (m.start+offset)/hostPage*entrySize)
		if err != nil {
			return nil, fmt.Errorf("reading the page tables of process %d: %w", m.pid, err)
		}
		for i := 0; i < len(entries); i += entrySize {
			categories := categoriesOf(binary.NativeEndian.Uint64(entries[i:]))
			if filter.passes(categories) {
				set.add(offset, hostPage)
			}
			offset += hostPage
		}
	}
	return set, nil
}

// categoriesOf translates an entry of /proc/PID/pagemap.
func categoriesOf(entry uint64) uint64 {
	var categories uint64
	if entry&(1<<63) != 0 {
		categories |= pageIsPresent
	}
	if entry&(1<<62) != 0 {
		categories |= pageIsSwapped
	}
	if entry&(1<<61) != 0 {
		categories |= pageIsFile
	}
	return categories
}
