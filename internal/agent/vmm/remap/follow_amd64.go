package remap

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/tracee"
)

// IsSupported says whether this package works on this architecture.
const IsSupported = true

// maxStops is at how many entries and exits of system calls the thread is stopped before we give up.
const maxStops = 128

var errNotMapped = errors.New("the thread has not mapped all of the memory")

// do follows the thread until it has mapped the memory, which may take several calls. It calls attached first.
func (job Job) do(attached func()) error {
	signal.Ignore(unix.SIGTERM, unix.SIGHUP, unix.SIGINT, unix.SIGPIPE) // they are meant for the agent
	thread, err := tracee.Seize(job.Thread)
	if err != nil {
		return err
	}
	thread.Interrupt()
	attached()
	// A thread that waits for something else is let go by our exit.
	var working sync.Mutex
	time.AfterFunc(patience, func() {
		working.Lock()
		fmt.Print(errNotMapped)
		os.Exit(1)
	})
	var mapped int64
	for stops := 0; ; stops++ {
		why, err := thread.Await()
		if err != nil {
			return err
		}
		working.Lock()
		if why == tracee.AtSystemCall {
			var length int64
			length, err = job.inspect(thread)
			mapped += length
		}
		if err == nil && mapped < job.Size && stops == maxStops {
			err = errNotMapped
		}
		if errors.Is(err, errBroken) {
			return err // our exit kills the process
		}
		if err != nil || mapped >= job.Size {
			thread.Detach()
			return err
		}
		if err := thread.Step(); err != nil {
			return err
		}
		working.Unlock()
	}
}

// inspect maps the runs if the thread is just returning from mapping some of the memory, and returns how much that was.
func (job Job) inspect(thread *tracee.Thread) (length int64, err error) {
	var call unix.PtraceRegs
	if err := unix.PtraceGetRegs(thread.ID, &call); err != nil {
		return 0, err
	}
	hasSucceeded := int64(call.Rax) > 0 // at the entry it has -ENOSYS
	isPrivateFile := call.R10&(unix.MAP_TYPE|unix.MAP_ANONYMOUS) == unix.MAP_PRIVATE
	if call.Orig_rax != unix.SYS_MMAP || !hasSucceeded || !isPrivateFile || !job.isFile(call.R8, job.Memory) {
		return 0, nil
	}
	puppet, err := takeOver(thread, call)
	if err != nil {
		return 0, err
	}
	err = job.mapRuns(puppet, call)
	if errors.Is(err, errBroken) {
		return 0, err
	}
	return int64(call.Rsi), errors.Join(err, puppet.letGo())
}

// isFile reports whether a descriptor of the thread is one of our inodes. It sends the mount no request.
func (job Job) isFile(fd, inode uint64) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, job.pathOf(fd), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == job.Device && stat.Ino == inode
}

func (job Job) pathOf(fd uint64) string { return fmt.Sprintf("/proc/%d/fd/%d", job.Thread, int32(fd)) }

// mapRuns maps the runs that lie within what the thread's own call has mapped, with the same protection and flags.
func (job Job) mapRuns(p *puppet, own unix.PtraceRegs) error {
	address, length, protection, memory, offset := own.Rax, own.Rsi, own.Rdx, own.R8, own.R9
	flags := own.R10&^unix.MAP_FIXED_NOREPLACE | unix.MAP_FIXED
	base, err := job.openBase(p, memory)
	if err != nil {
		return fmt.Errorf("opening the base: %w", err)
	}
	for _, run := range job.Runs {
		start, end := max(uint64(run.Offset), offset), min(uint64(run.Offset+run.Length), offset+length)
		if start < end && err == nil {
			_, err = p.call(unix.SYS_MMAP, address+start-offset, end-start, protection, flags, base, start)
		}
	}
	if _, hasFailed := errors.AsType[unix.Errno](err); hasFailed { // it may have left a gap
		if _, again := p.call(unix.SYS_MMAP, address, length, protection, flags, memory, offset); again != nil {
			return errors.Join(errBroken, err, again)
		}
	}
	_, closeErr := p.call(unix.SYS_CLOSE, base)
	return errors.Join(err, closeErr)
}

// openBase returns the thread's descriptor of the base, given that of the memory. The thread may be in a jail.
func (job Job) openBase(p *puppet, memory uint64) (fd uint64, err error) {
	path, pathErr := os.Readlink(job.pathOf(memory))
	root, rootErr := os.Readlink(fmt.Sprintf("/proc/%d/root", job.Thread))
	if err := errors.Join(pathErr, rootErr); err != nil {
		return 0, err
	}
	name := filepath.Join("/", filepath.Dir(strings.TrimPrefix(path, root)), job.BaseName) + "\x00"
	size := uint64(len(name))
	scratch, err := p.call(unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, 0, 0)
	if err != nil {
		return 0, err
	}
	_, err = unix.PtracePokeData(job.Thread, uintptr(scratch), []byte(name))
	if err == nil {
		fd, err = p.call(unix.SYS_OPENAT, 0, scratch, unix.O_RDONLY|unix.O_CLOEXEC) // the path is absolute
	}
	if err == nil && !job.isFile(fd, job.Base) {
		_, err = p.call(unix.SYS_CLOSE, fd)
		err = errors.Join(err, errors.New("its name leads to another file"))
	}
	_, unmapErr := p.call(unix.SYS_MUNMAP, scratch, size)
	return fd, errors.Join(err, unmapErr)
}
