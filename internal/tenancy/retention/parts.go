package retention

import (
	"hash/maphash"

	"github.com/tidemark/tidemark/api"
)

// A border finds out whether some families can be judged without the others. They cannot if a writer has snapshots on
// both sides, since its later steps displace its earlier ones, and keep them from being abandoned, whatever their labels.
type border struct {
	seed   maphash.Seed
	inside map[uint64]bool // by a writer's hash
	most   int
}

func newBorder(memory int) *border {
	const bytesPerWriter, fewestWriters = 32, 4096
	return &border{seed: maphash.MakeSeed(), inside: map[uint64]bool{}, most: max(memory/bytesPerWriter, fewestWriters)}
}

// mayCross notes on which side a snapshot is, and reports whether its writer may have been on the other.
func (b *border) mayCross(s *api.Snapshot, isInside bool) bool {
	if s.Sandbox != "" || len(s.Marks) == 0 {
		return false
	}
	writer := maphash.String(b.seed, s.Marks[0].Writer)
	if wasInside, known := b.inside[writer]; known {
		return wasInside != isInside
	}
	if len(b.inside) == b.most {
		return true
	}
	b.inside[writer] = isInside
	return false
}
