package volumefs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// The functions in this file find out how a VMM uses a volume without touching the mount, for
// which the server would have to wait on an isolated thread.

// VolumesOpenIn returns the volumes of which a process has a writable file open.
// It is empty if the process cannot be inspected.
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
			volumes[f.directory.volume] = true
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
