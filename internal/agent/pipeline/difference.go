package pipeline

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/layer"
)

// A Difference describes where a view's files may differ from a parent's. That is all changes in
// the overlay, and everything that is set by the base's layers above those that the parent covers.
type Difference struct {
	View         *overlay.View
	Base, Parent *layer.Chain // nil if they have no layers
	// Covers is how many of the base's first layers have the same files as the parent.
	Covers int
	// Omit names a file to leave as zeros. The parent has no bytes of it.
	Omit string
	// Omitted, if set, is what the view inherits of a file that is zeros in the base.
	Omitted *layer.Image
	// Hot is the working set of the file HotFile, which must not be the omitted one.
	HotFile string
	Hot     WorkingSet
}

// A WorkingSet has the pages of a volume's memory file that a resumed VM is likely to need.
type WorkingSet struct {
	// Pages and Gather are as Hot and Gather in layer.Input.
	Pages  []layer.Extent
	Gather bool
}

// within leaves out the runs of pages that a truncated file no longer has.
func (w WorkingSet) within(size int64) []layer.Extent {
	return slices.DeleteFunc(slices.Clone(w.Pages), func(e layer.Extent) bool { return e.Offset+e.Length > size })
}

// Inputs describes the new layer, whose reads end with ctx.
func (d Difference) Inputs(ctx context.Context) (inputs []layer.Input) {
	sizes := d.View.Sizes()
	for name, size := range sizes {
		input := d.Input(ctx, name, size)
		if name == d.HotFile {
			input.Hot, input.Gather = d.Hot.within(size), d.Hot.Gather
			input.Cumulative = true
		}
		isUnchanged := !input.Whole && input.Base.Size == size && len(input.Extents) == 0
		if isUnchanged && !input.Gather {
			continue
		}
		inputs = append(inputs, input)
	}
	if d.Parent != nil {
		for _, image := range d.Parent.Images() {
			if _, exists := sizes[image.Name]; !exists {
				inputs = append(inputs, layer.Input{Name: image.Name, Removed: true})
			}
		}
	}
	return inputs
}

// Input describes one file of the new layer.
func (d Difference) Input(ctx context.Context, name string, size int64) layer.Input {
	input := layer.Input{Name: name, Size: size, Data: d.View.File(ctx, name), Extents: d.extents(name, size)}
	if d.Parent != nil {
		input.Base = d.Parent.Image(name)
	}
	input.Whole = input.Base == nil
	return input
}

// extents returns the blocks of a file that may differ from the parent's.
func (d Difference) extents(name string, size int64) []layer.Extent {
	if name == d.Omit {
		return nil
	}
	list := extentList{size: size}
	for piece := range d.View.Pieces(name, 0, size) {
		switch {
		case piece.Kind != overlay.Inherited:
			list.add(piece.From, piece.To, piece.Kind == overlay.Zeros)
		case d.Omitted != nil && d.Omitted.Name == name:
			for p := range d.Omitted.Pieces(piece.From, piece.To-piece.From) {
				list.add(p.Offset, p.Offset+p.Length, p.Chunk == nil)
			}
		case d.Covers < d.Base.Depth():
			for p := range d.Base.Image(name).Pieces(piece.From, piece.To-piece.From) {
				if p.Layer >= d.Covers {
					list.add(p.Offset, p.Offset+p.Length, p.Chunk == nil)
				}
			}
		}
	}
	return list.extents
}

// An extentList turns ranges of bytes, given in order, into extents of whole blocks.
type extentList struct {
	size    int64 // of the file
	end     int64 // of the last extent
	extents []layer.Extent
}

// add notes a range. A block that it covers only in part has other sources too, as where a file was
// once truncated, and so must be read even if the range is zeros.
func (l *extentList) add(from, to int64, zero bool) {
	if to == l.size {
		to = layer.RoundUp(to)
	}
	l.addBlocks(layer.RoundDown(from), layer.RoundUp(from), false)
	l.addBlocks(layer.RoundUp(from), layer.RoundDown(to), zero)
	l.addBlocks(layer.RoundDown(to), layer.RoundUp(to), false)
}

func (l *extentList) addBlocks(from, to int64, zero bool) {
	from = max(from, l.end)
	to = min(to, l.size)
	if from >= to {
		return
	}
	last := len(l.extents) - 1
	if last >= 0 && from == l.end && l.extents[last].Zero == zero {
		l.extents[last].Length += to - from
	} else {
		l.extents = append(l.extents, layer.Extent{Offset: from, Length: to - from, Zero: zero})
	}
	l.end = to
}
