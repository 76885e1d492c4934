package layer

import (
	"context"
	"slices"
)

// shareSize is how much of a file one worker takes at a time. No chunk spans two shares.
const shareSize = 2 << 20

// A share is a part of a file on its way into a layer.
type share struct {
	in      *Input
	version *version
	extents []Extent // of whole blocks
	// These have a sum for each block of the extents that are not zeros. They are
	// empty if the input has no Base, or is not part of a merge.
	baseSums, ownSums []Sum

	worker   *worker    // set once it has found the changes
	numbered chan error // gets the outcome of numberBlocks

	chunks   []Chunk
	segments []segment
}

// split rounds a file's extents up to whole blocks, and deals them out.
func split(in *Input, v *version) []*share {
	var shares []*share
	var room int64
	for _, e := range in.Extents {
		end := RoundUp(e.Offset + e.Length)
		for from := e.Offset; from < end; {
			if room == 0 {
				shares = append(shares, &share{in: in, version: v, numbered: make(chan error, 1)})
				room = shareSize
			}
			next := Extent{Offset: from, Length: end - from, Zero: e.Zero}
			if !e.Zero {
				next.Length = min(next.Length, room)
				room -= next.Length
			}
			last := shares[len(shares)-1]
			last.extents = append(last.extents, next)
			from += next.Length
		}
	}
	return shares
}

// loadSums gives some shares of a file the sums that are known without reading it.
func loadSums(ctx context.Context, in *Input, shares []*share) error {
	var extents []Extent
	for _, s := range shares {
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
	for i, s := range shares {
		start := i * shareSize / BlockSize // every share but the last is full
		s.baseSums = base[min(start, len(base)):]
		s.ownSums = own[min(start, len(own)):]
	}
	return nil
}
