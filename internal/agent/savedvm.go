package agent

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/internal/base/vmstate"
)

// A fileSource is a volume or a checkpoint. Only a checkpoint's files cannot change after they have been judged.
type fileSource interface {
	Contents() (volume.Contents, error)
}

// savedVMs keeps a checkpoint that captures no VM from having a saved one that no longer fits its disks.
type savedVMs struct{ a *agent }

// shownSizes returns the sizes of the files other than Tidemark's own.
func shownSizes(contents volume.Contents) map[string]int64 {
	sizes := contents.Sizes()
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return volumefs.IsHidden(name) })
	return sizes
}

// shownNames returns the names of a checkpoint's files, other than Tidemark's own.
func shownNames(checkpoint *volume.Checkpoint) ([]string, error) {
	contents, err := checkpoint.Contents()
	if err != nil {
		return nil, err
	}
	defer contents.Release()
	return slices.Collect(maps.Keys(shownSizes(contents))), nil
}

// mayHaveSavedVM reports whether some files of a volume may have the memory of a VM that somebody could resume. A
// snapshot that was pushed has no description of its VMM, so its files and their users are the only signs.
func (sv *savedVMs) mayHaveSavedVM(v *volume.Volume, names []string) bool {
	hasMemory := v.Mapped() != nil || slices.Contains(names, defaultMemory)
	if hasMemory && slices.Contains(names, vmm.StateFile) {
		return true
	}
	// A Firecracker's state may even be outside the volume.
	return sv.mayHaveVMMemory(v) && (sv.a.fs.HasHadFirecracker(v) || hasRoomForState(names))
}

// mayHaveVMMemory reports whether a volume's memory file may be more than a VM's size, or plain data.
func (sv *savedVMs) mayHaveVMMemory(v *volume.Volume) bool {
	image := v.Mapped()
	if image == nil {
		return v.File(defaultMemory) != nil && sv.a.fs.HasHadFirecracker(v)
	}
	return image.Head() != "" || sv.a.fs.MemoryWriter(v) != "" && sv.a.fs.HasHadFirecracker(v)
}

// hasRoomForState reports whether a volume with a memory file has enough others for a disk and a
// state, which can have any name.
func hasRoomForState(names []string) bool { return len(names) > 2 }

const (
	// Cloud Hypervisor gives its files these names, and lets nobody choose others.
	cloudHypervisorMemory = "memory-ranges"
	cloudHypervisorState  = "state.json"
)

// findState returns the name of a file that may be a VM's state, or "". It passes over the file called ignored.
func findState(ctx context.Context, source fileSource, find func([]vmstate.File) (string, error), ignored string) (string, error) {
	contents, err := source.Contents()
	if err != nil {
		return "", err
	}
	defer contents.Release()
	sizes := shownSizes(contents)
	names := slices.Sorted(maps.Keys(sizes))
	if slices.Contains(names, cloudHypervisorMemory) && slices.Contains(names, cloudHypervisorState) {
		return cloudHypervisorState, nil
	}
	var files []vmstate.File
	for _, name := range names {
		file := describeFile(ctx, contents, name, sizes[name])
		file.Fresh = name == ignored
		files = append(files, file)
	}
	return find(files)
}

func describeFile(ctx context.Context, contents volume.Contents, name string, size int64) vmstate.File {
	file := vmstate.File{Name: name, Size: size, Changed: contents.IsChanged(name), ReadStart: func(p []byte) error {
		if _, err := contents.ReadAt(ctx, name, p, 0); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}}
	if saved := contents.SavedSize(name); file.Changed && saved > 0 {
		file.OtherVersion = &vmstate.File{Name: name, Size: saved, ReadStart: func(p []byte) error { return contents.ReadSaved(ctx, name, p, 0) }}
	}
	return file
}

// findOtherState is for a caller who has said which VM the volume has, and takes care of vmm.StateFile. Such a caller
// cannot give --as-is, so only a file with a VMM's mark counts.
func findOtherState(ctx context.Context, source fileSource) (string, error) {
	return findState(ctx, source, vmstate.FindMarked, vmm.StateFile)
}

// refuseOtherState is for a checkpoint that captures a VM. That replaces only vmm.StateFile, so a state
// of another name would stay behind beside newer memory and disks, and somebody could resume it.
func refuseOtherState(ctx context.Context, v *volume.Volume, source fileSource) error {
	state, err := findOtherState(ctx, source)
	if state != "" {
		return api.Errorf(api.InvalidArgument, "volume %s has the state of a saved VM, which would not fit this checkpoint; "+
			"remove %s, and resume the checkpoint from its file %s", v.Name(), state, vmm.StateFile)
	}
	return err
}

// refuseSavedVM returns an error if a checkpoint of a volume's files alone could pair a saved VM with newer disks.
func (sv *savedVMs) refuseSavedVM(ctx context.Context, checkpoint *volume.Checkpoint) error {
	const danger = "the memory and the state of a saved VM, which would be older than its disks"
	v := checkpoint.Volume()
	names, err := shownNames(checkpoint)
	if err != nil {
		return err
	}
	if sv.mayHaveSavedVM(v, names) {
		return api.Errorf(api.InvalidArgument, "volume %s may have %s; "+
			"name its VMM with --firecracker or --qmp, leave the VM out with --no-vm, or give --as-is if you have made the files match", v.Name(), danger)
	}
	state, err := findState(ctx, checkpoint, vmstate.Find, "")
	if state != "" {
		return api.Errorf(api.InvalidArgument, "volume %s may have %s; remove %s, or give --as-is if the files match or are no VM's", v.Name(), danger, state)
	}
	return err
}
