package files

import (
	"cmp"
	"context"
	"fmt"
	"time"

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
	// Whole says that its holes mean zeros. A file needs one of the two if it has a hole where the parent's has data.
	Whole bool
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
	// AsIs lets the push change a file under the parent's saved VM.
	//
	// That spares pushing the memory and the state again. It is off because a guest corrupts a disk that has changed
	// while it slept. Turn it on if the VM had never read that file. See journal/push-does-not-guess.md.
	AsIs bool
	// TempDir gets the compressed data until it is uploaded. The default is os.TempDir.
	TempDir string
	// PartSize is the largest layer that is stored as one object, and the smallest size of a part;
	// see client.SplitAbove. The default is client.QuickPartSize of the layer's size.
	PartSize int64
	Progress Progress
	// IndexBudget is the memory that readers have for the indexes of the new
	// chain. The default is layer.DefaultIndexBudget.
	IndexBudget int64
	// Cache, if set, keeps the indexes and sums of the chain, so that the next push
	// fetches no sums again. Its GiveUpAfter says how long Push waits for a damaged parent.
	//
	// With a warm cache, a push reads only what it relies on: each index, and the blocks that it leaves to an ancestor. It is
	// off because the caller must choose a directory and own the cache. Set it if you push onto the same chain
	// more than once, as `tidemark push` does. See journal/host-cache.md.
	Cache *cache.Cache
	// OnHold, if set, is given a hold on the new chain, and is responsible for releasing it. A VM
	// needs one for its next diff, and pinning after Push could come too late.
	OnHold func(*client.Hold)

	checkpoint *api.SandboxCheckpoint // set by PushToSandbox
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
	if o.Files, err = withVolumesWhole(o.Files); err != nil {
		return nil, err
	}
	inputs, err := j.openAll(o.Files)
	if err != nil {
		return nil, err
	}
	began, err := host.Client().BeginAt(ctx, started)
	if err != nil {
		return nil, err
	}
	publish := client.PublishOptions{Namespace: o.Namespace, Labels: o.Labels, TTL: o.TTL, Checkpoint: o.checkpoint, Began: began, BeganConfirmed: true}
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
	defer func() { err = hold.ReleaseAfter(ctx, err) }()
	j.host = host.Citing(hold.ID())
	publish.Marks = hold.Marks()
	chain, cached, err := j.openChain(ctx, hold, layer.OpenOptions{IndexBudget: o.indexBudget()})
	if err != nil {
		return nil, err
	}
	kept, objects, err := j.buildOn(ctx, chain, o, inputs)
	if err == nil && cached != nil {
		// The caller may delete its files now, and the cache may have the only copy of an index.
		err = cached.CheckIndexes(ctx, kept, func(int) bool { return true })
	}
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
	object, err := j.build(ctx, nil, 0, inputs)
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
func (j *job) buildOn(ctx context.Context, chain *layer.Chain, o PushOptions, inputs []layer.Input) (kept int, objects []*layer.Object, err error) {
	if err := o.placeOn(ctx, chain, inputs); err != nil {
		return 0, nil, err
	}
	depth := chain.Depth()
	replaced := 0
	if depth >= maxDepth {
		replaced = depth - keptDepth
	}
	top, err := j.build(ctx, chain, replaced, inputs)
	if err != nil {
		return 0, nil, err
	}
	room := o.indexBudget() - top.IndexCost
	if depth < maxDepth && chain.IndexCost(depth) <= room {
		return depth, []*layer.Object{top}, nil
	}
	for _, kept := range []int{keptDepth, 0} {
		if kept >= depth || chain.IndexCost(kept) > room {
			continue
		}
		if top.Reach() > kept {
			top, err = j.build(ctx, chain, depth-kept, inputs)
			if err != nil {
				return 0, nil, err
			}
			room = o.indexBudget() - top.IndexCost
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

// placeOn gives the inputs their bases in the parent, and checks that they fit it.
func (o PushOptions) placeOn(ctx context.Context, parent *layer.Chain, inputs []layer.Input) error {
	for i, f := range o.Files {
		base := parent.Image(f.Name)
		if f.Diff && base == nil {
			return noSuchFile(parent, f.Name)
		}
		if f.Diff || base == nil {
			continue
		}
		inputs[i].Base = base
		inputs[i].Whole = false
		if f.Whole {
			continue
		}
		if err := checkHolesAreClear(f, inputs[i].Extents, base); err != nil {
			return err
		}
	}
	if o.AsIs {
		return nil
	}
	return checkVMStillFits(ctx, parent, o.Files, inputs)
}

// openChain also returns the chain as the job's cache has it, or nil if there is no cache.
func (j *job) openChain(ctx context.Context, hold *client.Hold, o layer.OpenOptions) (*layer.Chain, *cache.Chain, error) {
	if j.cache == nil {
		chain, err := openHedged(ctx, hold, o)
		return chain, nil, err
	}
	o.Required = true // it is the only chain, and has a budget of its own
	cached, err := j.cache.OpenChainWith(ctx, hold, o)
	if err != nil {
		return nil, nil, err
	}
	return cached.Layers(), cached, nil
}
