package volume

import (
	"iter"

	"github.com/tidemark/tidemark/internal/agent/overlay"
	"github.com/tidemark/tidemark/layer"
)

// Data yields the ranges of the file, from an offset on, that may have bytes other than zeros.
// Neighbouring ranges are not joined. It waits for no request.
func (f *File) Data(from int64) iter.Seq[layer.Extent] {
	return func(yield func(layer.Extent) bool) {
		yieldDataOf(f.v.overlay, f.name, from, yield)
	}
}

func yieldDataOf(o *overlay.Overlay, name string, from int64, yield func(layer.Extent) bool) {
	view, err := o.View(overlay.Newest)
	if err != nil { // A reader must get this error, and not zeros.
		size, _ := o.Size(name)
		yield(layer.Extent{Offset: from, Length: size - from})
		return
	}
	defer view.Release()
	size, _ := view.Size(name)
	for piece := range view.Pieces(name, min(from, size), size) {
		whole := layer.Extent{Offset: piece.From, Length: piece.To - piece.From}
		if piece.Kind == overlay.Written && !yield(whole) {
			return
		}
		if piece.Kind == overlay.Inherited && !chainOf(view.Base(), name).yieldData(name, whole, yield) {
			return
		}
	}
}

// Data is as for a File.
func (i *Image) Data(from int64) iter.Seq[layer.Extent] {
	return func(yield func(layer.Extent) bool) {
		if i.capture != nil {
			yieldDataOf(i.capture, i.file, from, yield)
			return
		}
		i.chain.yieldData(i.file, layer.Extent{Offset: from, Length: i.size - from}, yield)
	}
}

// yieldData returns false as soon as yield does. Until the indexes have been read, everything counts as data.
func (c *chain) yieldData(name string, within layer.Extent, yield func(layer.Extent) bool) bool {
	if c.depth() == 0 {
		return true
	}
	opened := c.opened.Load()
	if opened == nil || opened.Layers().Image(name) == nil {
		return yield(within)
	}
	for piece := range opened.Layers().Image(name).Pieces(within.Offset, within.Length) {
		if piece.Chunk != nil && !yield(layer.Extent{Offset: piece.Offset, Length: piece.Length}) {
			return false
		}
	}
	return true
}
