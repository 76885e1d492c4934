package layer

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/tidemark/tidemark/internal/base/buffers"
)

const (
	// MaxRead is the most that a Chain asks of its Source at once, except when it reads an index.
	MaxRead = 4 << 20
	// SmallGap is how many unwanted bytes are worth fetching to spare a request.
	SmallGap = 64 << 10
)

// SortChunks puts chunks in the order in which they are stored, and drops repeats.
func SortChunks(chunks []*Chunk) []*Chunk {
	slices.SortFunc(chunks, func(a, b *Chunk) int {
		return cmp.Or(cmp.Compare(a.layer, b.layer), cmp.Compare(a.Offset, b.Offset))
	})
	return slices.Compact(chunks)
}

// Runs groups sorted chunks into those that one request of at most limit bytes can
// fetch, with no more than maxGap unwanted bytes between any two.
func Runs(chunks []*Chunk, limit, maxGap int64) iter.Seq[[]*Chunk] {
	return func(yield func([]*Chunk) bool) {
		for rest := chunks; len(rest) > 0; {
			n := 1
			for ; n < len(rest); n++ {
				gap := rest[n].Offset - rest[n-1].End()
				if rest[n].layer != rest[0].layer || gap < 0 || gap > maxGap || rest[n].End()-rest[0].Offset > limit {
					break
				}
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// maxGap returns how many unwanted bytes a read may fetch to join two chunks. It is zero for a
// cache, which may have the chunks but not the bytes between them.
func (c *Chain) maxGap() int64 {
	_, cached := c.source.(RetryingSource)
	if cached {
		return 0
	}
	return SmallGap
}

// Read fetches and verifies chunks, and passes each to use, in order. The data
// is valid only until use returns. Neighbours in an object share one read.
func (c *Chain) Read(ctx context.Context, chunks []*Chunk, use func(chunk *Chunk, data []byte) error) error {
	buf := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buf)
	return c.readPayloads(ctx, chunks, func(chunk *Chunk, payload []byte) error {
		data, err := c.decompress(chunk, buf[:], payload)
		if err != nil {
			return err
		}
		return use(chunk, data)
	})
}

// readPayloads is Read without the decompression.
func (c *Chain) readPayloads(ctx context.Context, chunks []*Chunk, use func(chunk *Chunk, payload []byte) error) error {
	for run := range Runs(chunks, MaxRead, c.maxGap()) {
		if err := c.readRun(ctx, run, use); err != nil {
			return err
		}
	}
	return nil
}

// readRun is readPayloads for chunks that one read fetches.
func (c *Chain) readRun(ctx context.Context, run []*Chunk, use func(chunk *Chunk, payload []byte) error) error {
	x := c.indexes[run[0].layer]
	start := run[0].Offset
	stored := buffers.Take(run[len(run)-1].End() - start)
	defer buffers.Recycle(stored)
	var failure error // an error from use, which fetching again would not repair
	err := c.readVerified(ctx, x.depth, stored, start, func() error {
		// If the source fetches again and calls this a second time, it resumes at the chunk
		// that was wrong.
		for ; len(run) > 0 && failure == nil; run = run[1:] {
			chunk := run[0]
			ciphertext := stored[chunk.Offset-start : chunk.End()-start]
			payload, err := x.openChunk(chunk, ciphertext, ciphertext)
			if err != nil {
				return err
			}
			failure = use(chunk, payload)
		}
		return nil
	})
	return cmp.Or(err, failure)
}

// payloadSum returns the checksum that an index stores for a chunk of size bytes. The payload is
// the chunk after compression and before encryption, which is the cheapest form for a reader to
// hash. For an uncompressed chunk it hashes the sums of the blocks instead, because the writer has
// already computed those.
func payloadSum(payload []byte, size int) Sum {
	if len(payload) < size {
		return SumOf(payload)
	}
	sums := make([]byte, 0, MaxChunkSize/BlockSize*sumSize)
	for block := range slices.Chunk(payload, BlockSize) {
		s := SumOf(block)
		sums = append(sums, s[:]...)
	}
	return SumOf(sums)
}

// decompress returns a chunk's bytes, which are in buf or in its verified payload.
func (c *Chain) decompress(chunk *Chunk, buf, payload []byte) ([]byte, error) {
	if len(payload) == int(chunk.Size) {
		return payload, nil
	}
	data, err := decoder().DecodeAll(payload, buf[:0])
	if err != nil || len(data) != int(chunk.Size) {
		return nil, c.blame(chunk.Layer(), corrupt("the chunk at byte %d cannot be decompressed", chunk.Offset))
	}
	return data, nil
}
