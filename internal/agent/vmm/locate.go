package vmm

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A fileID is the device and inode numbers of a file.
type fileID struct{ device, inode uint64 }

// identifyFile sends no request to a FUSE server for the file itself.
func identifyFile(path string) (id fileID, kind uint16, err error) {
	var stat unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_TYPE, &stat)
	return fileID{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, stat.Mode & unix.S_IFMT, err
}

// maxLinks is the most symbolic links that the kernel follows in one path.
const maxLinks = 40

// locate returns the file to which a path now leads in another process, or zeros if it cannot tell.
//
// It takes one step at a time, and stops at the first directory of our own mount, for which the
// server must not wait. The mount has no links, so the path ends there unless it goes up again.
// The result is then that directory, and the name of the file below it.
func locate(pid int, path string, mount uint64) (id fileID, name string) {
	root := fmt.Sprintf("/proc/%d/root", pid)
	reached := fmt.Sprintf("/proc/%d/cwd", pid)
	if strings.HasPrefix(path, "/") {
		reached = root
	}
	steps := strings.Split(path, "/")
	for links := 0; links <= maxLinks; {
		id, _, err := identifyFile(reached)
		switch {
		case err != nil, id.device == mount && slices.Contains(steps, ".."):
			return fileID{}, ""
		case id.device == mount, len(steps) == 0:
			return id, filepath.Base(strings.Join(steps, "/"))
		}
		next := reached + "/" + steps[0]
		steps = steps[1:]
		target, err := os.Readlink(next)
		if err != nil {
			reached = next
			continue
		}
		links++
		steps = append(strings.Split(target, "/"), steps...)
		if strings.HasPrefix(target, "/") {
			reached = root
		}
	}
	return fileID{}, ""
}
