package volumefs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/volume"
)

// The agent must not open its own mount: if it were killed while it waited for itself, it could not
// exit, and its successor could not start. The functions in this file find out how a VMM uses a
// volume without touching the mount.

// DiffSyncs returns how often this server has seen a volume's memory diff synced.
func (fs *FS) DiffSyncs(v *volume.Volume) int64 {
	d, exists := fs.node(nodeID(v.ID(), "")).(*directory)
	if !exists {
		return 0
	}
	return d.diffSyncs.Load()
}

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
