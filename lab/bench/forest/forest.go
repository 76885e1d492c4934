package forest

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// BatchTrees is how many trees one call of LoadFiller carries. Their layers
	// are interleaved, as if they had grown at the same time, so that a chain's
	// rows do not have neighbouring serials.
	BatchTrees  = 100
	BatchLayers = BatchTrees * TreeLayers

	// FillerKind is the kind of a layer that has no object.
	FillerKind = "filler"
	// RealKind is the kind that the benchmark gives to the layers it uploads.
	RealKind = "memory"

	maxTemplates = 1000
)

// A Layer is what an answer must say about one layer of a chain.
type Layer struct {
	ID     ids.Layer
	Size   int64
	Sum    [32]byte
	Filler bool
	// Check is that of the layer's key, or empty if it is not encrypted.
	Check ids.KeyCheck
}

// Kind returns the kind that an answer must give the layer.
func (l Layer) Kind() string {
	if l.Filler {
		return FillerKind
	}
	return RealKind + string(l.Check)
}

// A Tree is a part of the working set. Its layers have objects.
type Tree struct {
	Layers    [TreeLayers]Layer
	Snapshots [TreeSnapshots]ids.Snapshot
}

// A Forest is a loaded catalog: a seed, and the IDs that the cluster chose.
// Trees are numbered with the real ones first, and snapshots by tree.
type Forest struct {
	Seed uint64
	// Root is the layer under which half of all chains hang.
	Root Layer
	Real []Tree
	// Batches has the first layer of each batch of filler.
	Batches []ids.Layer
	// Encrypted says that the real trees' layers have keys, and so must all new ones.
	Encrypted bool
}

// Plan returns a forest of about that many layers, of which at least
// workingSet are real. The loader fills in its IDs.
func Plan(seed uint64, layers, workingSet int) *Forest {
	trees := max(1, (workingSet+TreeLayers-1)/TreeLayers)
	batches := max(0, (layers-trees*TreeLayers+BatchLayers-1)/BatchLayers)
	return &Forest{Seed: seed, Real: make([]Tree, trees), Batches: make([]ids.Layer, batches)}
}

// RealLayers counts the layers that have objects.
func (f *Forest) RealLayers() int { return 1 + len(f.Real)*TreeLayers }

// FillerLayers counts those that have none.
func (f *Forest) FillerLayers() int { return len(f.Batches) * BatchLayers }

// Snapshots counts the snapshots, templates included.
func (f *Forest) Snapshots() int { return (len(f.Real) + len(f.Batches)*BatchTrees) * TreeSnapshots }

// Shape returns the shape of a tree.
func (f *Forest) Shape(tree int) *Shape { return &shapes()[mix(f.Seed^mix(uint64(tree)))%shapeCount] }

// UnderRoot reports whether a tree hangs under the common root.
func (f *Forest) UnderRoot(tree int) bool {
	if tree < len(f.Real) {
		return tree%2 == 0
	}
	return (tree-len(f.Real))/BatchTrees%2 == 0
}

// ShardOfBatch says where a batch of filler goes. They go in pairs, so that every shard has chains of both sorts.
func ShardOfBatch(batch, shards int) int { return batch / 2 % shards }

// Batch returns the request that loads a batch of filler, but for its token.
func (f *Forest) Batch(batch, shards int) *api.LoadFillerRequest {
	first := len(f.Real) + batch*BatchTrees
	request := &api.LoadFillerRequest{Shard: uint32(ShardOfBatch(batch, shards)), Layers: make([]*api.Filler, BatchLayers)}
	if f.UnderRoot(first) {
		request.Parent = f.Root.ID.String()
	}
	for t := range BatchTrees {
		shape := f.Shape(first + t)
		for _, c := range shape {
			for place := c.First; place < c.First+c.Layers; place++ {
				back := 1
				if place == c.First && c.Parent < 0 {
					back = 0
				} else if place == c.First {
					back = place - shape[c.Parent].Head()
				}
				l := f.layer(first+t, place)
				request.Layers[place*BatchTrees+t] = &api.Filler{
					Back: uint32(back * BatchTrees), Size: l.Size, Sha256: l.Sum[:], Publish: place == c.Head(),
				}
			}
		}
	}
	return request
}

func (f *Forest) layer(tree, place int) Layer {
	if tree < len(f.Real) {
		return f.Real[tree].Layers[place]
	}
	n := tree - len(f.Real)
	l := Layer{ID: f.Batches[n/BatchTrees], Filler: true}
	l.ID.Serial += uint64(place*BatchTrees + n%BatchTrees)
	// A checksum does not compress, so the row is as big as a real one.
	h := mix(^f.Seed ^ mix(uint64(tree*TreeLayers+place)))
	for i := 0; i < len(l.Sum); i += 8 {
		binary.LittleEndian.PutUint64(l.Sum[i:], h)
		h = mix(h)
	}
	l.Size = 1<<20 + int64(h%(38<<20)) // 20 MiB on average
	return l
}

// ID returns the ID of a snapshot.
func (f *Forest) ID(snapshot int) ids.Snapshot {
	tree := snapshot / TreeSnapshots
	c := snapshot % TreeSnapshots
	if tree < len(f.Real) {
		return f.Real[tree].Snapshots[c]
	}
	return ids.Snapshot(f.layer(tree, f.Shape(tree)[c].Head()).ID)
}

// Chain returns the chain of a snapshot, root first.
func (f *Forest) Chain(snapshot int) []Layer {
	tree := snapshot / TreeSnapshots
	c := snapshot % TreeSnapshots
	shape := f.Shape(tree)
	depth := shape[c].Depth
	if f.UnderRoot(tree) {
		depth++
	}
	chain := make([]Layer, depth)
	chain[0] = f.Root
	for ; c >= 0; c = shape[c].Parent {
		for place := shape[c].Head(); place >= shape[c].First; place-- {
			depth--
			chain[depth] = f.layer(tree, place)
		}
	}
	return chain
}

// Templates counts the templates: one in each of the first real trees.
func (f *Forest) Templates() int { return min(len(f.Real), maxTemplates) }

// Template returns the snapshot that is the template of a rank, 0 being the
// most popular. Its depth follows from its rank and not from the seed, because
// a few templates take most of the pins, and runs must be comparable.
func (f *Forest) Template(rank int) int {
	want := 1 + (19+23*rank)%39
	best := 0
	shape := f.Shape(rank)
	distance := func(c int) int { return max(shape[c].Depth-want, want-shape[c].Depth) }
	for c := range shape {
		if distance(c) < distance(best) {
			best = c
		}
	}
	return rank*TreeSnapshots + best
}

// IsTemplate reports whether a snapshot is one that is never deleted.
func (f *Forest) IsTemplate(snapshot int) bool {
	tree := snapshot / TreeSnapshots
	return tree < f.Templates() && f.Template(tree) == snapshot
}

// An Order is a permutation of the snapshots that spreads them evenly over the catalog. The
// workload deletes loaded snapshots in this order.
type Order struct{ stride, size uint64 }

// Order returns the forest's order.
func (f *Forest) Order() Order {
	size := int64(f.Snapshots())
	stride := int64(float64(size) * 0.6180339887) // the golden ratio spreads every stretch evenly
	for new(big.Int).GCD(nil, nil, big.NewInt(stride), big.NewInt(size)).Int64() != 1 {
		stride++
	}
	return Order{uint64(stride), uint64(size)}
}

// At returns the snapshot at a position.
func (o Order) At(position int) int {
	hi, lo := bits.Mul64(uint64(position), o.stride)
	return int(bits.Rem64(hi, lo, o.size))
}
