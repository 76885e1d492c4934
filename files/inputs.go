package files

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/holes"
	"github.com/tidemark/tidemark/layer"
)

// openAll opens the files as inputs for a layer, and begins to watch them for changes.
func (j *job) openAll(files []File) (inputs []layer.Input, err error) {
	for _, f := range files {
		if err := layer.CheckNewName(f.Name); err != nil {
			return nil, err
		}
		if strings.HasPrefix(f.Name, layer.HiddenPrefix) {
			return nil, fmt.Errorf("%w: names that begin with %s are Tidemark's own; choose another", api.InvalidArgument, layer.HiddenPrefix)
		}
		if f.Diff && f.Whole {
			return nil, fmt.Errorf("%w: %s cannot be both a diff and whole", api.InvalidArgument, f.Name)
		}
		// Without O_NONBLOCK, a pipe would hang here instead of being refused.
		file, err := os.OpenFile(f.Path, os.O_RDONLY|unix.O_NONBLOCK|holes.AsZeros, 0)
		if err != nil {
			return nil, err
		}
		j.open = append(j.open, file)
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		if !info.Mode().IsRegular() {
			return nil, fmt.Errorf("%s is not a regular file", f.Path)
		}
		if f.Diff {
			if err := checkIsDiff(file, info.Size()); err != nil {
				return nil, err
			}
		}
		if err := checkEndsAt(file, info.Size()); err != nil {
			return nil, err
		}
		extents, err := extentsOf(file, info.Size(), f.Diff)
		if err != nil {
			return nil, err
		}
		watched := &watchedFile{file: file, before: info, extents: extents, seed: maphash.MakeSeed()}
		j.inputs = append(j.inputs, watched)
		inputs = append(inputs, layer.Input{Name: f.Name, Size: info.Size(), Data: watched, Extents: extents, Whole: !f.Diff})
	}
	if err := j.checkInputs((*watchedFile).checkStillNamed); err != nil {
		return nil, err
	}
	state := slices.IndexFunc(files, func(f File) bool { return f.Name == stateFile })
	if state < 0 {
		return inputs, nil
	}
	vmm, err := attachedVMM(j.inputs[state].file, inputs[state].Size)
	if vmm != nil {
		inputs = append(inputs, *vmm)
	}
	return inputs, err
}

// checkIsDiff refuses a file whose holes may not be those that its writer has left.
func checkIsDiff(file *os.File, size int64) error {
	before, err := extentsOf(file, size, true)
	if err != nil {
		return err
	}
	doubt := holes.CheckExact(file, layer.BlockSize)
	after, err := extentsOf(file, size, true)
	if err != nil {
		return err
	}
	// The check may sync the file, and ext4 then fills short preallocated gaps with zeros.
	if doubt == nil && !slices.Equal(before, after) {
		return fmt.Errorf("the holes of %s have moved, so push a full file instead: %w", file.Name(), layer.ErrChanged)
	}
	if doubt != nil {
		return fmt.Errorf("%w: %s cannot be a diff, because %w; push a full file now, and write diffs as plain sparse files on ext4 or XFS",
			api.InvalidArgument, file.Name(), doubt)
	}
	return nil
}

// checkEndsAt refuses a file whose size is not its length, as in /proc and /sys.
func checkEndsAt(file *os.File, size int64) error {
	last := max(size-1, 0)
	n, err := file.ReadAt(make([]byte, 2), last)
	if err != nil && err != io.EOF {
		return fmt.Errorf("reading the end of a file, going by its size: %w", err)
	}
	if last+int64(n) != size {
		return fmt.Errorf("%s does not end where its size says: %w; push a copy of it", file.Name(), layer.ErrChanged)
	}
	return nil
}

// checkHolesAreClear refuses a file that has a hole where its parent has data. Only the caller knows
// whether such a hole means zeros or "as in the parent".
func checkHolesAreClear(f File, extents []layer.Extent, base *layer.Image) error {
	for _, hole := range extents {
		if !hole.Zero || hole.Offset >= base.Size {
			continue
		}
		for p := range base.Pieces(hole.Offset, min(hole.Length, base.Size-hole.Offset)) {
			if p.Chunk != nil {
				return fmt.Errorf("%w: %s has a hole at byte %d, where the parent's %s has data; "+
					"give it with --diff if holes mean \"as in the parent\", or with --whole if they mean zeros",
					api.InvalidArgument, f.Path, p.Offset, f.Name)
			}
		}
	}
	return nil
}

// extentsOf asks the file system where a file has data. Its holes become
// zeros, unless it is a diff.
func extentsOf(file *os.File, size int64, diff bool) (extents []layer.Extent, err error) {
	for at := int64(0); at < size; {
		start, end, err := nextData(file, at, size)
		if err != nil {
			return nil, err
		}
		from := layer.RoundDown(start)
		to := min(size, layer.RoundUp(end))
		if start == size {
			from = size
		}
		if diff && (from != start || to != end) {
			return nil, fmt.Errorf("%s has data from byte %d to %d, and a diff must be made of %d-byte blocks", file.Name(), start, end, layer.BlockSize)
		}
		if at < from && !diff {
			extents = append(extents, layer.Extent{Offset: at, Length: from - at, Zero: true})
		}
		if from < to {
			extents = append(extents, layer.Extent{Offset: from, Length: to - from})
		}
		at = to
	}
	return extents, nil
}

// nextData returns the next range that is not a hole, or an empty one at size.
func nextData(file *os.File, at, size int64) (start, end int64, err error) {
	start, err = file.Seek(at, unix.SEEK_DATA)
	if err == nil {
		end, err = file.Seek(start, unix.SEEK_HOLE)
	}
	if errors.Is(err, unix.ENXIO) {
		return size, size, nil
	}
	return min(start, size), min(end, size), err
}
