package files

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// isInVolume reports whether an agent serves the file. Its holes are then zeros, and never mean "as in the parent".
func isInVolume(path string) bool {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return false // opening it reports the error
	}
	device := fmt.Sprintf("%d:%d", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev)))
	mounts, _ := procfs.GetMounts() // no agent runs without /proc
	return slices.ContainsFunc(mounts, func(m *procfs.MountInfo) bool { return m.MajorMinorVer == device && m.FSType == "fuse.tidemark" })
}

// withVolumesWhole marks the files that lie in volumes as whole.
func withVolumesWhole(files []File) []File {
	files = slices.Clone(files)
	for i, f := range files {
		if !f.Whole && isInVolume(f.Path) {
			files[i].Diff, files[i].Whole = false, true
		}
	}
	return files
}
