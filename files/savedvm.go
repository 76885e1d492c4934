package files

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// These files of a snapshot make up a saved VM. Only the agent writes vmmFile, which says on which
// VMM and processor the VM can be resumed.
const (
	stateFile  = "state"
	memoryFile = "memory"
	vmmFile    = layer.HiddenPrefix + "vmm"
)

// A savedVM names the files of a saved VM.
type savedVM struct{ state, memory string }

// savedVMs has the usual names, and those that Cloud Hypervisor gives its files.
var savedVMs = []savedVM{{stateFile, memoryFile}, {"state.json", "memory-ranges"}}

// checkVMStillFits refuses a push that would change a file under a saved VM. The guest has its
// disks cached in its memory, so it would corrupt a disk that was replaced while it slept.
func checkVMStillFits(parent *layer.Chain, files []File) error {
	inParent := func(name string) bool { return parent.Image(name) != nil }
	carriesOver := func(name string) bool {
		return inParent(name) && !slices.ContainsFunc(files, func(f File) bool { return f.Name == name })
	}
	keepsOldVM := slices.ContainsFunc(savedVMs, func(vm savedVM) bool { return carriesOver(vm.state) && carriesOver(vm.memory) })
	// Whoever pushes their own VMs may know that one of the two has not changed. The agent's were saved together.
	if inParent(vmmFile) && inParent(stateFile) {
		keepsOldVM = carriesOver(stateFile) || carriesOver(memoryFile)
	}
	replaced := slices.IndexFunc(files, func(f File) bool { return inParent(f.Name) })
	if !keepsOldVM || replaced < 0 {
		return nil
	}
	return fmt.Errorf("%w: the parent has a saved VM, which would be resumed with another %s; "+
		"push its memory and state too, or leave out the parent, or give --as-is if the VM still fits",
		api.DoesNotFit, files[replaced].Name)
}

// checkNoOtherVM refuses a directory with a saved VM that a restore would leave there. It could be resumed on disks that it does not fit.
func checkNoOtherVM(chain *layer.Chain, dir string) error {
	isThere := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	for _, vm := range savedVMs {
		hasMemory := isThere(vm.memory) || chain.Image(vm.memory) != nil
		if chain.Image(vm.state) == nil && isThere(vm.state) && hasMemory {
			return fmt.Errorf("%s has a saved VM, which would not fit this snapshot's files; remove its file %q, or use another directory", dir, vm.state)
		}
	}
	return nil
}

// A restored state file keeps the snapshot's vmmFile in an extended attribute, from which a push
// takes it again. The attribute begins with the SHA-256 of the state, so that it is ignored once
// another VM has been saved over that file.
const (
	vmmAttribute    = "user.tidemark.vmm"
	maxVMMAttribute = 64 << 10
)

// attachVMM gives a restored state file its attribute. A file system that cannot keep it still
// gets the right files, so that is only logged.
func attachVMM(ctx context.Context, chain *layer.Chain, state *os.File, size int64) error {
	image := chain.Image(vmmFile)
	if image == nil || image.Size > maxVMMAttribute {
		return nil
	}
	sum, err := sumOf(state, size)
	if err != nil {
		return err
	}
	record := make([]byte, image.Size)
	for chunks, pieces := range reads(image) {
		err := chain.Read(ctx, chunks, func(c *layer.Chunk, data []byte) error {
			for _, p := range pieces[c] {
				copy(record[p.Offset:], data[p.Skip:][:p.Length])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := unix.Fsetxattr(int(state.Fd()), vmmAttribute, append(sum, record...), 0); err != nil {
		slog.Warn("the state file cannot keep the record of its VMM, so a push of it is not checked before a resume", "error", err)
	}
	return nil
}

// attachedVMM returns the vmmFile that a restore has left on a state file, or nil.
func attachedVMM(state *os.File, size int64) (*layer.Input, error) {
	value := make([]byte, maxVMMAttribute)
	n, err := unix.Fgetxattr(int(state.Fd()), vmmAttribute, value)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("reading the record of the VMM from %s: %w", state.Name(), err)
	}
	sum, err := sumOf(state, size)
	if err != nil {
		return nil, err
	}
	record, current := bytes.CutPrefix(value[:n], sum)
	if !current || len(record) == 0 {
		return nil, nil
	}
	length := int64(len(record))
	return &layer.Input{Name: vmmFile, Size: length, Data: bytes.NewReader(record), Extents: []layer.Extent{{Length: length}}, Whole: true}, nil
}

func sumOf(file *os.File, size int64) ([]byte, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(file, 0, size))
	return hash.Sum(nil), err
}
