package layer

import (
	"math"
	"math/bits"
	"slices"
)

// A Usage says how many bytes a layer has in the store, and how many of those can still be read through its chain.
type Usage struct{ Stored, Visible int64 }

// Usage returns the usage of each layer. It makes no request. A layer's index and sums count as
// visible in the same proportion as its chunks.
func (c *Chain) Usage() []Usage {
	c.measured.Do(c.measure)
	return slices.Clone(c.usage)
}

func (c *Chain) measure() {
	// Each chunk has a bit for each of its blocks, so that one which several files use counts once.
	seen := map[*Chunk]uint64{}
	visible := make([]float64, c.Depth())
	for _, m := range c.images {
		for p := range m.Pieces(0, m.Size) {
			if p.Chunk == nil {
				continue
			}
			blocks := (uint64(1)<<(RoundUp(p.Length)/BlockSize) - 1) << (p.Skip / BlockSize)
			added := bits.OnesCount64(blocks &^ seen[p.Chunk])
			seen[p.Chunk] |= blocks
			visible[p.Layer] += float64(added*BlockSize) * float64(p.Chunk.Stored) / float64(p.Chunk.Size)
		}
	}
	for i, x := range c.indexes {
		u := Usage{Stored: c.source.Chain()[i].Spec.Size}
		u.Visible = u.Stored
		if x.sumsAt > 0 {
			u.Visible = int64(math.Round(float64(u.Stored) * visible[i] / float64(x.sumsAt)))
		}
		c.usage = append(c.usage, u)
	}
}
