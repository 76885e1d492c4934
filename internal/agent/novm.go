package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
	"github.com/tidemark/tidemark/layer"
)

// maxStateBytes bounds the files that a checkpoint without the VM has to copy.
const maxStateBytes = 256 << 20

// vmFiles are the files without which a volume's memory cannot be resumed.
var vmFiles = []string{vmm.StateFile, vmm.DescriptionFile}

// noVMFile is an empty file that a checkpoint without the VM leaves behind. It says that none of the
// other files is a state, until somebody saves a VM by hand.
const noVMFile = layer.HiddenPrefix + "no-vm"

// A stateSum is a hash of a volume's vmFiles.
type stateSum [sha256.Size]byte

// captureWithoutVM takes a checkpoint of the disks alone. Its memory file is all zeros, and only gives the
// next VM its size. The volume keeps the state file, because the checkpoint may fail.
func (sv *savedVMs) captureWithoutVM(ctx context.Context, v *volume.Volume) (captured, error) {
	checkpoint, err := sv.a.fs.Freeze(ctx, v)
	if err != nil {
		return captured{}, err
	}
	if err := sv.refuseStateThatStays(ctx, checkpoint); err != nil {
		checkpoint.Discard()
		return captured{}, err
	}
	// What is removed from a checkpoint leaves the volume too, unless it has been written since the
	// freeze. So we write the files again, with the bytes that they have.
	sum, err := sv.readVMFiles(ctx, v, true)
	memory := vmMemoryOf(v)
	if err == nil {
		err = sv.a.fs.Exclusively(v, memory, func(file *volume.File) error { return checkpoint.Keep(ctx, file) })
	}
	if err == nil {
		err = leaveOutVMFiles(checkpoint)
	}
	if err != nil {
		checkpoint.Discard()
		return captured{}, err
	}
	return captured{checkpoint: checkpoint, leftOut: &sum, omit: memory}, nil
}

// refuseStateThatStays returns an error if leaveOutVMFiles may not rid a checkpoint of its saved VM.
func (sv *savedVMs) refuseStateThatStays(ctx context.Context, checkpoint *volume.Checkpoint) error {
	v := checkpoint.Volume()
	names, err := shownNames(checkpoint)
	if err != nil {
		return err
	}
	otherState, err := findOtherState(ctx, checkpoint)
	if otherState != "" || sv.mayHaveUnknownState(v, names) {
		return api.Errorf(api.InvalidArgument,
			"volume %s may have a saved VM, but has no file called %s to leave out; remove its state yourself if it has one, and give --as-is",
			v.Name(), vmm.StateFile)
	}
	return err
}

func leaveOutVMFiles(checkpoint *volume.Checkpoint) error {
	for _, name := range vmFiles {
		if err := checkpoint.RemoveFile(name); err != nil {
			return err
		}
	}
	if checkpoint.Volume().File(noVMFile) != nil {
		return nil
	}
	return checkpoint.SetFile(noVMFile, nil)
}

// vmMemoryOf returns the name of the file that has a VM's memory, or "". A file that is not mapped may be
// plain data, unless there is or has been a state beside it.
func vmMemoryOf(v *volume.Volume) string {
	if v.Mapped() != nil {
		return v.Mapped().Name()
	}
	if v.File(vmm.StateFile) != nil {
		return defaultMemory
	}
	return v.OmittedFile()
}

// mayHaveUnknownState reports whether a volume may have a VM's state under another name than the usual one.
func (sv *savedVMs) mayHaveUnknownState(v *volume.Volume, names []string) bool {
	if slices.Contains(names, vmm.StateFile) || sv.a.vms.Of(v).VMM.Socket.QMP != "" {
		return false
	}
	isKnownToHaveNone := v.File(noVMFile) != nil && sv.a.fs.MemoryWriter(v) != volumefs.UnknownWriter
	return !isKnownToHaveNone && sv.mayHaveVMMemory(v) && hasRoomForState(names)
}

// dropVM removes from a volume the saved VM that a published checkpoint has left out, so that the
// volume boots as its snapshot does. It keeps a VM that has been saved since.
func (sv *savedVMs) dropVM(ctx context.Context, v *volume.Volume, leftOut stateSum) error {
	unlock, err := sv.a.lockCapture(ctx, v)
	if err != nil {
		return err
	}
	defer unlock()
	sum, err := sv.readVMFiles(ctx, v, false)
	if err != nil || sum != leftOut {
		return err
	}
	return errors.Join(sv.a.fs.RemoveFile(v, vmm.StateFile), sv.a.fs.RemoveFile(v, vmm.DescriptionFile))
}

// readVMFiles hashes a volume's vmFiles. With rewrite, it also writes back all that it reads.
func (sv *savedVMs) readVMFiles(ctx context.Context, v *volume.Volume, rewrite bool) (stateSum, error) {
	hash := sha256.New()
	for _, name := range vmFiles {
		err := sv.a.fs.Exclusively(v, name, func(file *volume.File) error {
			fmt.Fprintln(hash, name, file.Size())
			return readThrough(ctx, file, hash, rewrite)
		})
		if err != nil {
			return stateSum{}, fmt.Errorf("keeping %s until the checkpoint is durable: %w", name, err)
		}
	}
	return stateSum(hash.Sum(nil)), nil
}

func readThrough(ctx context.Context, file *volume.File, to io.Writer, rewrite bool) error {
	size := file.Size()
	if size > maxStateBytes {
		return fmt.Errorf("it has more than %d MiB; remove it first", maxStateBytes>>20)
	}
	if size == 0 && rewrite {
		return file.Truncate(0)
	}
	buffer := make([]byte, min(size, 1<<20))
	for offset := int64(0); offset < size; offset += int64(len(buffer)) {
		n, err := file.ReadAt(ctx, buffer, offset)
		if err != nil && err != io.EOF {
			return err
		}
		_, err = to.Write(buffer[:n])
		if err == nil && rewrite {
			_, err = file.WriteAt(ctx, buffer[:n], offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
