package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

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
func checkVMStillFits(ctx context.Context, parent *layer.Chain, files []File, inputs []layer.Input) error {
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
	what := "has a saved VM"
	if !keepsOldVM {
		var all []vmstate.File
		for _, image := range slices.DeleteFunc(parent.Images(), (*layer.Image).Hidden) {
			file := inChain(ctx, parent, image)
			file.Fresh = !carriesOver(image.Name) || image.Name == usualState(inParent)
			if i := slices.IndexFunc(files, func(f File) bool { return f.Name == image.Name }); i >= 0 {
				file.Changed = true
				file.OtherVersion = inPush(inputs[i])
			}
			all = append(all, file)
		}
		state, err := vmstate.Find(all)
		if state == "" {
			return err
		}
		what = "may have a saved VM in its file " + state
	}
	return fmt.Errorf("%w: the parent %s, which would be resumed with another %s; "+
		"push its memory and state too, or leave out the parent, or give --as-is if the VM still fits or there is none",
		api.DoesNotFit, what, files[replaced].Name)
}

// usualState returns the name of the state if some files have the names of a saved VM, or "".
func usualState(has func(name string) bool) string {
	for _, vm := range savedVMs {
		if has(vm.state) && has(vm.memory) {
			return vm.state
		}
	}
	return ""
}

func inChain(ctx context.Context, chain *layer.Chain, image *layer.Image) vmstate.File {
	return vmstate.File{Name: image.Name, Size: image.Size, ReadStart: func(p []byte) error { return readStart(ctx, chain, image, p) }}
}

func inPush(input layer.Input) *vmstate.File {
	return &vmstate.File{Name: input.Name, Size: input.Size, ReadStart: func(p []byte) error {
		_, err := input.Data.ReadAt(p, 0)
		return err
	}}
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

// checkNoOtherVM refuses a restore after which a saved VM in the directory could be resumed on files that it does not fit.
// If there will be such a VM, its state and all files that have one of the snapshot's names must be the snapshot's.
func checkNoOtherVM(ctx context.Context, chain *layer.Chain, restored []*layer.Image, dir string) error {
	restored = slices.DeleteFunc(slices.Clone(restored), (*layer.Image).Hidden)
	staying, replacesAFile, err := filesStayingIn(dir, restored)
	if err != nil || len(restored) == 0 {
		return err
	}
	refuse := func(name string) error {
		return fmt.Errorf("%s may then have a saved VM that does not fit its disks, because its file %q is not this snapshot's; "+
			"remove that file, or use another directory, or give --as-is", dir, name)
	}
	all := slices.Clone(staying)
	for _, image := range restored {
		all = append(all, inChain(ctx, chain, image))
	}
	isForeign := func(name string) bool { return chain.Image(name) == nil }
	for i := range all {
		all[i].Changed = !isForeign(all[i].Name) // those that stay are compared below
	}
	foreign, err := stateAmong(all, isForeign, replacesAFile)
	if err != nil {
		return err
	}
	if foreign != "" {
		return refuse(foreign)
	}
	namesakes := slices.DeleteFunc(staying, func(f vmstate.File) bool { return isForeign(f.Name) })
	if len(namesakes) == 0 {
		return nil
	}
	own, err := stateAmong(all, func(name string) bool { return !isForeign(name) }, true)
	if own == "" {
		return err
	}
	slices.SortFunc(namesakes, func(a, b vmstate.File) int { return cmp.Compare(a.Size, b.Size) })
	for _, file := range namesakes {
		same, err := hasImage(ctx, filepath.Join(dir, file.Name), chain, chain.Image(file.Name))
		if err != nil {
			return fmt.Errorf("comparing %s with the snapshot's: %w", file.Name, err)
		}
		if !same {
			return refuse(file.Name)
		}
	}
	return nil
}

// stateAmong returns the name of a wanted file that may be a VM's state, going by the names and perhaps by the content.
func stateAmong(all []vmstate.File, wanted func(name string) bool, byContent bool) (string, error) {
	usual := usualState(func(name string) bool {
		return slices.ContainsFunc(all, func(f vmstate.File) bool { return f.Name == name })
	})
	if usual != "" && wanted(usual) {
		return usual, nil
	}
	if !byContent {
		return "", nil
	}
	all = slices.Clone(all)
	for i := range all {
		all[i].Fresh = !wanted(all[i].Name)
	}
	return vmstate.Find(all)
}

// filesStayingIn returns the regular files that a restore leaves in a directory, other than Tidemark's own.
func filesStayingIn(dir string, restored []*layer.Image) (staying []vmstate.File, replacesAFile bool, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		info, err := os.Stat(path)
		switch {
		case err != nil: // What the caller cannot read, it cannot resume either.
		case !info.Mode().IsRegular(), strings.HasPrefix(entry.Name(), ".tidemark"):
		case slices.ContainsFunc(restored, func(image *layer.Image) bool { return image.Name == entry.Name() }):
			replacesAFile = true
		default:
			staying = append(staying, vmstate.File{Name: entry.Name(), Size: info.Size(), ReadStart: func(p []byte) error { return peek(path, p) }})
		}
	}
	return staying, replacesAFile, err
}

// peek fills p from the start of a file. A file that is gone, or is not the caller's to read, counts as blank.
func peek(path string, p []byte) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(p, 0)
	return err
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
