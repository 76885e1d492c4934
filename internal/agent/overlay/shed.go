package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/layer"
)

// This file frees the room that one file takes in frozen generations, and changes nothing that the newest View shows.
// The file must be Options.Volatile, because the flush log is not told.
// Nobody may need the file as an earlier generation has it, and no Fold or Rebase may run meanwhile.
// The caller must have no View, because these functions wait for the readers of what they free.

// RebaseFile is Rebase for one file. The new base must have that file as a frozen generation has it,
// and the others as the present base does. The caller must have called CheckUnshared, and recorded the base for the next Open.
//
// The generations forget the file from the oldest on, so RebaseFile can fail or be killed at any point.
func (o *Overlay) RebaseFile(ctx context.Context, base Base, name string, through uint64) error {
	if err := o.replace(func(v *View) *View { return newView(base, v.generations) }); err != nil {
		return err
	}
	size := base.Sizes()[name]
	if err := o.changeUnseen(ctx, name, through, func(d *delta) error { return d.inheritAll(size) }); err != nil {
		return err
	}
	return o.changeUnseen(ctx, name, through, func(d *delta) error { return d.freeData(0, layer.RoundUp(size)) })
}

// inheritAll makes all of a file read as it does below the delta.
func (d *delta) inheritAll(size int64) error {
	if d.header.Size != size {
		return fmt.Errorf("file %s has had another size since the last checkpoint", d.name)
	}
	if err := d.setHeader(header{Size: size, Inherits: size}); err != nil {
		return err
	}
	return d.mark(0, d.blocks.end(), Inherited)
}

// Move is Copy for extents that the file has already, up to a frozen generation. It frees each part there
// as soon as the newest generation has it, and so works on a disk that is all but full.
func (o *Overlay) Move(ctx context.Context, name string, extents []layer.Extent, through uint64) error {
	const largestPart = 4 << 20
	ctx = WithReserve(ctx)
	most := min(largestPart, max(blockSize, layer.RoundDown(o.dir.budget.disk.Disk().Available()/4)))
	for _, rest := range extents {
		for rest.Length > 0 {
			part := rest
			if !part.Zero {
				part.Length = min(part.Length, most)
			}
			if err := o.movePart(ctx, name, part, through); err != nil {
				return err
			}
			rest.Offset += part.Length
			rest.Length -= part.Length
		}
	}
	return nil
}

func (o *Overlay) movePart(ctx context.Context, name string, part layer.Extent, through uint64) error {
	v, err := o.View(Newest)
	if err != nil {
		return err
	}
	err = o.Copy(ctx, name, []layer.Extent{part}, v.File(ctx, name))
	v.Release()
	from, to := layer.RoundUp(part.Offset), layer.RoundDown(part.Offset+part.Length)
	if err != nil || from >= to {
		return err
	}
	return o.changeUnseen(ctx, name, through, func(d *delta) error {
		if end := min(to, layer.RoundDown(d.header.Size)); from < end {
			return d.punch(from, end, nil)
		}
		return nil
	})
}

// changeUnseen changes a file's deltas up to a generation, oldest first, once all reads that have begun so far have ended.
// It leaves out the shared ones.
func (o *Overlay) changeUnseen(ctx context.Context, name string, through uint64, apply func(*delta) error) error {
	o.lockReshaping()
	defer o.reshaping.Unlock()
	var generations []*generation
	err := o.replace(func(v *View) *View {
		generations = v.generations[:v.countThrough(through)]
		return newView(v.base, v.generations)
	})
	if err != nil {
		return err
	}
	hasEarlierView := func(g *generation) bool { return g.views.Load() > 1 }
	for slices.ContainsFunc(generations, hasEarlierView) {
		if !clock.Sleep(ctx, time.Millisecond) {
			return fmt.Errorf("waiting for the volume's readers: %w", context.Cause(ctx))
		}
	}
	o.sharing.Lock()
	defer o.sharing.Unlock()
	for _, g := range generations {
		if g.all()[name] == nil || g.shared.Load() {
			continue
		}
		c := change{name: name, apply: func(d *delta, _ fetched) error { return apply(d) }}
		if err := o.WriterOf(g.number).change(ctx, c); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
