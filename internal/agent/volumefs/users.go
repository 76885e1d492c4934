package volumefs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// The functions in this file find out how a VMM uses a volume without touching the mount, for
// which the server would have to wait on an isolated thread.

// VolumesOpenIn returns the volumes of which a process has a writable file open, and whether it has
// opened any of those for writing. It is empty if the process cannot be inspected.
func (fs *FS) VolumesOpenIn(pid int) map[*volume.Volume]bool {
	volumes := map[*volume.Volume]bool{}
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, descriptor := range descriptors {
		info, _ := os.ReadFile(descriptor) // it may have been closed meanwhile
		_, rest, _ := strings.Cut(string(info), "\nino:")
		var inode uint64
		_, _ = fmt.Sscan(rest, &inode) // no node has the ID 0
		// Node IDs are long hashes, so the inodes of other file systems do not match them.
		if f, isFile := fs.node(inode).(*file); isFile {
			_, rest, _ := strings.Cut(string(info), "\nflags:")
			flags := unix.O_RDWR // unless it says otherwise
			_, _ = fmt.Sscanf(rest, "%o", &flags)
			volumes[f.directory.volume] = volumes[f.directory.volume] || flags&unix.O_ACCMODE != unix.O_RDONLY
		}
	}
	return volumes
}

// ImagesMappedIn returns the memory files that a process maps. It is empty if the process cannot be
// inspected.
func (fs *FS) ImagesMappedIn(pid int) map[*volume.Image]bool {
	images := map[*volume.Image]bool{}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return images
	}
	areas, _ := process.ProcMaps()
	for _, area := range areas {
		if i, isImage := fs.node(area.Inode).(*image); isImage && area.Dev == fs.o.Device {
			images[i.content] = true
		}
	}
	return images
}

// DescribeUse says what shows that a VM may be running on a volume, or returns "".
func (fs *FS) DescribeUse(v *volume.Volume) string {
	d := fs.directoryOf(v)
	if d == nil {
		return ""
	}
	for _, f := range d.allFiles() {
		if fs.isKnownToBeOpen(f) && !fs.hasOnlyLostHandles(f.id) {
			return fmt.Sprintf("a process has %s open for reading and writing", fs.pathOf(f))
		}
	}
	if fs.isSoleImageOpen(d) && !fs.imageHasOnlyLostHandles(d) {
		return fmt.Sprintf("a process has %s open or mapped", fs.imagePath(d))
	}
	if fs.RunningFirecracker(v) != 0 {
		return "its Firecracker is running"
	}
	if fs.hasSharedDrive(v) {
		return "a Firecracker has one of its files open"
	}
	return ""
}

// isSoleImageOpen reports whether a process uses a memory file that no other volume has. The kernel
// does not say through which volume a shared one was opened.
func (fs *FS) isSoleImageOpen(d *directory) bool {
	if d.image == nil {
		return false
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return len(d.image.paths) == 1 && fs.o.Handles.Uses(d.image.content.ID())
}
