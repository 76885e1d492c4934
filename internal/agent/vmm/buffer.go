package vmm

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"sort"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/room"
	"github.com/tidemark/tidemark/layer"
)

// A buffer holds captured pages, one after another, in an unlinked file. The pages are then in the
// page cache, which the kernel can write out, and not in the agent's own memory.
type buffer struct {
	file    *os.File
	window  []byte // the file, mapped until the pages are in it
	extents []layer.Extent
	starts  []int64 // where each extent begins in the file
	// resident is how much of the window may be in this process's page tables. It is taken from allowance.
	resident  int64
	allowance *Allowance
}

// newBuffer returns a buffer for up to capacity bytes, in a directory of the disk. It allocates the pages for the first
// prepared bytes now, so that the paused VM does not have to wait for that. They rank as captured memory.
func newBuffer(disk *room.Disk, dir string, capacity, prepared int64, allowance *Allowance) (*buffer, error) {
	file, err := os.CreateTemp(dir, "pages-")
	if err != nil {
		return nil, err
	}
	b := &buffer{file: file, allowance: allowance}
	err = b.prepare(disk, capacity, min(capacity, prepared))
	if err != nil {
		b.close()
		return nil, fmt.Errorf("making room for the VM's dirty pages in %s: %w", dir, err)
	}
	return b, nil
}

func (b *buffer) prepare(disk *room.Disk, capacity, prepared int64) error {
	err := os.Remove(b.file.Name())
	if err != nil {
		return err
	}
	err = b.file.Truncate(capacity)
	if err != nil {
		return err
	}
	// Writing zeros now detects a full disk before the VM is paused.
	zeros := make([]byte, 1<<20)
	for offset := int64(0); offset < prepared; offset += int64(len(zeros)) {
		end, err := disk.AdmitCapture(int64(len(zeros)))
		if err != nil {
			return err
		}
		_, err = b.file.WriteAt(zeros, offset)
		end()
		if err != nil {
			return err
		}
	}
	b.window, err = unix.Mmap(int(b.file.Fd()), 0, int(capacity), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	b.resident = b.allowance.take(prepared)
	// If this fails, as it does before Linux 5.14, the page faults happen during the copy instead.
	_ = unix.Madvise(b.window[:b.resident], unix.MADV_POPULATE_WRITE)
	return nil
}

// fill copies extents of a mapping into the buffer, on several cores.
func (b *buffer) fill(m *mapping, extents []layer.Extent) error {
	const (
		batchBytes = 1 << 20
		batchRuns  = 1024 // the most that one system call takes
	)
	var copies errgroup.Group
	copies.SetLimit(min(runtime.NumCPU(), 8))
	var runs []layer.Extent
	var batchStart, end int64
	send := func() {
		from := runs
		to := b.window[batchStart:end]
		start := batchStart
		stop := end
		copies.Go(func() error {
			defer b.dropUnlessResident(start, stop)
			return processReader{m.pid, m.start}.ReadBatch(to, from)
		})
		runs = nil
		batchStart = end
	}

	b.extents = extents
	for _, extent := range extents {
		b.starts = append(b.starts, end)
		for done := int64(0); done < extent.Length; {
			length := min(extent.Length-done, batchStart+batchBytes-end)
			runs = append(runs, layer.Extent{Offset: extent.Offset + done, Length: length})
			done += length
			end += length
			if end-batchStart == batchBytes || len(runs) == batchRuns {
				send()
			}
		}
	}
	if len(runs) > 0 {
		send()
	}
	return copies.Wait()
}

// dropUnlessResident removes a filled range from the page tables, except for the part that the
// allowance covers. The bytes stay in the file.
func (b *buffer) dropUnlessResident(start, end int64) {
	if end > b.resident {
		_ = unix.Madvise(b.window[max(start, b.resident):end], unix.MADV_DONTNEED) // if it fails, unmap does it
	}
}

// ReadAt reads at an offset of the memory file. The range must lie within one captured extent.
func (b *buffer) ReadAt(p []byte, offset int64) (int, error) {
	i := sort.Search(len(b.extents), func(i int) bool { return b.extents[i].Offset > offset }) - 1
	if i < 0 || offset+int64(len(p)) > b.extents[i].Offset+b.extents[i].Length {
		return 0, fmt.Errorf("%d bytes at %d were not captured: %w", len(p), offset, io.ErrUnexpectedEOF)
	}
	return b.file.ReadAt(p, b.starts[i]+offset-b.extents[i].Offset)
}

// unmap takes the pages out of this process's address space. ReadAt still works.
func (b *buffer) unmap() {
	if b.window != nil {
		_ = unix.Munmap(b.window) // it fails only for a range that is not ours
		b.window = nil
		b.allowance.give(b.resident)
	}
}

func (b *buffer) close() {
	b.unmap()
	_ = b.file.Close()
}
