package volume

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/layer"
)

// errNoRoomForIndex refuses a chain that no reader could open, or that this host has no room for.
var errNoRoomForIndex = fmt.Errorf("with its new layer: %w", layer.ErrIndexTooLarge)

// A parent is the chain on which a checkpoint's layer will lie. It is the volume's base, its first layers, or
// a merged copy of the base as it was earlier. Its files are the same as those of the base's first
// layers, and covers is the number of those layers.
type parent struct {
	chain  *chain
	covers int
	// replaces is as in newLayer.
	replaces int64
	// withoutLast leaves out the chain's last layer. The others are the base's own.
	withoutLast bool
	// isShared marks a copy that other forks use too. More than its last layer may be merged ones.
	isShared bool
}

// uploadOn makes and stores the layer that turns a parent's files into a content.
func (s *stacker) uploadOn(ctx context.Context, p parent, c content) (*chain, error) {
	base, err := s.v.base.indexes(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkRecordedFiles(base, s.v.base.Sizes()); err != nil {
		return nil, err
	}
	below, err := p.chain.indexes(ctx)
	if err != nil {
		return nil, err
	}
	above := p.chain.depth()
	if p.withoutLast {
		above--
		below, p.covers = below.Prefix(above), above
	}
	cited, err := s.v.Grant.citations(ctx, p.chain)
	if err != nil {
		return nil, err
	}
	omitted, err := s.omittedImage(ctx, c.omit)
	if err != nil {
		return nil, err
	}
	difference := pipeline.Difference{View: c.view, Base: base, Parent: below, Covers: p.covers, Omit: c.omit, Omitted: omitted}
	if memory := s.v.Mapped(); memory != nil && memory.Name() != c.omit {
		difference.HotFile, difference.Hot = memory.Name(), c.hot
	}
	next, err := s.v.m.store(ctx, newLayer{
		placement: s.placement,
		cited:     cited,
		relative:  p.chain,
		above:     above,
		sizes:     c.view.Sizes(),
		replaces:  p.replaces,
		data:      layer.DataSize(difference.Inputs(ctx)),
		build: func(ctx context.Context, b layer.Builder) (*layer.Object, error) {
			b.Parent = below
			// The layer may have the data of encrypted layers that the catalog has lost.
			b.Encrypt = b.Encrypt || len(s.v.base.record.Key) > 0
			object, err := b.Build(ctx, difference.Inputs(ctx)...)
			if err != nil {
				return nil, err
			}
			if err := s.checkIndexRoom(below, object); err != nil {
				return nil, err
			}
			return object, s.v.overlay.Check()
		},
	})
	if err != nil {
		return nil, err
	}
	// This comes last, because a checkpoint does without the layers that the catalog has just refused to build on.
	if err := p.chain.checkDoubtedIndexes(ctx, above); err != nil {
		next.Release()
		return nil, err
	}
	return next, nil
}

// checkIndexRoom refuses a new layer if a reader, or this host, could not open the chain that it makes.
func (s *stacker) checkIndexRoom(below *layer.Chain, object *layer.Object) error {
	budget := cmp.Or(s.v.m.options.indexBudget, layer.DefaultIndexBudget)
	if below == nil && object.IndexCost > budget {
		return fmt.Errorf("its only layer: %w", layer.ErrIndexTooLarge)
	}
	if below != nil && below.IndexCost(below.Depth())+object.IndexCost > budget {
		return errNoRoomForIndex
	}
	return s.checkGrowth(below, object)
}

// checkRecordedFiles returns an error unless a chain has the files that its record says. A checkpoint
// would save zeros in place of a file whose name a damaged record has garbled.
func checkRecordedFiles(c *layer.Chain, recorded map[string]int64) error {
	if c == nil {
		return nil
	}
	for _, image := range c.Images() {
		if size, known := recorded[image.Name]; !known || size != image.Size {
			return fmt.Errorf("%w: the volume's record is wrong about the file %q; copy out what you need, and close it", api.InvalidArgument, image.Name)
		}
	}
	return nil
}

// A placement says where a volume's new layers go.
type placement struct {
	namespace string // the one that pays for them
	sandbox   string // the ID of the one on whose shard they must be, if any
}

// A newLayer describes the layer of a checkpoint or of a merge.
type newLayer struct {
	placement
	cited []string // the holds that allow it
	// The layer lies on the first layers of the chain relative, and above is the number of those
	// layers.
	relative *chain
	above    int
	sizes    map[string]int64 // of the new chain's files
	// replaces, if set, is the size of the layers that the volume will release for this one. If it is no larger, it may exceed the quota.
	replaces int64

	// These are as in pipeline.Layer.
	purpose pipeline.Purpose
	data    int64
	build   func(context.Context, layer.Builder) (*layer.Object, error)
}

// store takes a layer through the pipeline. It returns the new chain, which is not sealed yet and must be released.
func (m *Manager) store(ctx context.Context, l newLayer) (*chain, error) {
	below := l.relative.record.Layers[:l.above]
	stored, err := m.pipeline.Store(ctx, pipeline.Layer{
		Purpose: l.purpose, Data: l.data, Below: below, Build: l.build,
		Add: func(ctx context.Context, source client.Source) (pipeline.Draft, error) {
			c, err := m.holds.addLayer(ctx, l, below, source)
			return draftChain{c, l.relative}, err
		},
	})
	if err != nil {
		return nil, err
	}
	return stored.(draftChain).chain, nil
}

// A draftChain is a chain as a pipeline.Draft. All but its last layer are the first ones of relative.
type draftChain struct {
	*chain
	relative *chain
}

func (d draftChain) Upload(ctx context.Context) error { return d.draft.Upload(ctx) }

func (d draftChain) Seed(ctx context.Context, object *layer.Object) { d.seed(ctx, d.relative, object) }
