package layer

import "slices"

// An extent may point to blocks that an ancestor stores. A layer keeps its ancestors for as long as it lives, so
// a pointer needs no reference of its own. It names stored blocks, and never a file or another pointer.

// offsetBits is the width of an offset within a layer's blocks. In extent.at, the bits above have an ancestor's depth plus one.
const offsetBits = 48

// pointerTo returns the extent.at for an offset within the blocks of the ancestor at a depth. It is never 0.
func pointerTo(depth int, at int64) int64 { return int64(depth+1)<<offsetBits | at }

func (e extent) pointer() (depth int, at int64, isPointer bool) {
	return int(e.at>>offsetBits) - 1, e.at & (1<<offsetBits - 1), e.at >= 1<<offsetBits
}

// isOwn reports whether the extent's own layer stores its bytes.
func (e extent) isOwn() bool { return e.at>>offsetBits == 0 }

// A target is an ancestor to which a layer points.
type target struct {
	depth int
	// tailSum vouches for all of the ancestor's bytes. So a layer that is put on another parent is refused, and never misread.
	tailSum Sum
	blocks  int64 // how many the pointers need it to have
}

// target returns the target at a depth, or nil.
func (x *index) target(depth int) *target {
	i, found := slices.BinarySearchFunc(x.targets, depth, func(t target, depth int) int { return t.depth - depth })
	if !found {
		return nil
	}
	return &x.targets[i]
}

// listTargets sets the targets of a new layer.
func (x *index) listTargets(parent *Chain) {
	needed := make([]int64, x.depth)
	for _, v := range x.versions {
		for _, e := range v.extents {
			if depth, at, isPointer := e.pointer(); isPointer {
				needed[depth] = max(needed[depth], (at+e.end-e.start)/BlockSize)
			}
		}
	}
	for depth, blocks := range needed {
		if blocks > 0 {
			x.targets = append(x.targets, target{depth: depth, tailSum: parent.indexes[depth].tailSum, blocks: blocks})
		}
	}
}

// checkTargets returns an error unless the layer's ancestors are those to which it points, and have all those blocks.
func (x *index) checkTargets(kindAt func(depth int) string) error {
	for _, t := range x.targets {
		d, err := parseKind(kindAt(t.depth))
		switch {
		case err != nil:
			return err
		case d.tailSum != t.tailSum:
			return corrupt("it was built on another layer than its ancestor at depth %d", t.depth+1)
		case d.blocks < t.blocks:
			return corrupt("it points beyond the end of its ancestor at depth %d", t.depth+1)
		}
	}
	return nil
}

// Reach returns how many of its parent's first layers the object needs for its pointers.
func (o *Object) Reach() int {
	targets := o.index.targets
	if len(targets) == 0 {
		return 0
	}
	return targets[len(targets)-1].depth + 1
}

// findPointers looks for the worker's blocks in the ancestors.
func (w *worker) findPointers(in *Input) {
	if in.from != nil {
		w.keepPointers(in)
	}
	w.job.known.point(w.blocks)
}

// keepPointers leaves a merged file's blocks where they are, if that is below the merged layers. So a merge does not
// grow by what its layers point to, even if it cannot read the ancestors. It has no other copy of those blocks.
func (w *worker) keepPointers(in *Input) {
	for i := range w.blocks {
		b := &w.blocks[i]
		if kept := in.from.pointerAt(b.offset, BlockSize, in.common); kept != 0 {
			b.isHole = b.isHole && b.pointer == kept
			b.pointer, b.isConfirmed = kept, true
		}
	}
}

// pointerAt returns a pointer for the first length bytes of a block of a file if one of the chain's first
// layers stores them, and otherwise 0.
func (m *Image) pointerAt(offset, length int64, layers int) int64 {
	for p := range m.Pieces(offset, length) {
		isWhole := p.Chunk != nil && p.Length == length
		if isWhole && p.Chunk.Layer() < layers {
			return pointerTo(p.Chunk.Layer(), p.Chunk.start()+p.Skip)
		}
	}
	return 0
}
