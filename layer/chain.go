package layer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
)

// A Source has the objects of a chain. A *client.Hold is one.
type Source interface {
	// Chain returns the layers, root first.
	Chain() []*api.Layer
	// ReadRange fills p from the object of layer i. Its bytes are not trusted.
	ReadRange(ctx context.Context, i int, p []byte, offset int64) error
}

// A Chain is the files of a stack of layers. It is safe for concurrent use.
type Chain struct {
	source  Source
	images  map[string]*Image
	indexes [][]*version
	costs   []int64 // of each layer's index
}

// Open fetches the indexes of all layers at once, with one read for each.
func Open(ctx context.Context, source Source) (*Chain, error) {
	return OpenWithin(ctx, source, DefaultIndexBudget)
}

// OpenWithin is Open with another budget, in bytes, for the indexes.
func OpenWithin(ctx context.Context, source Source, indexBudget int64) (*Chain, error) {
	c := &Chain{source: source, images: map[string]*Image{}, costs: make([]int64, len(source.Chain()))}
	memory := &budget{limit: indexBudget}
	indexes := make([][]*version, len(source.Chain()))
	group, ctx := errgroup.WithContext(ctx)
	for i := range indexes {
		group.Go(func() (err error) {
			indexes[i], err = c.readIndex(ctx, i, memory)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	c.assemble(indexes)
	return c, nil
}

// Depth returns the number of layers.
func (c *Chain) Depth() int { return len(c.indexes) }

// Extend returns the chain of source, without a request. Its last layer must be
// the object, and the others must be the first layers of c. A nil c has no layers.
func (c *Chain) Extend(source Source, o *Object) (*Chain, error) {
	kept := len(source.Chain()) - 1
	next := &Chain{source: source, images: map[string]*Image{}}
	var indexes [][]*version
	if kept > 0 {
		if c == nil || kept > c.Depth() || c.source.Chain()[kept-1].Id != source.Chain()[kept-1].Id {
			return nil, fmt.Errorf("the new layer does not lie on this chain")
		}
		indexes = slices.Clone(c.indexes[:kept])
		next.costs = slices.Clone(c.costs[:kept])
	}
	versions, err := decodeTail(o.tail, kept, o.Size-int64(len(o.tail)), &budget{limit: DefaultIndexBudget})
	if err != nil {
		return nil, err
	}
	next.costs = append(next.costs, o.IndexCost)
	next.assemble(append(indexes, versions))
	return next, nil
}

func (c *Chain) assemble(indexes [][]*version) {
	c.indexes = indexes
	for _, v := range slices.Concat(indexes...) {
		if v.removed {
			delete(c.images, v.name)
			continue
		}
		if c.images[v.name] == nil || v.whole {
			c.images[v.name] = &Image{Name: v.name, chain: c}
		}
		image := c.images[v.name]
		image.Size, image.versions = v.size, append(image.versions, v)
	}
}

func (c *Chain) readIndex(ctx context.Context, i int, memory *budget) ([]*version, error) {
	spec := c.source.Chain()[i].Spec
	size, err := tailSize(spec.Kind)
	if err != nil {
		return nil, c.blame(i, err)
	}
	if size > min(spec.Size, maxTail) {
		return nil, c.blame(i, corrupt("its index is too long"))
	}
	if err := memory.charge(size); err != nil {
		return nil, c.blame(i, err)
	}
	tail := make([]byte, size)
	if err := c.source.ReadRange(ctx, i, tail, spec.Size-size); err != nil {
		return nil, err
	}
	if kindOf(tail) != spec.Kind {
		return nil, c.blame(i, corrupt("its index does not match its checksum"))
	}
	versions, err := decodeTail(tail, i, spec.Size-size, memory)
	if err != nil {
		return nil, c.blame(i, err)
	}
	c.costs[i] = indexCost(tail, versions)
	return versions, nil
}

func (c *Chain) blame(i int, err error) error {
	return fmt.Errorf("layer %s: %w", c.source.Chain()[i].Id, err)
}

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

// MaxRead is the most that a Chain asks of its Source at once, but for an index.
const MaxRead = 4 << 20

// readBuffers grow as needed, because a lazy reader makes hundreds of small reads at once.
var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Read fetches and verifies chunks, and passes each to use, in order. The data
// is valid only until use returns. Neighbours in an object share one read.
func (c *Chain) Read(ctx context.Context, chunks []*Chunk, use func(chunk *Chunk, data []byte) error) error {
	buffer, plain := readBuffers.Get().(*[]byte), chunkBuffers.Get().(*[ChunkSize]byte)
	defer readBuffers.Put(buffer)
	defer chunkBuffers.Put(plain)
	for len(chunks) > 0 {
		first, n, size := chunks[0], 0, int64(0)
		for ; n < len(chunks) && chunks[n].Layer == first.Layer && chunks[n].Offset == first.Offset+size && size+chunks[n].Stored <= MaxRead; n++ {
			size += chunks[n].Stored
		}
		*buffer = slices.Grow((*buffer)[:0], int(size))
		stored := (*buffer)[:size]
		if err := c.source.ReadRange(ctx, first.Layer, stored, first.Offset); err != nil {
			return err
		}
		for _, chunk := range chunks[:n] {
			data, err := chunk.decode(plain[:0], stored[chunk.Offset-first.Offset:][:chunk.Stored])
			if err != nil {
				return c.blame(chunk.Layer, err)
			}
			if err := use(chunk, data); err != nil {
				return err
			}
		}
		chunks = chunks[n:]
	}
	return nil
}

// decode returns the chunk's bytes, in buf or in stored. The checksum is over
// the decoded bytes, so it checks the compressor too.
func (c *Chunk) decode(buf, stored []byte) (data []byte, err error) {
	if data = stored; c.Stored < c.Size {
		data, err = decoder().DecodeAll(stored, buf)
	}
	if err != nil || int64(len(data)) != c.Size {
		return nil, corrupt("the chunk at byte %d cannot be decompressed", c.Offset)
	}
	sums := make([]byte, 0, ChunkSize/BlockSize*sumSize)
	for block := range slices.Chunk(data, BlockSize) {
		s := sumOf(block)
		sums = append(sums, s[:]...)
	}
	if sumOf(sums) != c.sum {
		return nil, corrupt("the chunk at byte %d does not match its checksum", c.Offset)
	}
	return data, nil
}
