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
	"github.com/tidemark/tidemark/internal/base/vmstate"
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
func checkVMStillFits(ctx context.Context, parent *layer.Chain, files []File) error {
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
	if replaced < 0 {
		return nil
	}
	if !keepsOldVM {
		state, err := findState(ctx, parent, func(name string) bool {
			isUsual := slices.ContainsFunc(savedVMs, func(vm savedVM) bool { return vm.state == name && inParent(vm.memory) })
			return carriesOver(name) && !isUsual
		})
		if state == "" {
			return err
		}
	}
	return fmt.Errorf("%w: the parent has a saved VM, which would be resumed with another %s; "+
		"push its memory and state too, or leave out the parent, or give --as-is if the VM still fits",
		api.DoesNotFit, files[replaced].Name)
}

// findState is vmstate.Find for a chain. It looks only into the files that are wanted.
func findState(ctx context.Context, chain *layer.Chain, wanted func(name string) bool) (string, error) {
	var files []vmstate.File
	for _, image := range slices.DeleteFunc(chain.Images(), (*layer.Image).Hidden) {
		file := vmstate.File{Name: image.Name, Size: image.Size}
		if wanted(image.Name) {
			file.ReadStart = func(p []byte) error { return readStart(ctx, chain, image, p) }
		}
		files = append(files, file)
	}
	return vmstate.Find(files)
}

// readStart fills p, which is all zeros, from the start of a file.
func readStart(ctx context.Context, chain *layer.Chain, image *layer.Image, p []byte) error {
	for piece := range image.Pieces(0, int64(len(p))) {
		if piece.Chunk == nil {
			continue
		}
		err := chain.Read(ctx, []*layer.Chunk{piece.Chunk}, func(_ *layer.Chunk, data []byte) error {
			copy(p[piece.Offset:], data[piece.Skip:][:piece.Length])
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNoOtherVM refuses a directory with a saved VM that a restore would leave there. It could be resumed on disks that it does not fit.
func checkNoOtherVM(chain *layer.Chain, dir string) error {
	if state := stateLeftIn(dir, chain); state != "" {
		return fmt.Errorf("%s has a saved VM, which would not fit this snapshot's files; remove its file %q, or use another directory", dir, state)
	}
	return nil
}

// stateLeftIn returns the name of such a VM's state, or "". What the caller cannot read, it cannot resume either.
func stateLeftIn(dir string, chain *layer.Chain) string {
	isThere := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	for _, vm := range savedVMs {
		hasMemory := isThere(vm.memory) || chain.Image(vm.memory) != nil
		if chain.Image(vm.state) == nil && isThere(vm.state) && hasMemory {
			return vm.state
		}
	}
	replacesAFile := slices.ContainsFunc(chain.Images(), func(image *layer.Image) bool { return isThere(image.Name) })
	if !replacesAFile {
		return ""
	}
	var files []vmstate.File
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() {
			continue
		}
		file := vmstate.File{Name: entry.Name(), Size: info.Size()}
		if chain.Image(file.Name) == nil {
			file.ReadStart = func(p []byte) error { peek(path, p); return nil }
		}
		files = append(files, file)
	}
	state, _ := vmstate.Find(files) // no read fails
	return state
}

// peek fills as much of p as it can from the start of a file.
func peek(path string, p []byte) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(p, 0)
	}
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
	if err := readStart(ctx, chain, image, record); err != nil {
		return err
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
