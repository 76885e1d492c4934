package fusedev

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxIdleSyncThreads bounds the threads that wait for the next call of Sync.
const maxIdleSyncThreads = 8

// ErrUnreachable means that a path does not lead to the expected file, as after an unmount.
var ErrUnreachable = errors.New("the file cannot be reached by its path")

// A Syncer has the kernel write back the dirty pages of files in the server's own mount. Each call
// gets an isolated thread to itself, so a file that waits for the store delays no other.
type Syncer struct {
	jobs chan func()
	idle atomic.Int32
}

// NewSyncer returns a Syncer, which starts threads as it needs them.
func NewSyncer() *Syncer { return &Syncer{jobs: make(chan func())} }

// Sync calls fsync on the file at path, which must have the given device and inode numbers. It
// returns a bare unix.Errno only if fsync itself has failed.
func (s *Syncer) Sync(path string, device, inode uint64) error {
	done := make(chan error, 1)
	job := func() { done <- syncFile(path, device, inode) }
	select {
	case s.jobs <- job:
	default:
		err := startIsolated(noDescriptor, func() { s.work(job) })
		if err != nil {
			return fmt.Errorf("starting a thread to sync a file: %w", err)
		}
	}
	return <-done
}

func (s *Syncer) work(job func()) {
	for {
		job()
		idle := s.idle.Add(1)
		if idle > maxIdleSyncThreads {
			s.idle.Add(-1)
			return
		}
		job = <-s.jobs
		s.idle.Add(-1)
	}
}

func syncFile(path string, device, inode uint64) error {
	fd, err := openNode(path, unix.O_RDONLY|unix.O_NONBLOCK, device, inode)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Fsync(fd)
}

// openNode opens the file at path, if it has the given device and inode numbers.
func openNode(path string, flags int, device, inode uint64) (int, error) {
	fd, err := unix.Open(path, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	var stat unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	if err != nil || unix.Mkdev(stat.Dev_major, stat.Dev_minor) != device || stat.Ino != inode {
		unix.Close(fd)
		return 0, ErrUnreachable
	}
	return fd, nil
}
