package firecracker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/volume"
)

// A diff has the pages that a VM has written since its last snapshot, or since it was started. It
// is right only on top of the memory that the VM had then. The functions in this file decide
// whether the volume has that memory.

// lostNote returns the path of a file with which the previous version recorded that a diff did not
// reach the volume.
func (c Capturer) lostNote(v *volume.Volume) string {
	return filepath.Join(c.Dir, fmt.Sprint(v.ID(), ".lost"))
}

// targetSuffix follows a process's ID in the name of a link that says to which volume its last
// snapshot went. That volume may have been closed since.
const targetSuffix = ".target"

func (c Capturer) targetNote(pid int) string {
	return filepath.Join(c.Dir, fmt.Sprint(pid, targetSuffix))
}

// noteTarget must be called before a snapshot, and after the volume has stopped expecting a diff.
func (c Capturer) noteTarget(v *volume.Volume, pid int) error {
	path := c.targetNote(pid)
	err := os.MkdirAll(c.Dir, 0o700)
	if err != nil {
		return err
	}
	_ = os.Remove(path + ".new") // a server that died may have left it
	err = os.Symlink(fmt.Sprint(v.ID()), path+".new")
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// wasSavedElsewhere reports whether a process's last snapshot may have gone to another volume.
func (c Capturer) wasSavedElsewhere(v *volume.Volume, pid int) bool {
	target, err := os.Readlink(c.targetNote(pid))
	return !errors.Is(err, fs.ErrNotExist) && target != fmt.Sprint(v.ID())
}

// forgetEnded removes the targetNote of each process that is gone. One that stays costs a later
// process with the same ID a full snapshot.
func (c Capturer) forgetEnded() {
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "*"+targetSuffix))
	for _, path := range paths {
		pid, err := strconv.Atoi(strings.TrimSuffix(filepath.Base(path), targetSuffix))
		if err == nil && unix.Kill(pid, 0) == unix.ESRCH {
			_ = os.Remove(path)
		}
	}
}

// identify returns a string that no other Firecracker has. A process ID is not enough, since it is
// reused, but each Firecracker makes a socket of its own.
func identify(pid int, socket string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(socket, &stat)
	if err != nil {
		return "", &fs.PathError{Op: "stat", Path: socket, Err: err}
	}
	return fmt.Sprintf("process %d device %d inode %d changed %d", pid, stat.Dev, stat.Ino, stat.Ctim.Nano()), nil
}

// diffFits reports whether a process's next diff belongs on the volume's memory.
func (c Capturer) diffFits(v *volume.Volume, pid int, identity string) bool {
	_, err := os.Lstat(c.lostNote(v))
	if !errors.Is(err, fs.ErrNotExist) || c.wasSavedElsewhere(v, pid) {
		return false
	}
	if writer := c.FS.MemoryWriter(v); writer != "" {
		return writer == identity
	}
	// This is the first snapshot, so the volume must still have the memory that the VM began with.
	// A VM that maps no memory file of ours may have booted, but may also have been loaded from
	// somewhere else.
	image := v.Mapped()
	memory := v.File(image.Name())
	isAsOpened := memory != nil && !memory.IsWritten() && v.Status().Head == image.Head()
	return isAsOpened && c.FS.ImagesMappedIn(pid)[image]
}

// noteArrival records that the volume has all of a process's memory. If that fails, the next
// snapshot is full.
func (c Capturer) noteArrival(v *volume.Volume, identity string) {
	_ = c.FS.SetMemoryWriter(v, identity)
	_ = os.Remove(c.lostNote(v))
}
