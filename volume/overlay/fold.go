package overlay

import (
	"context"
	"errors"
	"io/fs"
	"slices"
)

// Fold makes one generation of the frozen ones whose numbers lie between two, both
// included. It keeps a long run of failed checkpoints from filling the disk with
// copies of the same blocks. Nobody may need a View through any of them again.
//
// Each generation is copied into the oldest, and then removed. Until then it hides
// all that the copy changes, so Fold can fail or be killed at any point.
func (o *Overlay) Fold(ctx context.Context, first, last uint64) error {
	v, err := o.View(last)
	if err != nil {
		return err
	}
	defer v.Release()
	var oldest *generation
	for _, g := range v.generations[v.countThrough(first-1):] {
		if oldest == nil && len(g.all()) > 0 {
			oldest = g
			continue
		}
		deltas := g.all()
		for _, d := range deltas {
			if err := o.WriterOf(oldest.number).replay(ctx, d); err != nil {
				return err
			}
		}
		if err := o.inventory.remove(g.number); err != nil {
			return err
		}
		// Remove it from the disk now. If it stayed, it would hide the changes from later
		// generations that are copied into the oldest next.
		if err := g.remove(); err != nil {
			return err
		}
		err := o.replace(func(v *View) *View {
			return newView(v.base, slices.DeleteFunc(slices.Clone(v.generations), func(other *generation) bool { return other == g }))
		})
		if err != nil {
			return err
		}
		// An empty generation has no directory that could come back.
		if len(deltas) > 0 {
			if err := o.inventory.markFolded(g.number); err != nil {
				return err
			}
		}
	}
	return nil
}

// replay applies the changes of a delta from the next generation.
func (w Writer) replay(ctx context.Context, d *delta) error {
	h := d.currentHeader()
	if h.Removed {
		if err := w.Remove(d.name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if err := w.Create(d.name); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	for _, size := range []int64{h.Inherits, h.Size} {
		if err := w.Truncate(d.name, size); err != nil {
			return err
		}
	}
	buffer := make([]byte, 256<<10)
	for from := int64(0); from < h.Size; {
		piece := d.pieceAt(from, h.Size)
		if err := w.replayPiece(ctx, d, piece, buffer); err != nil {
			return err
		}
		from = piece.To
	}
	return nil
}

func (w Writer) replayPiece(ctx context.Context, d *delta, piece Piece, buffer []byte) error {
	if piece.Kind == Zeros && piece.From < d.currentHeader().Inherits {
		return w.PunchHole(ctx, d.name, piece.From, piece.To-piece.From)
	}
	for at := piece.From; piece.Kind == Written && at < piece.To; at += int64(len(buffer)) {
		part := buffer[:min(int64(len(buffer)), piece.To-at)]
		if err := errors.Join(ctx.Err(), d.readData(part, at)); err != nil {
			return err
		}
		if err := w.WriteAt(ctx, d.name, part, at); err != nil {
			return err
		}
	}
	return nil
}
