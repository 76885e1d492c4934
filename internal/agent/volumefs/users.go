package volumefs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// The functions in this file find out how a VMM uses a volume without touching the mount, for
// which the server would have to wait on an isolated thread.

// VolumesOpenIn returns the volumes of which a process has a writable file open or mapped, and whether it can
// write to any of those. It is empty if the process cannot be inspected.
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
	for _, area := range fs.areasOf(pid) { // Firecracker keeps no descriptor of its persistent memory.
		if f, isFile := fs.node(area.Inode).(*file); isFile {
			volumes[f.directory.volume] = volumes[f.directory.volume] || area.Perms.Shared && area.Perms.Write
		}
	}
	return volumes
}

// areasOf returns a process's mappings of the mount's files.
func (fs *FS) areasOf(pid int) []*procfs.ProcMap {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	areas, _ := process.ProcMaps()
	return slices.DeleteFunc(areas, func(area *procfs.ProcMap) bool { return area.Dev != fs.o.Device })
}

// ImagesMappedIn returns the memory files that a process maps. It is empty if the process cannot be
// inspected.
func (fs *FS) ImagesMappedIn(pid int) map[*volume.Image]bool {
	images := map[*volume.Image]bool{}
	for _, area := range fs.areasOf(pid) {
		if i, isImage := fs.node(area.Inode).(*image); isImage {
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
	return fs.DescribeOtherVM(v, 0)
}

// DescribeOtherVM says what shows that a VM needs a volume's files, apart from the VMs of some processes, or returns "".
// A process that only reads, and is no VMM, does not count.
func (fs *FS) DescribeOtherVM(v *volume.Volume, except ...int) string {
	for _, o := range fs.openersOf(v) { // These count even if they cannot be inspected.
		if !slices.Contains(except, o.pid) {
			return fmt.Sprintf("the Firecracker with process ID %d has opened one of its files", o.pid)
		}
	}
	d := fs.directoryOf(v)
	if d == nil || !slices.ContainsFunc(d.allFiles(), (*file).mayHaveReaders) {
		return ""
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return fmt.Sprintf("the readers of its files cannot be listed: %v", err)
	}
	for _, p := range processes {
		if !slices.Contains(except, p.PID) && isVMM(p) && fs.hasFileOf(p.PID, v) {
			return fmt.Sprintf("the VMM with process ID %d has one of its files open", p.PID)
		}
	}
	return ""
}

func (fs *FS) hasFileOf(pid int, v *volume.Volume) bool {
	_, isOpen := fs.VolumesOpenIn(pid)[v]
	return isOpen
}

// isVMM reports whether a process is a Firecracker or a QEMU, or has a VM in KVM.
func isVMM(p procfs.Proc) bool {
	program, _ := p.Executable() // the process may have exited
	if strings.HasPrefix(filepath.Base(program), "qemu-system") || isFirecracker(p.PID) {
		return true
	}
	targets, _ := p.FileDescriptorTargets()
	return slices.Contains(targets, "anon_inode:kvm-vm")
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
