package overlay

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
)

// A View is the files as a base and some generations have them. It keeps both
// readable until it is released, whatever happens to the Overlay meanwhile.
type View struct {
	base        Base
	generations []*generation // oldest first
	users       atomic.Int64
}

func newView(base Base, generations []*generation) *View {
	base.Retain()
	for _, g := range generations {
		g.views.Add(1)
	}
	v := &View{base: base, generations: generations}
	v.users.Store(1)
	return v
}

// Release ends the caller's use of the View.
func (v *View) Release() {
	users := v.users.Add(-1)
	if users > 0 {
		return
	}
	for _, g := range v.generations {
		g.release()
	}
	v.base.Release()
}

func (v *View) top() *generation { return v.generations[len(v.generations)-1] }

// Size returns a file's size, and whether it exists.
func (v *View) Size(name string) (size int64, exists bool) {
	for _, g := range slices.Backward(v.generations) {
		if d := g.all()[name]; d != nil {
			h := d.currentHeader()
			return h.Size, !h.Removed
		}
	}
	size, exists = v.base.Sizes()[name]
	return size, exists
}

// Sizes returns the size of each file.
func (v *View) Sizes() map[string]int64 {
	sizes := map[string]int64{}
	maps.Copy(sizes, v.base.Sizes())
	for _, g := range v.generations {
		for name, d := range g.all() {
			h := d.currentHeader()
			sizes[name] = h.Size
			if h.Removed {
				delete(sizes, name)
			}
		}
	}
	return sizes
}

// Base returns what the View's inherited pieces come from.
func (v *View) Base() Base { return v.base }

// BaseSizes returns the size of each file of the base, in a map that the caller must not change.
func (v *View) BaseSizes() map[string]int64 { return v.base.Sizes() }

// A Piece is a range of a file whose bytes come from one place. In a View,
// Inherited means that they come from the base.
type Piece struct {
	From, To int64
	Kind     Kind

	delta *delta // has the bytes, if they are Written
}

// Pieces describes a range of a file, in order and without gaps.
func (v *View) Pieces(name string, from, to int64) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		// A generation can inherit more than the base has, if a checkpoint has cut or removed the
		// file below it. Those bytes were zeros before the base included that checkpoint too.
		baseSize := v.base.Sizes()[name]
		resolve(v.generations, name, from, to, func(piece Piece) bool {
			if piece.Kind != Inherited || piece.To <= baseSize {
				return yield(piece)
			}
			if piece.From < baseSize && !yield(Piece{From: piece.From, To: baseSize, Kind: Inherited}) {
				return false
			}
			return yield(Piece{From: max(piece.From, baseSize), To: piece.To, Kind: Zeros})
		})
	}
}

// resolve asks the newest generation that has changed the file, and the older ones for what that
// inherits. It returns false as soon as yield returns false.
func resolve(generations []*generation, name string, from, to int64, yield func(Piece) bool) bool {
	var d *delta
	for d == nil && len(generations) > 0 {
		d = generations[len(generations)-1].all()[name]
		generations = generations[:len(generations)-1]
	}
	if d == nil {
		return from >= to || yield(Piece{From: from, To: to, Kind: Inherited})
	}
	for from < to {
		piece := d.pieceAt(from, to)
		if piece.Kind == Inherited {
			if !resolve(generations, name, piece.From, piece.To, yield) {
				return false
			}
		} else if !yield(piece) {
			return false
		}
		from = piece.To
	}
	return true
}

func notFound(name string) error { return fmt.Errorf("file %s: %w", name, fs.ErrNotExist) }

// ReadAt is as in io.ReaderAt, for the file of that name.
func (v *View) ReadAt(ctx context.Context, name string, p []byte, offset int64) (int, error) {
	size, exists := v.Size(name)
	if !exists {
		return 0, notFound(name)
	}
	if offset < 0 {
		return 0, checkRange(offset, 0)
	}
	n := int(max(0, min(int64(len(p)), size-offset)))
	if err := v.fill(ctx, name, p[:n], offset); err != nil {
		return 0, err
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// File returns one of the View's files, whose reads end with ctx.
func (v *View) File(ctx context.Context, name string) io.ReaderAt { return viewFile{ctx, v, name} }

type viewFile struct {
	ctx  context.Context
	view *View
	name string
}

func (f viewFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.view.ReadAt(f.ctx, f.name, p, offset)
}

// fill reads a range, with zeros past the end of the file. It asks the base once, for all that
// lies between the first and the last inherited byte, so that scattered writes do
// not turn one wait for the store into many.
func (v *View) fill(ctx context.Context, name string, p []byte, offset int64) error {
	local := make([]Piece, 0, 8)
	inheritedFrom := offset + int64(len(p))
	inheritedTo := offset
	for piece := range v.Pieces(name, offset, offset+int64(len(p))) {
		if piece.Kind != Inherited {
			local = append(local, piece)
			continue
		}
		inheritedFrom = min(inheritedFrom, piece.From)
		inheritedTo = piece.To
	}
	if inheritedFrom < inheritedTo {
		if err := v.base.ReadAt(ctx, name, p[inheritedFrom-offset:inheritedTo-offset], inheritedFrom); err != nil {
			return err
		}
	}
	for _, piece := range local {
		part := p[piece.From-offset : piece.To-offset]
		if piece.Kind == Zeros {
			clear(part)
		} else if err := piece.delta.readData(part, piece.From); err != nil {
			return err
		}
	}
	return nil
}

// Unchecked returns why some of the changes have no checksums, or nil.
func (v *View) Unchecked() error {
	for _, g := range v.generations {
		for _, d := range g.all() {
			if why := d.sums.givenUp.Load(); why != nil {
				return *why
			}
		}
	}
	return nil
}

// HasChanges reports whether any generation has a change. That includes holes, truncations and
// removals, which WrittenBytes does not count.
func (v *View) HasChanges() bool {
	return slices.ContainsFunc(v.generations, func(g *generation) bool { return len(g.all()) > 0 })
}

// WrittenBytes returns how many bytes of the files are in no layer.
func (v *View) WrittenBytes() int64 {
	var total int64
	for name, size := range v.Sizes() {
		for piece := range v.Pieces(name, 0, size) {
			if piece.Kind == Written {
				total += piece.To - piece.From
			}
		}
	}
	return total
}

// RoomOf returns how many bytes of a file the generations have written, even ones that a later generation hides.
func (v *View) RoomOf(name string) (bytes int64) {
	for _, g := range v.generations {
		if d := g.all()[name]; d != nil {
			d.mu.RLock()
			bytes += d.blocks.written()
			d.mu.RUnlock()
		}
	}
	return bytes
}

// DroppedBytes returns how many bytes of the base's files have been zeroed, cut off or removed.
func (v *View) DroppedBytes() int64 {
	var total int64
	sizes := v.Sizes()
	for name, inBase := range v.base.Sizes() {
		kept := min(sizes[name], inBase)
		total += inBase - kept
		for piece := range v.Pieces(name, 0, kept) {
			if piece.Kind == Zeros {
				total += piece.To - piece.From
			}
		}
	}
	return total
}
