package layer

import (
	"iter"
	"math/rand/v2"
)

// SampleLastLayer returns about count of the blocks that the chain's last layer stores or points to, by file and in order.
// A block's chance is in proportion to its stored bytes, and a block may come more than once. It makes no request.
func (c *Chain) SampleLastLayer(count int) map[string][]Extent {
	weight := func(p Piece) float64 { return float64(p.Length) * float64(p.Chunk.Stored) / float64(p.Chunk.Size) }
	var total float64
	for _, p := range c.lastLayersPieces() {
		total += weight(p)
	}
	// It takes one block at random from each stride, so that no regular pattern of writes can mislead it.
	stride := total / float64(count)
	sample := map[string][]Extent{}
	var passed, taken float64
	next := rand.Float64() * stride
	for name, p := range c.lastLayersPieces() {
		for next < passed+weight(p) {
			within := min(int64((next-passed)/weight(p)*float64(p.Length)), p.Length-1)
			sample[name] = append(sample[name], Extent{Offset: p.Offset + RoundDown(within), Length: BlockSize})
			taken++
			next = (taken + rand.Float64()) * stride
		}
		passed += weight(p)
	}
	return sample
}

// lastLayersPieces yields those that are not zeros, each with the name of its file.
func (c *Chain) lastLayersPieces() iter.Seq2[string, Piece] {
	return func(yield func(string, Piece) bool) {
		for _, v := range c.indexes[c.Depth()-1].versions {
			for _, e := range v.extents {
				if e.at == zeros {
					continue
				}
				if more := c.pieces(v, e, e.start, e.end, func(p Piece) bool { return yield(v.name, p) }); !more {
					return
				}
			}
		}
	}
}
