package vmm

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/isolated"
	"github.com/tidemark/tidemark/layer"
)

// A processReader reads another process's memory, at offsets from some address.
//
// It does so on isolated threads. A balloon can discard a page just before we read it, and the
// kernel then asks the server's own mount for that page.
type processReader struct {
	pid     int
	address int64
}

// MemoryOf reads a process's memory by its addresses.
func MemoryOf(pid int) io.ReaderAt { return processReader{pid: pid} }

func (r processReader) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.ReadBatch(p, []layer.Extent{{Offset: offset, Length: int64(len(p))}}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// ReadBatch implements overlay.BatchReader, for at most 1,024 extents.
func (r processReader) ReadBatch(p []byte, extents []layer.Extent) error {
	from := make([]unix.RemoteIovec, len(extents))
	for i, e := range extents {
		from[i] = unix.RemoteIovec{Base: uintptr(r.address + e.Offset), Len: int(e.Length)}
	}
	return isolated.Do(func() error { return readProcess(r.pid, p, from) })
}

// readProcess fills a slice from ranges of another process's memory.
func readProcess(pid int, to []byte, from []unix.RemoteIovec) error {
	local := unix.Iovec{Base: &to[0]}
	local.SetLen(len(to))
	n, err := unix.ProcessVMReadv(pid, []unix.Iovec{local}, from, 0)
	if err == nil && n < len(to) {
		err = unix.EFAULT
	}
	if err != nil {
		return fmt.Errorf("copying the memory of process %d: %w", pid, err)
	}
	return nil
}

// CopyDescriptor returns a copy of another process's descriptor, which must be of some kind, such as "io_uring".
func CopyDescriptor(pid, theirs int, kind string) (int, error) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	fd, err := unix.PidfdGetfd(process, theirs, 0)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_getfd", err)
	}
	// A VMM that its guest has taken over could have put any file there.
	if target, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); target != "anon_inode:["+kind+"]" {
		unix.Close(fd)
		return 0, fmt.Errorf("descriptor %d of process %d is no %s", theirs, pid, kind)
	}
	return fd, nil
}
