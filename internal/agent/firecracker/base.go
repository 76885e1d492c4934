package firecracker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/volume"
)

// A diff has the pages that a VM has written since its last snapshot, or since it was started. It
// is right only on top of the memory that the VM had then. The functions in this file decide
// whether the volume has that memory.

// ownerNote returns the path of a file that names the process whose last snapshot the volume has.
// It is empty if the volume's memory may be no process's, as after a diff that did not reach the
// volume. An earlier release made the file only in that case, hence its name.
func (c Capturer) ownerNote(v *volume.Volume) string {
	return filepath.Join(c.Dir, fmt.Sprint(v.ID(), ".lost"))
}

// identify returns a string that no other Firecracker has. A process ID is not enough, since it is
// reused and may be hidden from us, but each Firecracker makes a socket of its own.
func identify(pid int, socket string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(socket, &stat)
	if err != nil {
		return "", &fs.PathError{Op: "stat", Path: socket, Err: err}
	}
	return fmt.Sprintf("process %d device %d inode %d changed %d\n", pid, stat.Dev, stat.Ino, stat.Ctim.Nano()), nil
}

// diffFits reports whether a process's next diff belongs on the volume's memory.
func (c Capturer) diffFits(v *volume.Volume, pid int, identity string) bool {
	owner, err := os.ReadFile(c.ownerNote(v))
	if !errors.Is(err, fs.ErrNotExist) {
		return string(owner) == identity
	}
	// This is the first snapshot, so the volume must still have the memory that the VM began with.
	image := v.Mapped()
	memory := v.File(image.Name())
	if memory == nil || memory.IsWritten() || v.Status().Head != image.Head() {
		return false
	}
	mapped := c.FS.ImagesMappedIn(pid)
	if mapped[image] {
		return true
	}
	// A VM that boots maps no memory file, and begins with zeros, as a volume with no head does.
	return len(mapped) == 0 && image.Head() == ""
}

// setOwner writes the ownerNote. A note that is only half written names no process.
func (c Capturer) setOwner(v *volume.Volume, identity string) error {
	err := os.MkdirAll(c.Dir, 0o700)
	if err != nil {
		return err
	}
	return os.WriteFile(c.ownerNote(v), []byte(identity), 0o600)
}
