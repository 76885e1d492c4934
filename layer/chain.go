package layer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/api"
)

// A Source has the objects of a chain. A *client.Hold is one.
type Source interface {
	// Chain returns the layers, root first.
	Chain() []*api.Layer
	// ReadRange fills p from the object of layer i. Its bytes are not trusted.
	ReadRange(ctx context.Context, i int, p []byte, offset int64) error
}

// A RetryingSource can get bytes again if they prove wrong, as a cache can.
type RetryingSource interface {
	Source
	// ReadVerified is ReadRange, but calls verify once p is filled. If that
	// fails, it may fill p and call it again.
	ReadVerified(ctx context.Context, i int, p []byte, offset int64, verify func() error) error
	// Uncached returns a Source of the same chain that asks the store for every byte.
	Uncached() Source
}

// A ReportingSource can have the cluster check a layer. A *client.Hold is one.
type ReportingSource interface {
	Source
	// ReportDamage says that the store has given wrong bytes of layer i.
	ReportDamage(ctx context.Context, i int)
}

// ReportDamage calls a source's method of that name, if it has one.
func ReportDamage(ctx context.Context, source Source, i int) {
	if reporting, ok := source.(ReportingSource); ok {
		reporting.ReportDamage(ctx, i)
	}
}

// A DoubtingSource remembers the layers that it could not read. A new layer relies on those for no
// block that its inputs have, so data that is written again becomes readable again.
type DoubtingSource interface {
	Source
	// Doubts reports whether the store has denied some bytes of layer i, or has given wrong ones.
	Doubts(i int) bool
}

func (c *Chain) doubts(i int) bool {
	source, remembers := c.source.(DoubtingSource)
	return remembers && source.Doubts(i)
}

// A Chain is the files of a stack of layers. It never changes, and is safe for concurrent use.
type Chain struct {
	source  Source
	options OpenOptions
	indexes []*index
	images  map[string]*Image

	measured sync.Once
	usage    []Usage
	visible  []blockSet // which of each layer's first maxRemembered blocks some file has
}

// assemble builds the chain's images from its indexes.
func (c *Chain) assemble() {
	c.images = map[string]*Image{}
	for _, x := range c.indexes {
		for _, v := range x.versions {
			if v.mode != modeDiff {
				delete(c.images, v.name)
			}
			if v.mode == modeRemoved {
				continue
			}
			if c.images[v.name] == nil {
				c.images[v.name] = &Image{Name: v.name, chain: c}
			}
			image := c.images[v.name]
			image.Size = v.size
			image.versions = append(image.versions, v)
		}
	}
}

// Prefix returns the chain of the first layers. It reads through the same Source.
func (c *Chain) Prefix(layers int) *Chain {
	below := &Chain{source: c.source, options: c.options, indexes: c.indexes[:layers]}
	below.assemble()
	return below
}

// LayersWithout returns how many of the chain's first layers have no bytes of a file, not even ones
// that a later layer hides. The chain may be nil.
func (c *Chain) LayersWithout(name string) int {
	if c == nil {
		return 0
	}
	hasBytes := func(e extent) bool { return e.at != zeros }
	for i, x := range c.indexes {
		for _, v := range x.versions {
			if v.name == name && slices.ContainsFunc(v.extents, hasBytes) {
				return i
			}
		}
	}
	return c.Depth()
}

// blame adds the ID of layer i to an error. It returns nil for nil.
func (c *Chain) blame(i int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("layer %s: %w", c.source.Chain()[i].Id, err)
}

// readVerified is the one way in which a Chain reads from its Source.
func (c *Chain) readVerified(ctx context.Context, i int, p []byte, offset int64, verify func() error) error {
	blamed := func() error { return c.blame(i, verify()) }
	retrying, ok := c.source.(RetryingSource)
	if ok {
		return retrying.ReadVerified(ctx, i, p, offset, blamed)
	}
	err := c.source.ReadRange(ctx, i, p, offset)
	if err != nil {
		return err
	}
	err = blamed()
	if err != nil {
		ReportDamage(ctx, c.source, i)
	}
	return err
}

// Depth returns the number of layers.
func (c *Chain) Depth() int { return len(c.indexes) }

// Image returns the file of that name, or nil.
func (c *Chain) Image(name string) *Image { return c.images[name] }

// Images returns all files, sorted by name.
func (c *Chain) Images() []*Image {
	var images []*Image
	for _, name := range slices.Sorted(maps.Keys(c.images)) {
		images = append(images, c.images[name])
	}
	return images
}
