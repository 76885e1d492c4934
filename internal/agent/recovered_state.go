package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/vmstate"
	"github.com/tidemark/tidemark/layer"
)

// A name does not prove that the file vmm.StateFile is a VM's, and the owner of a recovered volume can neither read nor move it.
// So it is dropped only if a VMM is known to have written it. If it is kept, but may be the state of a VM that is
// older than its disks, it is set aside: it gets a name from which nobody resumes.

// asideName is the name of a state that is set aside. A number follows if that is taken.
const asideName = vmm.StateFile + ".recovered"

// A recoveredState is what is known about a recovered volume's vmm.StateFile.
type recoveredState struct {
	// name is another if a checkpoint has set the file aside, and has then failed.
	name      string
	mayBeData bool
	// mayBeOutdated says that the file has to be set aside if it is kept.
	mayBeOutdated bool
}

func judgeRecoveredState(ctx context.Context, v *volume.Volume) (recoveredState, error) {
	contents, err := v.Contents()
	if err != nil {
		return recoveredState{}, err
	}
	defer contents.Release()
	sizes := contents.Sizes()
	state := recoveredState{name: stateNameIn(contents)}
	size, exists := sizes[state.name]
	_, wasCaptured := sizes[vmm.DescriptionFile]
	hasLostMemory := v.LostMemory() != ""
	isCutOff := size == 0 && hasLostMemory // as by the crash, during a VM's first capture
	if !exists || wasCaptured || isCutOff {
		return state, nil
	}
	file := describeFile(ctx, contents, state.name, size)
	verdict, err := file.Judge()
	state.mayBeData = verdict != vmstate.IsState
	_, hasMemory := sizes[defaultMemory]
	switch {
	case verdict == vmstate.IsData, state.name != vmm.StateFile:
	case hasLostMemory:
		state.mayBeOutdated = true
	case verdict == vmstate.IsState:
		state.mayBeOutdated = v.HasChanges()
	default:
		state.mayBeOutdated = v.HasChanges() && hasMemory && !file.Changed
	}
	return state, err
}

// stateNameIn returns recoveredState.name.
func stateNameIn(contents volume.Contents) string {
	names := slices.Sorted(maps.Keys(contents.Sizes()))
	aside := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, asideName) && contents.IsChanged(name) })
	if aside < 0 || slices.Contains(names, vmm.StateFile) {
		return vmm.StateFile
	}
	return names[aside]
}

func (s recoveredState) refuseToDrop(v *volume.Volume) error {
	advice := "give --as-is in place of --no-vm, which keeps it"
	if s.mayBeOutdated {
		advice += " as " + freeAsideName(v) + ", so that no VM resumes from it"
	}
	return api.Errorf(api.InvalidArgument, "the file %s of volume %s may be data, since no known VMM has written it; %s", s.name, v.Name(), advice)
}

func freeAsideName(v *volume.Volume) string {
	name := asideName
	for number := 2; v.File(name) != nil; number++ {
		name = fmt.Sprint(asideName, "-", number)
	}
	return name
}

// keepIn sets a checkpoint's state aside, if it may be outdated. After an error, it discards the checkpoint.
func (s recoveredState) keepIn(ctx context.Context, checkpoint *volume.Checkpoint) error {
	if !s.mayBeOutdated {
		return nil
	}
	v := checkpoint.Volume()
	aside := freeAsideName(v)
	if err := copyState(ctx, checkpoint, aside); err != nil {
		checkpoint.Discard()
		if removal := v.RemoveFile(aside); !errors.Is(removal, fs.ErrNotExist) {
			err = errors.Join(err, removal)
		}
		return fmt.Errorf("copying the file %s of volume %s to %s: %w", vmm.StateFile, v.Name(), aside, err)
	}
	if err := leaveOutVMFiles(checkpoint); err != nil {
		checkpoint.Discard()
		return err
	}
	return nil
}

// copyState syncs its copy, so that the removal of the original cannot outlast it in another crash.
func copyState(ctx context.Context, checkpoint *volume.Checkpoint, to string) error {
	v := checkpoint.Volume()
	state := v.File(vmm.StateFile)
	if err := checkpoint.SetFile(to, nil); err != nil {
		return err
	}
	read := readerFunc(func(p []byte, offset int64) (int, error) { return state.ReadAt(ctx, p, offset) })
	if err := checkpoint.Add(to, []layer.Extent{{Length: state.Size()}}, read); err != nil {
		return err
	}
	return v.Sync()
}

type readerFunc func(p []byte, offset int64) (int, error)

func (f readerFunc) ReadAt(p []byte, offset int64) (int, error) { return f(p, offset) }
