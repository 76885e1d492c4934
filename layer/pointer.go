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
		for i, b := range w.blocks {
			w.blocks[i].pointer = keptPointer(in.from, b.offset, w.job.index.depth)
		}
	}
	w.job.known.point(w.blocks)
}

// keptPointer returns a pointer for a block of a file if one of the first kept layers stores it, and otherwise 0.
// So a merge does not grow by what its layers point to, even if it cannot load the ancestors' sums.
func keptPointer(m *Image, offset int64, kept int) int64 {
	if kept == 0 {
		return 0
	}
	for p := range m.Pieces(offset, BlockSize) {
		isWhole := p.Chunk != nil && p.Length == BlockSize
		if isWhole && p.Chunk.Layer() < kept {
			return pointerTo(p.Chunk.Layer(), p.Chunk.start()+p.Skip)
		}
	}
	return 0
}
