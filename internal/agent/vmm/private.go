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
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/volume"
)

// A VM that maps its memory file privately differs from that file only in the pages of which the
// kernel has given it a copy. So its page tables show all that it has written since it was loaded,
// whatever its VMM's own record says.

// ErrUntraceable means that a process's page tables cannot tell what its VM has written.
var ErrUntraceable = errors.New("the VM's written pages cannot be traced")

// CopyWritten writes to a volume's memory each page that a VM has written since it was loaded. If the
// VM runs, the pages are of different moments. It waits for neither the store nor the catalog.
func CopyWritten(ctx context.Context, pid int, files Files, memory *volume.File) error {
	return visitWritten(pid, files, func(data []byte, offset int64) error {
		_, err := memory.WriteAt(ctx, data, offset)
		return cmp.Or(err, ctx.Err())
	})
}

// CompareWritten returns an error unless a volume's memory has each page that a paused VM has written.
func CompareWritten(ctx context.Context, pid int, files Files, memory *volume.File) error {
	buffer := make([]byte, visitBytes)
	return visitWritten(pid, files, func(data []byte, offset int64) error {
		saved := buffer[:len(data)]
		_, err := memory.ReadAt(ctx, saved, offset)
		if err == nil && !bytes.Equal(saved, data) {
			return errors.New("the saved memory differs from the VM's; " +
				"neither resume the VM nor take a snapshot of it until the checkpoint has returned, and try again")
		}
		return cmp.Or(err, ctx.Err())
	})
}

// visitBytes is the most that visitWritten passes on at once.
const visitBytes = 1 << 20

// visitWritten calls visit with the content of the written pages, and their offset in the memory file.
func visitWritten(pid int, files Files, visit func(data []byte, offset int64) error) error {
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
		pages, err := m.pages(written)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUntraceable, err)
		}
		for _, extent := range pages.extents() {
			end := extent.Offset + extent.Length
			for at := extent.Offset; at < end; at += visitBytes {
				data := buffer[:min(visitBytes, end-at)]
				err = readProcess(pid, data, []unix.RemoteIovec{{Base: uintptr(m.start + at), Len: len(data)}})
				if err != nil {
					return fmt.Errorf("%w: %w", ErrUntraceable, err)
				}
				err = visit(data, area.Offset+at)
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// privateAreas returns the areas in which a process maps the memory file. They may lie anywhere, but
// must be private, and must have each of its pages once. A balloon leaves gaps.
func privateAreas(pid int, files Files) ([]*procfs.ProcMap, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	areas, err := process.ProcMaps()
	if err != nil {
		return nil, err
	}
	areas = slices.DeleteFunc(areas, func(area *procfs.ProcMap) bool { return area.Dev != files.Device || area.Inode != files.Memory })
	slices.SortFunc(areas, func(a, b *procfs.ProcMap) int { return cmp.Compare(a.Offset, b.Offset) })
	notWhole := fmt.Errorf("process %d does not map all of the memory file privately", pid)
	var covered int64
	for _, area := range areas {
		if area.Perms.Shared || area.Offset != covered {
			return nil, notWhole
		}
		covered += int64(area.EndAddr - area.StartAddr)
	}
	if covered != files.MemorySize {
		return nil, notWhole
	}
	return areas, nil
}
