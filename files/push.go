package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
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
	// Parent is the chain to build on, if any: a snapshot, a layer or a hold, as
	// in Host.PinAny. Those of its files that are not in Files carry over.
	Parent    string
	Files     []File
	Namespace string
	Labels    map[string]string
	// TTL, if set, has the cluster delete the snapshot after this long, unless it has a name.
	TTL time.Duration
	// Started is when the push was asked for. The default is the call of Push. Set it if you have waited for the
	// cluster since, as in Client.Register, or this push may displace one that was made during that wait.
	Started time.Time
	// NoEncryption stores the new layer unencrypted, unless the parent is encrypted.
	//
	// A push of 256 MiB of random bytes then took 0.44 s instead of 0.49 s, and one of programs and source was no
	// faster. It is off because whoever can read the bucket could read the files. Turn it on only for data that is
	// public. See journal/encryption-keys.md.
	NoEncryption bool
	// TempDir gets the compressed data until it is uploaded. The default is os.TempDir.
	TempDir string
	// PartSize is the largest layer that is stored as one object, and the smallest size of a part;
	// see client.SplitAbove. The default is client.DefaultPartSize.
	PartSize int64
	Progress Progress
	// IndexBudget is the memory that readers have for the indexes of the new
	// chain. The default is layer.DefaultIndexBudget.
	IndexBudget int64
	// Cache, if set, keeps the indexes and sums of the chain, so that the next push
	// fetches none of them again. Its GiveUpAfter says how long Push waits for a damaged parent.
	//
	// With a warm cache a push reads nothing from the store, where it used to make 236 requests at depth 60. It is
	// off because the caller must choose a directory and own the cache. Set it if you push onto the same chain
	// more than once, as `tidemark push` does. See journal/host-cache.md.
	Cache *cache.Cache
	// OnHold, if set, is given a hold on the new chain, and is responsible for releasing it. A VM
	// needs one for its next diff, and pinning after Push could come too late.
	OnHold func(*client.Hold)
}

// Push publishes files as a snapshot, and stores only the blocks that differ from the parent's. If
// the parent's chain is full, the new snapshot gets a squashed copy of its upper half; the parent
// stays as it is.
//
// Push returns both a snapshot and an error only if it could not take the hold for OnHold, or could
// not yet release a hold of its own.
func Push(ctx context.Context, host *client.Host, o PushOptions) (_ *api.Snapshot, err error) {
	started := cmp.Or(o.Started, time.Now())
	j := &job{host: host, encrypt: !o.NoEncryption, tempDir: o.TempDir, partSize: o.PartSize, progress: o.Progress, onHold: o.OnHold, cache: o.Cache}
	defer j.close()
	inputs, err := j.openAll(o.Files)
	if err != nil {
		return nil, err
	}
	began, err := host.Client().BeginAt(ctx, started)
	if err != nil {
		return nil, err
	}
	publish := client.PublishOptions{Namespace: o.Namespace, Labels: o.Labels, TTL: o.TTL, Began: began, BeganConfirmed: true}
	o.Parent = cmp.Or(o.Parent, host.GrantedSnapshot())
	if o.Parent == "" {
		object, err := j.buildRoot(ctx, o, inputs)
		if err != nil {
			return nil, err
		}
		return j.publish(ctx, nil, []*layer.Object{object}, publish)
	}
	hold, err := host.PinAny(ctx, o.Parent)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, hold.Release(ctx)) }()
	j.host = host.Citing(hold.ID())
	kept, objects, err := j.buildOn(ctx, hold, o, inputs)
	if err != nil {
		return nil, err
	}
	if kept < len(hold.Chain()) {
		publish.Follows = hold.Head()
	}
	return j.publish(ctx, hold.Chain()[:kept], objects, publish)
}

func (o PushOptions) indexBudget() int64 { return cmp.Or(o.IndexBudget, layer.DefaultIndexBudget) }

// errUnreadable refuses a push that no reader could open.
var errUnreadable = fmt.Errorf("%w, even in as few layers as can be; push fewer or smaller files", layer.ErrIndexTooLarge)

// buildRoot makes the first layer of a chain.
func (j *job) buildRoot(ctx context.Context, o PushOptions, inputs []layer.Input) (*layer.Object, error) {
	for _, f := range o.Files {
		if f.Diff {
			return nil, fmt.Errorf("%w: %s is a diff, and so needs a parent", api.InvalidArgument, f.Name)
		}
	}
	object, err := j.build(ctx, nil, inputs)
	if err != nil {
		return nil, err
	}
	if object.IndexCost > o.indexBudget() {
		return nil, errUnreadable
	}
	return object, nil
}

// buildOn makes the layers of a push onto a chain, and says how many of the
// chain's layers they are to be stacked on. The others are replaced by a merged
// copy, if the chain would be too deep or its indexes too large with them.
func (j *job) buildOn(ctx context.Context, hold *client.Hold, o PushOptions, inputs []layer.Input) (kept int, objects []*layer.Object, err error) {
	chain, err := j.openChain(ctx, hold, layer.OpenOptions{IndexBudget: o.indexBudget()})
	if err != nil {
		return 0, nil, err
	}
	for i, f := range o.Files {
		switch base := chain.Image(f.Name); {
		case f.Diff && base == nil:
			return 0, nil, noSuchFile(chain, f.Name)
		case !f.Diff && base != nil:
			inputs[i].Base = base
			inputs[i].Whole = false
		}
	}
	top, err := j.build(ctx, chain, inputs)
	if err != nil {
		return 0, nil, err
	}
	room := o.indexBudget() - top.IndexCost
	depth := len(hold.Chain())
	if depth < maxDepth && chain.IndexCost(depth) <= room {
		return depth, []*layer.Object{top}, nil
	}
	for _, kept := range []int{keptDepth, 0} {
		if kept >= depth || chain.IndexCost(kept) > room {
			continue
		}
		merged, err := j.merge(ctx, chain, kept)
		if err != nil {
			return 0, nil, err
		}
		if chain.IndexCost(kept)+merged.IndexCost <= room {
			err := top.MoveOnto(merged)
			return kept, []*layer.Object{merged, top}, err
		}
	}
	return 0, nil, errUnreadable
}

func (j *job) openChain(ctx context.Context, hold *client.Hold, o layer.OpenOptions) (*layer.Chain, error) {
	if j.cache == nil {
		return layer.OpenWith(ctx, hold, o)
	}
	o.Required = true // it is the only chain, and has a budget of its own
	chain, err := j.cache.OpenChainWith(ctx, hold, o)
	if err != nil {
		return nil, err
	}
	return chain.Layers(), nil
}

// openAll opens the files as inputs for a layer, and begins to watch them for changes.
func (j *job) openAll(files []File) (inputs []layer.Input, err error) {
	for _, f := range files {
		if err := layer.CheckNewName(f.Name); err != nil {
			return nil, err
		}
		// Without O_NONBLOCK, a pipe would hang here instead of being refused.
		file, err := os.OpenFile(f.Path, os.O_RDONLY|unix.O_NONBLOCK, 0)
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
		extents, err := extentsOf(file, info.Size(), f.Diff)
		if err != nil {
			return nil, err
		}
		watched := &watchedFile{file: file, before: info, extents: extents, seed: maphash.MakeSeed()}
		j.inputs = append(j.inputs, watched)
		inputs = append(inputs, layer.Input{Name: f.Name, Size: info.Size(), Data: watched, Extents: extents, Whole: !f.Diff})
	}
	return inputs, nil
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
