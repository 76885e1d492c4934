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
	seen := make([]blockSet, c.Depth())
	for i, x := range c.indexes {
		seen[i] = newBlockSet(x.blocks)
	}
	visible := make([]float64, c.Depth())
	for _, m := range c.images {
		for p := range m.Pieces(0, m.Size) {
			if p.Chunk == nil {
				continue
			}
			if p.cut {
				p.Length = RoundDown(p.Length) // some bytes of its last block are hidden
			}
			added := seen[p.Chunk.layer].add(p) // a block that several files use counts once
			visible[p.Chunk.layer] += float64(added*BlockSize) * float64(p.Chunk.Stored) / float64(p.Chunk.Size)
		}
	}
	for i, x := range c.indexes {
		u := Usage{Stored: c.source.Chain()[i].Spec.Size}
		u.Visible = u.Stored
		if x.sumsAt > 0 {
			u.Visible = int64(math.Round(float64(u.Stored) * visible[i] / float64(x.sumsAt)))
		}
		c.usage = append(c.usage, u)
		c.visible = append(c.visible, slices.Clone(seen[i][:min(len(seen[i]), maxRemembered/64)]))
	}
}

// A blockSet has a bit for each block of a layer.
type blockSet []uint64

func newBlockSet(blocks int64) blockSet { return make(blockSet, (blocks+63)/64) }

func (s blockSet) has(block uint32) bool { return s[block/64]>>(block%64)&1 != 0 }

// add adds the blocks of a piece, and returns how many of them are new.
func (s blockSet) add(p Piece) (added int) {
	block := int64(p.Chunk.first) + p.Skip/BlockSize
	for left := RoundUp(p.Length) / BlockSize; left > 0; {
		count := min(left, 64-block%64)
		mask := (uint64(1)<<count - 1) << (block % 64)
		added += bits.OnesCount64(mask &^ s[block/64])
		s[block/64] |= mask
		block += count
		left -= count
	}
	return added
}
