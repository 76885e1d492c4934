package agent

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/internal/base/vmstate"
)

// mayHaveSavedVM reports whether a volume may have the memory of a VM that somebody could resume. A
// snapshot that was pushed has no description of its VMM, so its files and their users are the only signs.
func (a *agent) mayHaveSavedVM(v *volume.Volume) bool {
	hasMemory := v.Mapped() != nil || v.File(defaultMemory) != nil
	if hasMemory && v.File(vmm.StateFile) != nil {
		return true
	}
	// A Firecracker's state may even be outside the volume.
	return a.mayHaveVMMemory(v) && (a.fs.HasHadFirecracker(v) || hasRoomForState(v))
}

// mayHaveVMMemory reports whether a volume's memory file may be more than a VM's size, or plain data.
func (a *agent) mayHaveVMMemory(v *volume.Volume) bool {
	image := v.Mapped()
	if image == nil {
		return v.File(defaultMemory) != nil && a.fs.HasHadFirecracker(v)
	}
	return image.Head() != "" || a.fs.MemoryWriter(v) != "" && a.fs.HasHadFirecracker(v)
}

// hasRoomForState reports whether a volume with a memory file has enough others for a disk and a
// state, which can have any name.
func hasRoomForState(v *volume.Volume) bool {
	return len(shownFiles(v)) > 2
}

func shownFiles(v *volume.Volume) []*volume.File {
	return slices.DeleteFunc(v.Files(), func(file *volume.File) bool { return volumefs.IsHidden(file.Name()) })
}

const (
	// Cloud Hypervisor gives its files these names, and lets nobody choose others.
	cloudHypervisorMemory = "memory-ranges"
	cloudHypervisorState  = "state.json"
)

// findState is vmstate.Find for a volume. Without withUsual, the caller has said which VM the volume has, and takes care
// of vmm.StateFile. Only another file with a VMM's mark then counts.
func findState(ctx context.Context, v *volume.Volume, withUsual bool) (string, error) {
	if v.File(cloudHypervisorMemory) != nil && v.File(cloudHypervisorState) != nil {
		return cloudHypervisorState, nil
	}
	var files []vmstate.File
	for _, file := range shownFiles(v) {
		read := func(p []byte) error {
			if _, err := file.ReadAt(ctx, p, 0); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		}
		files = append(files, vmstate.File{Name: file.Name(), Size: file.Size(), ReadStart: read, Fresh: !withUsual && file.Name() == vmm.StateFile})
	}
	if withUsual {
		// A file of no known format is only a suspect, and cannot be older than disks that nobody has written.
		suspect, err := vmstate.Find(files)
		isOtherWrite := func(file *volume.File) bool { return file.Name() != suspect && file.IsWritten() }
		if suspect == "" || slices.ContainsFunc(v.Files(), isOtherWrite) {
			return suspect, err
		}
	}
	return vmstate.FindMarked(files)
}

// refuseOtherState is for a checkpoint that captures a VM. That replaces only vmm.StateFile, so a state
// of another name would stay behind beside newer memory and disks, and somebody could resume it.
func refuseOtherState(ctx context.Context, v *volume.Volume) error {
	state, err := findState(ctx, v, false)
	if state != "" {
		return api.Errorf(api.InvalidArgument, "volume %s has the state of a saved VM, which would not fit this checkpoint; "+
			"remove %s, and resume the checkpoint from its file %s", v.Name(), state, vmm.StateFile)
	}
	return err
}

// refuseSavedVM returns an error if a checkpoint of a volume's files alone could pair a saved VM with newer disks.
func (a *agent) refuseSavedVM(ctx context.Context, v *volume.Volume) error {
	const danger = "the memory and the state of a saved VM, which would be older than its disks"
	if a.mayHaveSavedVM(v) {
		return api.Errorf(api.InvalidArgument, "volume %s may have %s; "+
			"name its VMM with --firecracker or --qmp, leave the VM out with --no-vm, or give --as-is if you have made the files match", v.Name(), danger)
	}
	state, err := findState(ctx, v, true)
	if state != "" {
		return api.Errorf(api.InvalidArgument, "volume %s may have %s; remove %s, or give --as-is if the files match or are no VM's", v.Name(), danger, state)
	}
	return err
}
