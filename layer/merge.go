package layer

import (
	"context"
	"slices"
)

// Merge makes one layer that stands for the layers [from:] of a chain, on top of layer from-1.
func (b Builder) Merge(ctx context.Context, chain *Chain, from int) (*Object, error) {
	var inputs []Input
	for _, m := range chain.Images() {
		inputs = append(inputs, Input{Name: m.Name, Size: m.Size, Data: imageReader{ctx, m}, Extents: decidedAbove(m, from), Whole: from == 0})
	}
	below := &Chain{images: map[string]*Image{}}
	below.assemble(chain.indexes[:from])
	for name := range below.images {
		if chain.Image(name) == nil {
			inputs = append(inputs, Input{Name: name, Removed: true})
		}
	}
	return b.Build(ctx, inputs...)
}

type imageReader struct {
	ctx   context.Context
	image *Image
}

func (r imageReader) ReadAt(p []byte, offset int64) (int, error) {
	clear(p)
	for piece := range r.image.Pieces(offset, int64(len(p))) {
		if piece.Chunk == nil {
			continue
		}
		err := r.image.chain.Read(r.ctx, []*Chunk{piece.Chunk}, func(_ *Chunk, data []byte) error {
			copy(p[piece.Offset-offset:][:piece.Length], data[piece.Skip:])
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// A Sum identifies the content of a block.
type Sum = sum

// SumOf returns the sum of a whole block.
func SumOf(block []byte) Sum { return sumOf(block) }

// Sums returns the sum of each block of the extents, in their order. It is the
// zero Sum where the file has no stored block.
func (m *Image) Sums(ctx context.Context, extents []Extent) ([]Sum, error) {
	var sums []Sum
	for _, e := range extents {
		data := make([]byte, RoundUp(e.Length))
		_, err := imageReader{ctx, m}.ReadAt(data, e.Offset)
		if err != nil {
			return nil, err
		}
		for block := range slices.Chunk(data, BlockSize) {
			var s Sum
			if !slices.Equal(block, zeroBlock[:]) {
				s = sumOf(block)
			}
			sums = append(sums, s)
		}
	}
	return sums, nil
}

// decidedAbove returns the blocks of a file that the kept layers alone would get wrong.
func decidedAbove(m *Image, kept int) (extents []Extent) {
	var end int64
	add := func(from, to int64, zero bool) {
		from, to = max(from, end), min(to, m.Size)
		switch n := len(extents) - 1; {
		case from >= to:
			return
		case n >= 0 && from == end && extents[n].Zero == zero:
			extents[n].Length += to - from
		default:
			extents = append(extents, Extent{Offset: from, Length: to - from, Zero: zero})
		}
		end = to
	}
	for p := range m.Pieces(0, m.Size) {
		if p.Layer >= kept {
			// Where the file was once cut within a block, the block has two sources.
			add(RoundDown(p.Offset), RoundUp(p.Offset), false)
			add(RoundUp(p.Offset), RoundUp(p.Offset+p.Length), p.Chunk == nil)
		}
	}
	return extents
}
