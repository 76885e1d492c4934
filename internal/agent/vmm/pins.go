package vmm

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// The kernel can pin a page and write to it later, past the page tables. Pinning counts as a write, but the write
// itself does not. So a page that is pinned when we protect it may change unnoticed, until its pin ends.

// checkLastingPins returns an error if a process may have pages that stay pinned, as for a device that it drives itself.
func checkLastingPins(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	// VFIO counts its pins as locked memory.
	if err == nil && status.VmPin+status.VmLck > 0 {
		return fmt.Errorf("process %d has pinned or locked memory", pid)
	}
	return err
}

// bufferedFileSystems pin a reader's pages only for O_DIRECT. Others may do it for any read, such as those of FUSE,
// an overlay on one of those, or ZFS with direct=always.
var bufferedFileSystems = []string{
	"ext4", "xfs", "btrfs", "erofs", "squashfs", "nfs", "nfs4",
	"tmpfs", "rootfs", "devtmpfs", "proc", "sysfs", "cgroup2",
}

// MayReadDirectly reports whether a process has a file whose reads may pin its pages. It says yes if it cannot tell.
func MayReadDirectly(pid int, files Files) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return true
	}
	mounts, err := process.MountInfo()
	if err != nil {
		return true
	}
	// A mount is not listed if it is outside the process's root, or has been detached.
	isBuffered := map[string]bool{}
	for _, mount := range mounts {
		isBuffered[strconv.Itoa(mount.MountID)] = slices.Contains(bufferedFileSystems, mount.FSType)
	}
	descriptors, err := process.FileDescriptorsInfo()
	if err != nil {
		return true
	}
	return slices.ContainsFunc(descriptors, func(d procfs.ProcFDInfo) bool {
		flags, _ := strconv.ParseInt(d.Flags, 8, 64) // the kernel has written it
		switch {
		case flags&unix.O_DIRECT != 0:
			return true
		case flags&unix.O_ACCMODE == unix.O_WRONLY, isBuffered[d.MntID]:
			return false
		}
		return mayBeOthersDisk(fmt.Sprintf("/proc/%d/fd/%s", pid, d.FD), files)
	})
}

// mayBeOthersDisk reports whether the descriptor at some path in /proc may be a disk outside the agent's mount.
func mayBeOthersDisk(path string, files Files) bool {
	target, _ := os.Readlink(path) // if that fails, so does identifyFile
	id, kind, err := identifyFile(path)
	if err != nil {
		isClosed := err == unix.ENOENT
		return !isClosed
	}
	return canBeDisk(kind, target) && id.device != files.Device
}
