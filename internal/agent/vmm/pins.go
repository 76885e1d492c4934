package vmm

import (
	"fmt"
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

// bufferedFileSystems pin a reader's pages only for O_DIRECT. Others, such as those of FUSE, may choose to do it for any read.
var bufferedFileSystems = []string{
	"ext4", "xfs", "btrfs", "zfs", "erofs", "squashfs", "nfs", "nfs4", "overlay",
	"tmpfs", "rootfs", "devtmpfs", "devpts", "proc", "sysfs", "cgroup2",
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
	ours := fmt.Sprintf("%d:%d", unix.Major(files.Device), unix.Minor(files.Device))
	isDirect := map[string]bool{} // the mounts of sockets and pipes are not listed
	for _, mount := range mounts {
		isDirect[strconv.Itoa(mount.MountID)] = mount.MajorMinorVer != ours && !slices.Contains(bufferedFileSystems, mount.FSType)
	}
	descriptors, err := process.FileDescriptorsInfo()
	if err != nil {
		return true
	}
	return slices.ContainsFunc(descriptors, func(d procfs.ProcFDInfo) bool {
		flags, _ := strconv.ParseInt(d.Flags, 8, 64) // the kernel has written it
		return flags&unix.O_DIRECT != 0 || isDirect[d.MntID]
	})
}
