package layer

import (
	"context"
	"slices"
)

// batchSize is how much of a file one worker takes at a time. No chunk spans two batches.
const batchSize = 2 << 20

// A batch is a part of a file that one worker packs into a layer.
type batch struct {
	in      *Input
	version *version
	extents []Extent // of whole blocks
	// These have a sum for each block of the extents that are not zeros. baseSums are from the
	// parent's file, and are empty if the input has no Base. ownSums are from the file being
	// merged, and are empty outside a merge.
	baseSums, ownSums []Sum

	worker   *worker    // set once it has found the changes
	numbered chan error // gets the outcome of numberBlocks

	chunks   []Chunk
	segments []segment
}

// split rounds a file's extents up to whole blocks, and divides them into batches.
func split(in *Input, v *version) []*batch {
	var batches []*batch
	var room int64
	for _, e := range in.Extents {
		end := RoundUp(e.Offset + e.Length)
		for from := e.Offset; from < end; {
			if room == 0 {
				batches = append(batches, &batch{in: in, version: v, numbered: make(chan error, 1)})
				room = batchSize
			}
			next := Extent{Offset: from, Length: end - from, Zero: e.Zero}
			if !e.Zero {
				next.Length = min(next.Length, room)
				room -= next.Length
			}
			last := batches[len(batches)-1]
			last.extents = append(last.extents, next)
			from += next.Length
		}
	}
	return batches
}

// loadSums fills in the batches' baseSums and ownSums, from the sums that existing layers store.
func loadSums(ctx context.Context, in *Input, batches []*batch) error {
	var extents []Extent
	for _, s := range batches {
		extents = append(extents, s.extents...)
	}
	extents = slices.DeleteFunc(extents, func(e Extent) bool { return e.Zero })
	var base, own []Sum
	var err error
	if in.Base != nil {
		base, err = in.Base.Sums(ctx, extents)
	}
	if in.from != nil && err == nil {
		own, err = in.from.Sums(ctx, extents)
	}
	if err != nil {
		return err
	}
	for i, s := range batches {
		start := i * batchSize / BlockSize // every batch but the last is full
		s.baseSums = base[min(start, len(base)):]
		s.ownSums = own[min(start, len(own)):]
	}
	return nil
}
