package fusedev

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/isolated"
)

// ErrUnreachable means that a path does not lead to the expected file, as after an unmount.
var ErrUnreachable = errors.New("the file cannot be reached by its path")

// Sync has the kernel write back the dirty pages of a file in the server's own mount. The file at path must
// have the given device and inode numbers. Sync returns a bare unix.Errno only if fsync itself has failed.
func Sync(path string, device, inode uint64) error {
	return isolated.Do(func() error { return syncFile(path, device, inode) })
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
