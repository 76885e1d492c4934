package layer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// An Extent is a range of a file that a new layer decides. It starts at a
// multiple of BlockSize, and ends at one or at the file's end.
type Extent struct {
	Offset, Length int64
	// Zero says that the range is zeros, so that it need not be read.
	Zero bool
}

// An Input is one file of a new layer.
type Input struct {
	Name string
	Size int64
	// Data must stay open and unchanged while the Object is in use.
	Data io.ReaderAt
	// Extents are in order. The holes between them mean "as in the parent".
	Extents []Extent
	// Whole says that nothing comes from the parent, so holes are zeros.
	Whole bool
	// Base, if set, is the parent's file. Blocks that equal it become holes.
	Base *Image
	// Removed says that the file no longer exists. Only Name may be set with it.
	Removed bool
}

// A Builder makes layers.
type Builder struct {
	// NewScratch is called up to once for each worker, one call at a time. The
	// caller closes those files when it has finished with the Object.
	NewScratch func() (Scratch, error)
	// Progress, if set, is told of the bytes read, by many goroutines.
	Progress func(n int64)
	// Workers bounds the cores that are used. The default is all.
	Workers int
	// Parent is the chain on which Build's layer will lie, or nil for a root.
	Parent *Chain
}

// Build makes a layer of some files.
func (b Builder) Build(ctx context.Context, inputs ...Input) (*Object, error) {
	return Build(ctx, b.NewScratch, b.Progress, inputs...)
}

// Build makes a layer of some files, on all cores. It calls newScratch up to
// once for each core, one call at a time; the caller closes those files when it
// has finished with the Object. If progress is not nil, it is told of the bytes
// read, by many goroutines.
func Build(ctx context.Context, newScratch func() (Scratch, error), progress func(n int64), inputs ...Input) (*Object, error) {
	inputs = slices.SortedFunc(slices.Values(inputs), func(a, b Input) int { return strings.Compare(a.Name, b.Name) })
	o, crew := &Object{}, &crew{newScratch: newScratch}
	var versions []*version
	var sums []segment
	for i := range inputs {
		in := &inputs[i]
		if err := in.check(); err != nil {
			return nil, err
		}
		if i > 0 && in.Name == inputs[i-1].Name {
			return nil, fmt.Errorf("two files are named %s", in.Name)
		}
		packers, err := crew.pack(ctx, in, progress)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", in.Name, err)
		}
		v := &version{name: in.Name, size: in.Size, whole: in.Whole, removed: in.Removed}
		for _, p := range packers {
			for _, e := range p.extents {
				v.extents = appendExtent(v.extents, e)
			}
			v.chunks = append(v.chunks, p.chunks...)
			o.add(p.segments...)
			sums = append(sums, p.sumsSegment)
		}
		versions = append(versions, v)
	}
	tail := encodeTail(versions)
	if len(tail) > maxTail {
		return nil, fmt.Errorf("the index needs %d bytes, and may have %d; store fewer files in one layer", len(tail), maxTail)
	}
	o.add(append(sums, segment{size: int64(len(tail)), scratch: bytes.NewReader(tail)})...)
	o.tail = tail
	o.Kind = kindOf(tail)
	o.IndexCost = indexCost(tail, versions)
	return o, nil
}

func (in *Input) check() error {
	if in.Size < 0 || in.Size > maxFileSize || in.Whole && in.Base != nil {
		return fmt.Errorf("%s has an impossible size, or is both whole and based on another file", in.Name)
	}
	var end int64
	for _, e := range in.Extents {
		if e.Offset < end || e.Length <= 0 || e.Length > in.Size-e.Offset {
			return fmt.Errorf("%s: the extent at byte %d is out of order or out of range", in.Name, e.Offset)
		}
		if end = e.Offset + e.Length; e.Offset%BlockSize != 0 || end%BlockSize != 0 && end != in.Size {
			return fmt.Errorf("%s: the extent at byte %d is not made of %d-byte blocks", in.Name, e.Offset, BlockSize)
		}
	}
	return CheckName(in.Name)
}

// A crew is the workers of one Build.
type crew struct {
	newScratch func() (Scratch, error)
	workers    []*worker
}

// hire adds workers until there are n.
func (c *crew) hire(n int) error {
	for len(c.workers) < n {
		scratch, err := c.newScratch()
		if err != nil {
			return err
		}
		c.workers = append(c.workers, newWorker(scratch))
	}
	return nil
}

// pack has a file's shares packed in parallel, and returns the results in order.
func (c *crew) pack(ctx context.Context, in *Input, progress func(int64)) ([]packer, error) {
	todo := shares(in.Extents)
	busy := max(1, min(cores(), len(todo)))
	if err := c.hire(busy); err != nil {
		return nil, err
	}
	base, err := fetchBase(ctx, in.Base, &c.workers[0].spool)
	if err != nil {
		return nil, err
	}
	packers := make([]packer, len(todo))
	var taken atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range c.workers[:busy] {
		group.Go(func() error {
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(todo) {
					return nil
				}
				packers[i] = packer{in: in, base: base, progress: progress}
				if err := packers[i].run(todo[i], w); err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return packers, group.Wait()
}

// shareSize is how much one packer reads. No chunk spans two shares.
const shareSize = 4 << 20

// shares rounds extents up to whole blocks, and deals them out.
func shares(extents []Extent) (all [][]extent) {
	var room int64
	for _, e := range extents {
		for from, to := e.Offset, RoundUp(e.Offset+e.Length); from < to; {
			if room == 0 {
				all, room = append(all, nil), shareSize
			}
			next := extent{from, to, zeros}
			if !e.Zero {
				next = extent{start: from, end: min(to, from+room)}
				room -= next.end - from
			}
			all[len(all)-1] = append(all[len(all)-1], next)
			from = next.end
		}
	}
	return all
}

// appendExtent joins e to the last extent, if they touch and are alike.
func appendExtent(extents []extent, e extent) []extent {
	if n := len(extents) - 1; n >= 0 && extents[n].end == e.start && extents[n].at == e.at {
		extents[n].end = e.end
		return extents
	}
	return append(extents, e)
}
