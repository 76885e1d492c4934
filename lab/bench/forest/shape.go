// Package forest describes the benchmark's catalog as a function of a seed, so that a worker can
// name any snapshot and know its chain without keeping the rows in memory. The catalog is a forest
// of small trees. The first trees are real: they are the working set, and their layers have
// objects. The others are filler, which is the API's word for synthetic rows with no objects.
package forest

import (
	"math/rand/v2"
	"sync"
)

// Every tree has one snapshot for three layers.
const (
	TreeLayers    = 96
	TreeSnapshots = 32
	// MaxDepth is the longest chain that Tidemark allows.
	MaxDepth = 60

	// carryOn is the chance that a checkpoint continues the one before it and
	// does not fork an older one. It is tuned for a mean depth of 20.
	carryOn    = 0.625
	shapeCount = 4096
)

// A Checkpoint is a run of layers whose last one is published.
type Checkpoint struct {
	Parent int // an earlier checkpoint of the tree, or -1
	First  int // the place of its first layer in the tree
	Layers int
	Depth  int // within the tree
}

// Head returns the place of its last layer.
func (c Checkpoint) Head() int { return c.First + c.Layers - 1 }

// A Shape is the structure of one tree: sequences of checkpoints, and forks from them. Every leaf
// is the head of a checkpoint, so no part of the tree is garbage.
type Shape [TreeSnapshots]Checkpoint

// shapes is the same in every run. The seed chooses which tree has which.
var shapes = sync.OnceValue(func() []Shape {
	all := make([]Shape, shapeCount)
	for i := range all {
		all[i] = grow(rand.New(rand.NewPCG(mix(uint64(i)), 0)))
	}
	return all
})

func grow(random *rand.Rand) (s Shape) {
	var sizes [TreeSnapshots]int
	for i := 0; i < len(sizes); i += 2 {
		sizes[i] = 1 + random.IntN(5)
		sizes[i+1] = 6 - sizes[i]
	}
	random.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })

	s[0] = Checkpoint{Parent: -1, Layers: sizes[0], Depth: sizes[0]}
	for i := 1; i < len(s); i++ {
		parent := i - 1
		if random.Float64() >= carryOn {
			parent = random.IntN(i)
		}
		for s[parent].Depth+sizes[i] >= MaxDepth { // leaves room for the common root
			parent = random.IntN(i)
		}
		s[i] = Checkpoint{parent, s[i-1].First + s[i-1].Layers, sizes[i], s[parent].Depth + sizes[i]}
	}
	return s
}

// mix is the finalizer of SplitMix64: a cheap hash of one number.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
