package dirs

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Identity returns a word that tells a directory from the others of its file system, and so from a copy of its files.
// It outlasts a reboot and a rename. A copy of the whole disk has the same.
func Identity(path string) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return fmt.Sprintf("%d-%d.%d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}
