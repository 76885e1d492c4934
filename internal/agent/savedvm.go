package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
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

	// memoryUnit divides the size of every VM's memory.
	memoryUnit = 1 << 20
	// maxStateCandidates bounds the files that one checkpoint looks into.
	maxStateCandidates = 64
	// magicWithin is how near to the start of a state its magic number is.
	magicWithin = 32
)

// stateMagics mark the states of Firecracker on x86 and on Arm, and the stream of QEMU.
var stateMagics = []string{"\x00\x00\x64\x86\x84\x19\x10\x07", "\x00\x00\xaa\xaa\x84\x19\x10\x07", "QEVM\x00\x00\x00\x03"}

// findState returns the name of a file that a known VMM has written as a VM's state, if another file
// could be that VM's memory. It needs neither to have the usual name, and leaves out vmm.StateFile
// unless withUsual is set. It returns "" if there is none.
func findState(ctx context.Context, v *volume.Volume, withUsual bool) (string, error) {
	if v.File(cloudHypervisorMemory) != nil && v.File(cloudHypervisorState) != nil {
		return cloudHypervisorState, nil
	}
	var candidates []*volume.File
	hasMemory := false
	for _, file := range shownFiles(v) {
		switch size := file.Size(); {
		case size == 0, file.Name() == vmm.StateFile && !withUsual:
		case size%memoryUnit == 0:
			hasMemory = true
		case size <= maxStateBytes:
			candidates = append(candidates, file)
		}
	}
	if !hasMemory || !hasRoomForState(v) {
		return "", nil
	}
	for _, file := range candidates[:min(len(candidates), maxStateCandidates)] {
		start := make([]byte, magicWithin)
		_, err := file.ReadAt(ctx, start, 0)
		if err != nil && err != io.EOF && !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("checking whether %s is the state of a VM: %w", file.Name(), err)
		}
		if slices.ContainsFunc(stateMagics, func(magic string) bool { return bytes.Contains(start, []byte(magic)) }) {
			return file.Name(), nil
		}
	}
	return "", nil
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
		return api.Errorf(api.InvalidArgument, "volume %s has %s; remove %s, or give --as-is if you have made the files match", v.Name(), danger, state)
	}
	return err
}
