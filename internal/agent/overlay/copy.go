package overlay

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/layer"
)

// This file copies many extents at once, such as a VM's changed pages. WriteAt takes seven system
// calls for an extent, and Copy takes two. See journal/copying-pages.md.

const (
	// BatchBytes is the most data in one of Batches. That much stays in a core's cache.
	BatchBytes = 512 << 10
	// mapPageSpan is how much of a file one page of its block map describes.
	mapPageSpan = blocksPerPage * blockSize
)

var zeroBlock [blockSize]byte

var batchBuffers = sync.Pool{New: func() any { return new([BatchBytes]byte) }}

// A BatchReader is a source for Copy that is quicker when it is asked for many extents at once.
type BatchReader interface {
	io.ReaderAt
	// ReadBatch fills p with the bytes of some extents, one after another.
	ReadBatch(p []byte, extents []layer.Extent) error
}

// Copy changes some extents of a file, each to zeros or to what data has at the same offset. Blocks of zeros take
// no room. Several calls for one file gain by running at once, since only their writes to the disk take turns.
func (w Writer) Copy(ctx context.Context, name string, extents []layer.Extent, data io.ReaderAt) error {
	for _, e := range extents {
		if err := checkRange(e.Offset, e.Length); err != nil {
			return err
		}
	}
	for batch := range Batches(extents) {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.copyBatch(ctx, name, batch, data); err != nil {
			return err
		}
	}
	return nil
}

// Batches cuts and groups extents. Those of a batch are in order, and lie in one page of a block map.
func Batches(extents []layer.Extent) iter.Seq[[]layer.Extent] {
	return func(yield func([]layer.Extent) bool) {
		var batch []layer.Extent
		var room, end, limit int64
		for _, e := range extents {
			for e.Length > 0 {
				follows := end <= e.Offset && e.Offset < limit
				if room == 0 || !follows {
					if batch != nil && !yield(batch) {
						return
					}
					batch, room, limit = nil, BatchBytes, (e.Offset/mapPageSpan+1)*mapPageSpan
				}
				part := e
				part.Length = min(e.Length, limit-e.Offset)
				if !e.Zero {
					part.Length = min(part.Length, room)
					room -= part.Length
				}
				batch = append(batch, part)
				end = e.Offset + part.Length
				e.Offset, e.Length = end, e.Length-part.Length
			}
		}
		if batch != nil {
			yield(batch)
		}
	}
}

// A run is an extent with its bytes. One that was asked for as zeros has no data.
type run struct {
	layer.Extent
	data []byte
	sums []pair // of each block, unless the run is zeros
}

func (r run) end() int64 { return r.Offset + r.Length }

func (r run) hasPartialBlock() bool { return r.Offset%blockSize != 0 || r.Length%blockSize != 0 }

func (w Writer) copyBatch(ctx context.Context, name string, batch []layer.Extent, data io.ReaderAt) error {
	buffer := batchBuffers.Get().(*[BatchBytes]byte)
	defer batchBuffers.Put(buffer)
	runs, err := readBatch(buffer[:], batch, data)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(runs, run.hasPartialBlock) {
		return w.copyOneByOne(ctx, name, runs)
	}
	runs = examine(runs)
	return w.change(ctx, change{name: name, apply: func(d *delta, _ fetched) error { return d.applyRuns(runs) }})
}

func (w Writer) copyOneByOne(ctx context.Context, name string, runs []run) error {
	for _, r := range runs {
		apply := func(d *delta, below fetched) error { return d.applyRun(r, below) }
		if err := w.change(ctx, change{name: name, apply: apply}); err != nil {
			return err
		}
	}
	return nil
}

func readBatch(buffer []byte, batch []layer.Extent, data io.ReaderAt) ([]run, error) {
	runs := make([]run, len(batch))
	var wanted []layer.Extent
	var used int64
	for i, e := range batch {
		runs[i].Extent = e
		if !e.Zero {
			runs[i].data = buffer[used:][:e.Length]
			used += e.Length
			wanted = append(wanted, e)
		}
	}
	if reader, ok := data.(BatchReader); ok && used > 0 {
		return runs, reader.ReadBatch(buffer[:used], wanted)
	}
	for _, r := range runs {
		if r.Zero {
			continue
		}
		if n, err := data.ReadAt(r.data, r.Offset); n < len(r.data) {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return runs, nil
}

// examine gives the blocks of zeros runs of their own, and the other blocks their sums.
func examine(runs []run) (examined []run) {
	for _, r := range runs {
		if r.Zero {
			examined = append(examined, r)
		}
		for at := 0; at < len(r.data); at += blockSize {
			block := r.data[at:][:blockSize]
			isZero := bytes.Equal(block, zeroBlock[:])
			if at == 0 || examined[len(examined)-1].Zero != isZero {
				examined = append(examined, run{Extent: layer.Extent{Offset: r.Offset + int64(at), Zero: isZero}, data: block})
			}
			last := &examined[len(examined)-1]
			last.Length += blockSize
			last.data = last.data[:last.Length]
			if !isZero {
				sum := sumOfBlock(block)
				last.sums = append(last.sums, pair{sum, sum})
			}
		}
	}
	return examined
}

func (d *delta) applyRun(r run, below fetched) error {
	size := d.header.Size
	extendsFile := r.data != nil && r.end() > size
	switch {
	case !r.Zero || extendsFile:
		return d.write(r.data, r.Offset, below)
	case r.Offset < size:
		return d.punch(r.Offset, min(r.end(), size), below)
	}
	return nil
}

// applyRuns takes the examined runs of one batch. Nothing points to the data or the sum of a block that is not
// written. So such blocks need no note of their old sums, and one change of the map makes all of them appear.
func (d *delta) applyRuns(runs []run) (err error) {
	var unmarked []run
	for _, r := range runs {
		if r.end() > d.header.Size || d.unwrittenIn(r.Offset, r.end()) < r.Length || len(d.header.Fragments) > 0 {
			err = d.applyRun(r, nil)
		} else {
			unmarked = append(unmarked, r)
			err = d.writeUnmarked(r)
		}
		if err != nil {
			return err
		}
	}
	if unmarked == nil {
		return nil
	}
	e := d.blocks.edit(unmarked[0].Offset/blockSize, unmarked[len(unmarked)-1].end()/blockSize)
	for _, r := range unmarked {
		kind := Written
		if r.Zero {
			kind = Zeros
		}
		e.set(r.Offset/blockSize, r.end()/blockSize, kind)
	}
	return d.applyEdit(e, false)
}

func (d *delta) writeUnmarked(r run) error {
	if r.Zero {
		return nil
	}
	endWrite, err := d.checkWrite(r.Offset, r.end())
	if err != nil {
		return err
	}
	defer endWrite()
	d.sums.write(r.Offset/blockSize, r.sums...)
	return d.writeData(r.data, r.Offset)
}
