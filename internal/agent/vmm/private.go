package vmm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/layer"
)

// A VM that maps its memory file privately differs from that file only in the pages of which the
// kernel has given it a copy. So its page tables show all that it has written since it was loaded,
// whatever its VMM's own record says.

// ErrUntraceable means that a process's page tables cannot tell what its VM has written.
var ErrUntraceable = errors.New("the VM's written pages cannot be traced")

// A Mirror keeps in a volume's memory the pages that a VM has written since it was loaded. It is for one capture.
type Mirror struct {
	pid    int
	files  Files
	memory *volume.File
	copied pageSet
}

// NewMirror returns a Mirror that has copied nothing yet.
func NewMirror(pid int, files Files, memory *volume.File) *Mirror {
	return &Mirror{pid: pid, files: files, memory: memory, copied: newPageSet(files.MemorySize)}
}

// Copy writes to the volume each written page that no earlier call has copied. If the VM runs, the
// pages are of different moments. It waits for neither the store nor the catalog.
func (m *Mirror) Copy(ctx context.Context) error {
	return visitWritten(m.pid, m.files, m.copied, func(data []byte, offset int64) error {
		_, err := m.memory.WriteAt(ctx, data, offset)
		if err != nil {
			return err
		}
		m.copied.add(offset, int64(len(data)))
		return ctx.Err()
	})
}

// Compare returns an error unless the volume has each page that the paused VM has written. It may wait
// for the store if a page is neither copied nor in a diff, so call Copy once the VM is paused.
func (m *Mirror) Compare(ctx context.Context) error {
	buffer := make([]byte, visitBytes)
	return visitWritten(m.pid, m.files, nil, func(data []byte, offset int64) error {
		saved := buffer[:len(data)]
		_, err := m.memory.ReadAt(ctx, saved, offset)
		if err == nil && !bytes.Equal(saved, data) {
			return errors.New("the saved memory differs from the VM's; " +
				"neither resume the VM nor take a snapshot of it until the checkpoint has returned, and try again")
		}
		return cmp.Or(err, ctx.Err())
	})
}

// visitBytes is the most that visitWritten passes on at once.
const visitBytes = overlay.BatchBytes

// visitWritten calls visit with the content of the written pages, and their offset in the memory file.
// It leaves out the pages of that file which are in skipped.
func visitWritten(pid int, files Files, skipped pageSet, visit func(data []byte, offset int64) error) error {
	areas, err := privateAreas(pid, files)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUntraceable, err)
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", pid))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUntraceable, err)
	}
	defer pagemap.Close()
	buffer := make([]byte, visitBytes)
	for _, area := range areas {
		m := mapping{pid: pid, start: int64(area.StartAddr), size: int64(area.EndAddr - area.StartAddr), pagemap: pagemap}
		pages, err := m.ownPages()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUntraceable, err)
		}
		wanted := newPageSet(m.size)
		for page := range pages.all() {
			if !skipped.has(area.Offset/pageSize + page) {
				wanted.add(page*pageSize, pageSize)
			}
		}
		for batch := range overlay.Batches(wanted.extents()) {
			data := buffer[:sizeOf(batch)]
			if err := (processReader{pid, m.start}).ReadBatch(data, batch); err != nil {
				return fmt.Errorf("%w: %w", ErrUntraceable, err)
			}
			for _, extent := range batch {
				if err := visit(data[:extent.Length], area.Offset+extent.Offset); err != nil {
					return err
				}
				data = data[extent.Length:]
			}
		}
	}
	return nil
}

func sizeOf(extents []layer.Extent) (size int64) {
	for _, extent := range extents {
		size += extent.Length
	}
	return size
}

// privateAreas returns the areas in which a process maps the memory file. They may lie anywhere, but
// must be private, and must have each of its pages once. A balloon leaves gaps. Neighbours are joined.
func privateAreas(pid int, files Files) ([]*procfs.ProcMap, error) {
	areas, err := memoryAreas(pid, files)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(areas, func(a, b *procfs.ProcMap) int { return cmp.Compare(a.Offset, b.Offset) })
	notWhole := fmt.Errorf("process %d does not map all of the memory file privately", pid)
	var covered int64
	var joined []*procfs.ProcMap
	for _, area := range areas {
		if area.Perms.Shared || area.Offset != covered {
			return nil, notWhole
		}
		covered += int64(area.EndAddr - area.StartAddr)
		if last := len(joined) - 1; last >= 0 && joined[last].EndAddr == area.StartAddr {
			joined[last].EndAddr = area.EndAddr
		} else {
			joined = append(joined, area)
		}
	}
	if covered != files.MemorySize {
		return nil, notWhole
	}
	return joined, nil
}
