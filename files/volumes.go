package files

import (
	"fmt"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

// fuseMagic is how statfs names every FUSE file system.
const fuseMagic = 0x65735546

// isInVolume reports whether an agent serves the file. Its holes are then zeros, and never mean "as in the parent".
func isInVolume(path string) (inVolume, known bool) {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if unix.Stat(path, &stat) != nil || unix.Statfs(path, &system) != nil || system.Type != fuseMagic {
		return false, true // opening it reports any error
	}
	device := fmt.Sprintf("%d:%d", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev)))
	mounts, _ := procfs.GetMounts()
	i := slices.IndexFunc(mounts, func(m *procfs.MountInfo) bool { return m.MajorMinorVer == device })
	return i >= 0 && mounts[i].FSType == "fuse.tidemark", i >= 0
}

// withVolumesWhole marks the files that lie in volumes as whole, and refuses them as diffs.
func withVolumesWhole(files []File) ([]File, error) {
	files = slices.Clone(files)
	for i, f := range files {
		inVolume, known := isInVolume(f.Path)
		if f.Diff && !known {
			return nil, fmt.Errorf("%w: cannot tell what the holes of %s mean, because /proc/self/mountinfo lacks its FUSE mount", api.InvalidArgument, f.Path)
		}
		if !inVolume {
			continue
		}
		if f.Diff {
			return nil, fmt.Errorf("%w: %s cannot be a diff, because a volume does not tell holes from written zeros; push it whole, or write the diff outside the volume", api.InvalidArgument, f.Path)
		}
		files[i].Whole = true
	}
	return files, nil
}
