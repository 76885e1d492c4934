package cache

import (
	"os"

	"golang.org/x/sys/unix"
)

// preallocate takes room for a part of a file, if its file system can.
func preallocate(file *os.File, offset, size int64) {
	_ = unix.Fallocate(int(file.Fd()), 0, offset, size)
}
