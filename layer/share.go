package layer

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// batchSize is the most that one worker takes of a file at a time. No chunk spans two batches.
const batchSize = 2 << 20

// batchSizeFor gives a small layer smaller batches, so that it still keeps several cores busy.
func batchSizeFor(dataSize int64) int64 {
	const enoughBatches = 16
	return min(max(dataSize/enoughBatches/MaxChunkSize, 1)*MaxChunkSize, batchSize)
}

// A pass is some extents of a file, in the order in which their blocks are stored.
type pass struct {
	in      *Input
	version *version
	extents []Extent
	isHot   bool
	gathers bool // it stores even the blocks that an ancestor has
}

func (p *pass) isCompared() bool { return p.in.Base != nil && !p.gathers }

// A batch is a part of a pass that one worker packs into a layer. Its extents are of whole blocks.
type batch struct {
	pass
	// These have a sum for each block of the extents that are not zeros. baseSums are from the
	// parent's file, and are empty unless the batch is compared. ownSums are from the file being
	// merged, and are empty outside a merge.
	baseSums, ownSums []Sum

	worker   *worker    // set once it has found the changes
	numbered chan error // gets the outcome of numberBlocks

	chunks   []Chunk
	segments []segment
}

// split rounds the extents up to whole blocks, and divides them into batches of a size.
func (p pass) split(size int64) []*batch {
	if p.in.from != nil {
		size = batchSize // a merge makes requests for each batch
	}
	empty := p
	empty.extents = nil
	var batches []*batch
	var room int64
	for _, e := range p.extents {
		end := RoundUp(e.Offset + e.Length)
		for from := e.Offset; from < end; {
			if room == 0 {
				batches = append(batches, &batch{pass: empty, numbered: make(chan error, 1)})
				room = size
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
func loadSums(ctx context.Context, batches []*batch) error {
	const passesAtOnce = 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(passesAtOnce)
	for len(batches) > 0 {
		n := 1
		for n < len(batches) && batches[n].in == batches[0].in && batches[n].gathers == batches[0].gathers {
			n++
		}
		alike := batches[:n]
		batches = batches[n:]
		group.Go(func() error { return alike[0].in.blame(loadSumsOfFile(ctx, alike)) })
	}
	return group.Wait()
}

func loadSumsOfFile(ctx context.Context, batches []*batch) error {
	in := batches[0].in
	var extents []Extent
	for _, s := range batches {
		extents = append(extents, s.extents...)
	}
	extents = slices.DeleteFunc(extents, func(e Extent) bool { return e.Zero })
	var base, own []Sum
	var err error
	if batches[0].isCompared() {
		base, err = in.Base.sumsExcept(ctx, extents, in.Base.chain.doubts)
	}
	if in.from != nil && err == nil {
		own, err = in.from.Sums(ctx, extents)
	}
	if err != nil {
		return err
	}
	start := 0
	for _, s := range batches {
		s.baseSums = base[min(start, len(base)):]
		s.ownSums = own[min(start, len(own)):]
		start += int(dataIn(s.extents) / BlockSize)
	}
	return nil
}
