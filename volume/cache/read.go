package cache

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/layer"
)

const (
	// batchChunks is how many chunks a read fetches at once. It is more than a
	// chain has layers, so that a read which needs a chunk of each takes one round trip.
	batchChunks = 256
	// A large read is decoded on up to decoders cores, each of which takes decodeStep chunks at a time.
	decoders   = 4
	decodeStep = 4
)

// ReadAt fills p with verified bytes of a file. The range must lie within the
// file. Errors are not cached, so a read that failed may be tried again.
func (c *Chain) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	return c.read(ctx, name, batch{p: p, offset: offset})
}

// ReadAndKeep is ReadAt for a file that no page cache stands in front of, such as
// a disk that is served by direct I/O. It keeps what it decodes on the local disk,
// so that reading it again costs about as much as reading a local file.
func (c *Chain) ReadAndKeep(ctx context.Context, name string, p []byte, offset int64) error {
	return c.read(ctx, name, batch{p: p, offset: offset, ring: c.cache.ring})
}

// Keep decodes a range of a file as ReadAndKeep would, so that a later read need not.
func (c *Chain) Keep(ctx context.Context, name string, offset, length int64) error {
	f, err := c.find(name)
	if err != nil || !c.cache.disk.usable() {
		return err
	}
	var chunks []*layer.Chunk
	for piece := range f.image.Pieces(offset, length) {
		if piece.Chunk != nil && !c.cache.ring.has(c.idOf(piece.Chunk)) {
			chunks = append(chunks, piece.Chunk)
		}
	}
	return c.layers.Read(ctx, layer.SortChunks(chunks), func(chunk *layer.Chunk, data []byte) error {
		// A reader may have overtaken this loop.
		if !c.cache.ring.has(c.idOf(chunk)) {
			c.cache.ring.add(c.idOf(chunk), data)
		}
		return nil
	})
}

func (c *Chain) read(ctx context.Context, name string, b batch) error {
	f, err := c.find(name)
	if err != nil {
		return err
	}
	offset := b.offset
	length := int64(len(b.p))
	switch {
	case offset < 0 || offset > f.image.Size-length:
		err = io.ErrUnexpectedEOF
	case length > 0:
		c.readAhead(f, offset, length, b.ring != nil)
		err = c.fill(ctx, f.image, b)
	}
	if err != nil {
		return fmt.Errorf("reading %s at byte %d: %w", name, offset, err)
	}
	return nil
}

// A batch is the part of a read whose chunks are not decoded yet.
type batch struct {
	p      []byte
	offset int64
	ring   *ring // where decoded chunks are kept, or nil for memory
	pieces map[*layer.Chunk][]layer.Piece
}

func (b *batch) target(piece layer.Piece) []byte { return b.p[piece.Offset-b.offset:][:piece.Length] }

func (c *Chain) fill(ctx context.Context, image *layer.Image, b batch) error {
	for piece := range image.Pieces(b.offset, int64(len(b.p))) {
		if piece.Chunk == nil {
			clear(b.target(piece))
			continue
		}
		id := c.idOf(piece.Chunk)
		if b.ring.read(id, b.target(piece), piece.Skip) || c.cache.decoded.read(id, b.target(piece), piece.Skip) {
			continue
		}
		if b.pieces == nil {
			b.pieces = map[*layer.Chunk][]layer.Piece{}
		}
		b.pieces[piece.Chunk] = append(b.pieces[piece.Chunk], piece)
		if len(b.pieces) == batchChunks {
			err := c.decode(ctx, b)
			if err != nil {
				return err
			}
			b.pieces = nil
		}
	}
	if b.pieces == nil {
		return nil
	}
	return c.decode(ctx, b)
}

func (c *Chain) decode(ctx context.Context, b batch) error {
	use := func(chunk *layer.Chunk, data []byte) error {
		copied := 0
		for _, piece := range b.pieces[chunk] {
			copied += copy(b.target(piece), data[piece.Skip:])
		}
		added := b.ring.add(c.idOf(chunk), data)
		if added {
			return nil
		}
		// A reader who took all of a chunk is unlikely to come back for it soon.
		if copied < len(data) {
			c.cache.decoded.add(c.idOf(chunk), data)
		}
		return nil
	}
	chunks := layer.SortChunks(slices.Collect(maps.Keys(b.pieces)))
	if len(chunks) == 1 {
		return c.layers.Read(ctx, chunks, use)
	}
	err := c.request(ctx, chunks)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(decoders)
	for step := range slices.Chunk(chunks, decodeStep) {
		group.Go(func() error { return c.layers.Read(ctx, c.takeFromOthers(ctx, b, step), use) })
	}
	return group.Wait()
}

// takeFromOthers waits for the stored bytes of some chunks, and returns those that no other reader has decoded
// meanwhile. Forks read the same parts of their disks together, and all wait for one request.
func (c *Chain) takeFromOthers(ctx context.Context, b batch, chunks []*layer.Chunk) (left []*layer.Chunk) {
	if b.ring == nil {
		return chunks
	}
	for run := range layer.Runs(chunks, maxRun, 0) {
		if c.cache.fetcher.get(ctx, c.wantRun(run, needed), nil) != nil {
			return chunks // reading them tries again, and reports the error
		}
	}
	for _, chunk := range chunks {
		isLacking := func(piece layer.Piece) bool { return !b.ring.read(c.idOf(chunk), b.target(piece), piece.Skip) }
		if slices.ContainsFunc(b.pieces[chunk], isLacking) {
			left = append(left, chunk)
		}
	}
	return left
}

// request starts to fetch those of some sorted chunks that the cache lacks, and does not wait for them.
func (c *Chain) request(ctx context.Context, chunks []*layer.Chunk) error {
	for run := range layer.Runs(chunks, maxRun, 0) {
		_, err := c.cache.fetcher.begin(ctx, c.wantRun(run, needed), nil)
		if err != nil {
			return err
		}
	}
	return nil
}

// maxRun is the most that fits in one request after it has been widened to whole pages.
const maxRun = requestSize - 2*pageSize

func (c *Chain) wantRun(run []*layer.Chunk, priority Priority) want {
	w := c.want(run[0].Layer(), span{run[0].Offset, run[len(run)-1].End()}, priority)
	// Whoever prefetches some of a layer's working set will soon want most of it.
	if hot := c.layers.HotBytes(run[0].Layer()); priority == Soon && w.end <= hot {
		w.around = w.widened(requestSize, hot)
	}
	return w
}

// File returns a reader of the file of that name, or nil. Its reads end when ctx does.
func (c *Chain) File(ctx context.Context, name string) *io.SectionReader {
	f := c.files[name]
	if f == nil {
		return nil
	}
	return io.NewSectionReader(fileReader{ctx, c, name}, 0, f.image.Size)
}

type fileReader struct {
	ctx   context.Context
	chain *Chain
	name  string
}

func (r fileReader) ReadAt(p []byte, offset int64) (int, error) {
	err := r.chain.ReadAt(r.ctx, r.name, p, offset)
	if err != nil {
		return 0, err
	}
	return len(p), nil
}
