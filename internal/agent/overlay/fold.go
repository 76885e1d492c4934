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
// Each generation is copied into the oldest, and then dropped. Until then it hides
// all that the copy changes, so Fold can fail or be killed at any point.
func (o *Overlay) Fold(ctx context.Context, first, last uint64) error {
	o.reshaping.Lock()
	defer o.reshaping.Unlock()
	if o.isParked(last) {
		return nil
	}
	if reserved := o.reserved.Load(); reserved < last { // A cover there would hide what is folded below it.
		o.reserved.CompareAndSwap(reserved, 0)
	}
	v, err := o.View(last)
	if err != nil {
		return err
	}
	// Keep no View of a generation that has been dropped, since its files take space while they are open.
	generations := v.generations[v.countThrough(first-1):]
	v.Release()
	var oldest *generation
	for _, g := range generations {
		if oldest == nil && len(g.all()) > 0 {
			oldest = g
			continue
		}
		err := o.foldInto(ctx, oldest, g)
		if err == errNoRoomToFold || err == errShared {
			oldest = g // later generations are still folded, or they would fill the disk
		} else if err != nil {
			return err
		}
	}
	return nil
}

// foldInto copies a generation into the one below it, and drops it.
func (o *Overlay) foldInto(ctx context.Context, below, g *generation) error {
	o.sharing.Lock()
	defer o.sharing.Unlock()
	v, err := o.View(g.number)
	if err != nil {
		return err
	}
	defer v.Release()
	if len(g.all()) == 0 {
		return o.drop(g, o.inventory.remove) // it has no changes that could come back
	}
	if below.shared.Load() || g.shared.Load() {
		return errShared
	}
	end, fits := o.dir.budget.disk.Disk().BeginCopy(growth(below, g))
	if !fits {
		return errNoRoomToFold
	}
	defer end()
	for _, d := range g.all() {
		if err := o.WriterOf(below.number).replay(ctx, d); err != nil {
			return err
		}
	}
	o.log.mu.Lock()
	defer o.log.mu.Unlock()
	if o.log.mayHave(g) {
		if err := o.flush(g); err != nil {
			return err
		}
	}
	return o.drop(g, o.inventory.markFolded)
}

// drop ends a generation in one step, which is unlist. Until that has succeeded the generation is
// whole on the disk, and may be copied again. Afterwards neither this process nor the next reads it.
func (o *Overlay) drop(g *generation, unlist func(number uint64) error) error {
	if err := unlist(g.number); err != nil {
		return err
	}
	err := o.replace(func(v *View) *View {
		return newView(v.base, slices.DeleteFunc(slices.Clone(v.generations), func(other *generation) bool { return other == g }))
	})
	if err != nil {
		return err
	}
	_ = g.remove() // the next Open repeats it
	return nil
}

// growth returns how many bytes a generation has written that the one below it has not.
func growth(below, g *generation) (bytes int64) {
	for name, d := range g.all() {
		resolve([]*generation{g}, name, 0, d.currentHeader().Size, func(piece Piece) bool {
			if piece.Kind != Written {
				return true
			}
			return resolve([]*generation{below}, name, piece.From, piece.To, func(older Piece) bool {
				if older.Kind != Written {
					bytes += older.To - older.From
				}
				return true
			})
		})
	}
	return bytes
}

var errNoRoomToFold = errors.New("the disk has too little room for a fold")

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
