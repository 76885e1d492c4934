package layer

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// A base has the sums of a parent's blocks, which tell what changed for 0.4%
// of the cost of fetching the blocks. They wait in scratch space.
type base struct {
	image   *Image
	scratch Scratch
	shift   map[int]int64 // by layer, from an offset in its object to one in scratch
}

// fetchBase returns nil for no image.
func fetchBase(ctx context.Context, image *Image, scratch *spool) (*base, error) {
	if image == nil {
		return nil, nil
	}
	b := &base{image: image, scratch: scratch, shift: map[int]int64{}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for _, v := range image.versions {
		if len(v.chunks) == 0 {
			continue
		}
		last := &v.chunks[len(v.chunks)-1]
		start, end := v.chunks[0].sums, last.sums+last.sumsSize()
		shift := scratch.reserve(end-start) - start
		b.shift[v.layer] = shift
		for from := start; from < end; from += MaxRead {
			group.Go(func() error {
				buf := make([]byte, min(MaxRead, end-from))
				if err := image.chain.source.ReadRange(ctx, v.layer, buf, from); err != nil {
					return err
				}
				_, err := scratch.WriteAt(buf, from+shift)
				return err
			})
		}
	}
	return b, group.Wait()
}

// sums returns the sums of the blocks in a range of at most ChunkSize. Where
// the parent has zeros, or has less of a block than the range, it leaves zeros.
func (b *base) sums(offset, length int64) (sums [ChunkSize / BlockSize]sum, err error) {
	if b == nil {
		return sums, nil
	}
	var loaded *Chunk
	var table [len(sums) * sumSize]byte
	for p := range b.image.Pieces(offset, length) {
		if p.Chunk == nil {
			continue
		}
		if p.Chunk != loaded {
			loaded = p.Chunk
			if _, err := b.scratch.ReadAt(table[:loaded.sumsSize()], loaded.sums+b.shift[p.Layer]); err != nil {
				return sums, err
			}
			if sumOf(table[:loaded.sumsSize()]) != loaded.sum {
				return sums, b.image.chain.blame(p.Layer, corrupt("the sums at byte %d do not match their checksum", loaded.sums))
			}
		}
		end := p.Offset + p.Length
		for at := p.Offset; at < end && min(at+BlockSize, offset+length) <= end; at += BlockSize {
			sums[(at-offset)/BlockSize] = sum(table[(p.Skip+at-p.Offset)/BlockSize*sumSize:])
		}
	}
	return sums, nil
}
