package vmm

import (
	"iter"
	"math/bits"

	"github.com/tidemark/tidemark/layer"
)

// pageSize is the unit in which memory is tracked. A larger page of the host counts as several.
const pageSize = 4096

// A pageSet has one bit for each page of a memory file.
type pageSet []byte

func newPageSet(fileSize int64) pageSet {
	return make(pageSet, (fileSize/pageSize+7)/8)
}

// add adds the pages in a range of bytes.
func (s pageSet) add(offset, length int64) {
	end := (offset + length) / pageSize
	for page := offset / pageSize; page < end; {
		count := min(8-page%8, end-page) // of the pages in this byte
		s[page/8] |= byte(1<<count-1) << (page % 8)
		page += count
	}
}

func (s pageSet) remove(page int64) { s[page/8] &^= 1 << (page % 8) }

// has reports whether the set has a page. A nil set has none.
func (s pageSet) has(page int64) bool { return s != nil && s[page/8]&(1<<(page%8)) != 0 }

func (s pageSet) union(other pageSet) pageSet {
	result := make(pageSet, len(s))
	for i := range s {
		result[i] = s[i] | other[i]
	}
	return result
}

func (s pageSet) intersection(other pageSet) pageSet {
	result := make(pageSet, len(s))
	for i := range s {
		result[i] = s[i] & other[i]
	}
	return result
}

func (s pageSet) without(other pageSet) pageSet {
	result := make(pageSet, len(s))
	for i := range s {
		result[i] = s[i] &^ other[i]
	}
	return result
}

// bytes returns the total size of the pages.
func (s pageSet) bytes() int64 {
	var count int64
	for _, b := range s {
		count += int64(bits.OnesCount8(b))
	}
	return count * pageSize
}

// all yields the numbers of the pages, in order.
func (s pageSet) all() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for i, b := range s {
			for ; b != 0; b &= b - 1 {
				if !yield(int64(i*8 + bits.TrailingZeros8(b))) {
					return
				}
			}
		}
	}
}

// runs returns how many extents the pages make.
func (s pageSet) runs() (count int) {
	var previous byte
	for _, b := range s {
		count += bits.OnesCount8(b &^ (b<<1 | previous>>7))
		previous = b
	}
	return count
}

// extents returns the runs of pages, in order.
func (s pageSet) extents() []layer.Extent {
	var extents []layer.Extent
	for page := range s.all() {
		last := len(extents) - 1
		if last >= 0 && extents[last].Offset+extents[last].Length == page*pageSize {
			extents[last].Length += pageSize
		} else {
			extents = append(extents, layer.Extent{Offset: page * pageSize, Length: pageSize})
		}
	}
	return extents
}

// within returns the part of the set that a region has, counted from the region's start. That must be the start of a byte.
func (s pageSet) within(r Region) pageSet {
	return s[r.Offset/pageSize/8:][:(r.Size/pageSize+7)/8]
}

// extentsIn returns the extents that lie in a region.
func (s pageSet) extentsIn(r Region) []layer.Extent {
	extents := s.within(r).extents()
	for i := range extents {
		extents[i].Offset += r.Offset
	}
	return extents
}
