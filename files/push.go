package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
)

const (
	// maxDepth is the most layers that a repository allows in a chain.
	maxDepth = 60
	// keptDepth is how many layers a push onto a full chain leaves as they
	// are. The oldest are the largest, and the most likely to be shared.
	keptDepth = maxDepth / 2
)

// A File is a local file, and its name in a snapshot.
type File struct {
	Name, Path string
	// Diff says that the file's holes mean "as in the parent", not zeros.
	Diff bool
}

// PushOptions describe a new snapshot.
type PushOptions struct {
	// Parent is the snapshot to build on, if any. Those of its files that are
	// not in Files carry over.
	Parent    string
	Files     []File
	Namespace string
	Labels    map[string]string
	// TempDir gets the compressed data until it is uploaded. The default is os.TempDir.
	TempDir string
	// PartSize is the most that a layer in one object has, and the least that
	// a part has; see client.SplitAbove. The default is client.DefaultPartSize.
	PartSize int64
	Progress Progress
}

// Push publishes files as a snapshot, and stores only the blocks that differ
// from the parent's. If the parent's chain is full, the new snapshot gets a
// squashed copy of its upper half; the parent stays as it is.
//
// A snapshot comes with an error only if a hold could not be released yet.
func Push(ctx context.Context, host *client.Host, o PushOptions) (_ *api.Snapshot, err error) {
	j := &job{host: host, tempDir: o.TempDir, partSize: o.PartSize, progress: o.Progress}
	defer j.close()
	inputs, unchanged, err := j.openAll(o.Files)
	if err != nil {
		return nil, err
	}
	var parent string
	if o.Parent != "" {
		var hold *client.Hold
		if hold, err = host.Pin(ctx, o.Parent); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, hold.Release(ctx)) }()
		if parent, err = j.stackOn(ctx, hold, o.Files, inputs); err != nil {
			return nil, err
		}
	}
	if err := j.build(ctx, inputs); err != nil {
		return nil, err
	}
	if err := unchanged(); err != nil {
		return nil, err
	}
	return j.publish(ctx, parent, o.Namespace, o.Labels, unchanged)
}

// stackOn bases the inputs on a chain, and returns the layer to add them to.
func (j *job) stackOn(ctx context.Context, hold *client.Hold, files []File, inputs []layer.Input) (string, error) {
	chain, err := layer.Open(ctx, hold)
	if err != nil {
		return "", err
	}
	for i, f := range files {
		switch base := chain.Image(f.Name); {
		case f.Diff && base == nil:
			return "", noSuchFile(chain, f.Name)
		case !f.Diff && base != nil:
			inputs[i].Base, inputs[i].Whole = base, false
		}
	}
	if len(hold.Chain()) < maxDepth {
		return hold.Head(), nil
	}
	return hold.Chain()[keptDepth-1].Id, j.merge(ctx, chain, keptDepth)
}

// openAll also returns a check that no file has been written to since.
func (j *job) openAll(files []File) (inputs []layer.Input, unchanged func() error, err error) {
	var opened []*os.File
	var before []fs.FileInfo
	for _, f := range files {
		if err := layer.CheckName(f.Name); err != nil {
			return nil, nil, err
		}
		// Without O_NONBLOCK, a pipe would hang here instead of being refused.
		file, err := os.OpenFile(f.Path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return nil, nil, err
		}
		j.open = append(j.open, file)
		info, err := file.Stat()
		if err != nil {
			return nil, nil, err
		}
		if !info.Mode().IsRegular() {
			return nil, nil, fmt.Errorf("%s is not a regular file", f.Path)
		}
		extents, err := extentsOf(file, info.Size(), f.Diff)
		if err != nil {
			return nil, nil, err
		}
		opened, before = append(opened, file), append(before, info)
		inputs = append(inputs, layer.Input{Name: f.Name, Size: info.Size(), Data: file, Extents: extents, Whole: !f.Diff})
	}
	return inputs, func() error {
		for i, file := range opened {
			now, err := file.Stat()
			if err != nil {
				return err
			}
			if now.Size() != before[i].Size() || !now.ModTime().Equal(before[i].ModTime()) {
				return fmt.Errorf("%s: %w", file.Name(), layer.ErrChanged)
			}
		}
		return nil
	}, nil
}

// extentsOf asks the file system where a file has data. Its holes become
// zeros, unless it is a diff.
func extentsOf(file *os.File, size int64, diff bool) (extents []layer.Extent, err error) {
	for at := int64(0); at < size; {
		start, end, err := nextData(file, at, size)
		if err != nil {
			return nil, err
		}
		from, to := layer.RoundDown(start), min(size, layer.RoundUp(end))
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
	if start, err = file.Seek(at, unix.SEEK_DATA); err == nil {
		end, err = file.Seek(start, unix.SEEK_HOLE)
	}
	if errors.Is(err, unix.ENXIO) {
		return size, size, nil
	}
	return min(start, size), min(end, size), err
}
