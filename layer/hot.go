package layer

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A layer stores the blocks of a working set in its first chunks, which are called hot. Files name those
// blocks by ordinary extents, so a wrong working set can cost requests and space, and never changes a byte.

// HotBytes returns how many bytes at the beginning of layer i have its hidden files and its share of
// the working set. It is 0 if the layer has no such share.
func (c *Chain) HotBytes(i int) int64 {
	x := c.indexes[i]
	if x.hot == 0 {
		return 0
	}
	return x.chunks[x.hot-1].End()
}

func (e Extent) end() int64 { return e.Offset + e.Length }

func inFileOrder(extents []Extent) []Extent {
	return slices.SortedFunc(slices.Values(extents), func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
}

func (in *Input) checkHot() error {
	var end int64
	for _, e := range inFileOrder(in.Hot) {
		fits := e.Offset >= end && e.Length > 0 && e.Length <= in.Size-e.Offset
		isAligned := e.Offset%BlockSize == 0 && e.Length%BlockSize == 0
		if !fits || !isAligned || e.Zero {
			return fmt.Errorf("%s: the hot extent at byte %d is repeated, out of range or not made of whole blocks", in.Name, e.Offset)
		}
		end = e.end()
	}
	return nil
}

// divideByHeat returns the extents that go into hot chunks, the most urgent first, and the others.
func (in *Input) divideByHeat() (hot, cold []Extent) {
	if len(in.Hot) == 0 {
		return nil, in.Extents
	}
	hot = in.Hot
	if !in.Gather {
		hot = withData(in.Hot, in.Extents)
	}
	return hot, without(in.Extents, inFileOrder(hot))
}

// overlapping returns those of some sorted extents that overlap e.
func overlapping(sorted []Extent, e Extent) []Extent {
	first := sort.Search(len(sorted), func(i int) bool { return sorted[i].end() > e.Offset })
	end := sort.Search(len(sorted), func(i int) bool { return sorted[i].Offset >= e.end() })
	return sorted[first:end]
}

// withData returns the parts of some ranges for which the sorted extents have data.
func withData(ranges, sorted []Extent) (parts []Extent) {
	for _, r := range ranges {
		for _, e := range overlapping(sorted, r) {
			if !e.Zero {
				from := max(r.Offset, e.Offset)
				parts = append(parts, Extent{Offset: from, Length: min(r.end(), e.end()) - from})
			}
		}
	}
	return parts
}

// without returns the parts of some extents that are outside the sorted ones.
func without(extents, sorted []Extent) (parts []Extent) {
	for _, e := range extents {
		from := e.Offset
		for _, cut := range overlapping(sorted, e) {
			if from < cut.Offset {
				parts = append(parts, Extent{Offset: from, Length: cut.Offset - from, Zero: e.Zero})
			}
			from = cut.end()
		}
		if from < e.end() {
			parts = append(parts, Extent{Offset: from, Length: e.end() - from, Zero: e.Zero})
		}
	}
	return parts
}

// sortExtents puts the extents of a new version in the file's order, which hot ones are not in.
func (v *version) sortExtents() {
	slices.SortFunc(v.extents, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	joined := v.extents[:0]
	for _, e := range v.extents {
		joined = appendExtent(joined, e)
	}
	v.extents = joined
}

// hotAbove returns the blocks of a file that are in hot chunks of the layers above the first kept. Each layer
// has its share in the order of urgency, and the shares are interleaved evenly.
func hotAbove(m *Image, kept int) []Extent {
	hasHot := func(x *index) bool { return x.hot > 0 }
	if m.Hidden() || !slices.ContainsFunc(m.chain.indexes[kept:], hasHot) {
		return nil
	}
	type ranked struct {
		Extent
		rank float64
	}
	var found []ranked
	seen := make([]blockSet, m.chain.Depth())
	for p := range m.Pieces(0, m.Size) {
		if p.Chunk == nil || p.Length < BlockSize {
			continue
		}
		x := m.chain.indexes[p.Chunk.layer]
		if x.depth < kept || p.Chunk.Offset >= m.chain.HotBytes(x.depth) {
			continue
		}
		last := &x.chunks[x.hot-1]
		size := last.start() + int64(last.Size)
		if seen[x.depth] == nil {
			seen[x.depth] = newBlockSet(size / BlockSize)
		}
		if added := seen[x.depth].add(p); added > 0 {
			found = append(found, ranked{Extent{Offset: p.Offset, Length: RoundDown(p.Length)}, float64(p.Chunk.start()+p.Skip) / float64(size)})
		}
	}
	slices.SortStableFunc(found, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	hot := make([]Extent, len(found))
	for i, r := range found {
		hot[i] = r.Extent
	}
	return hot
}
