package vmm

import (
	"encoding/binary"
	"iter"
	"math"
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
		if page%64 == 0 && end-page >= 64 {
			binary.LittleEndian.PutUint64(s[page/8:], math.MaxUint64)
			page += 64
			continue
		}
		count := min(8-page%8, end-page) // of the pages in this byte
		s[page/8] |= byte(1<<count-1) << (page % 8)
		page += count
	}
}

func (s pageSet) remove(page int64) { s[page/8] &^= 1 << (page % 8) }

// has reports whether the set has a page. A nil set has none.
func (s pageSet) has(page int64) bool { return s != nil && s[page/8]&(1<<(page%8)) != 0 }

// word returns the bits of 64 pages, from some byte on. Those past the end are zeros.
func (s pageSet) word(at int) uint64 {
	if at+8 <= len(s) {
		return binary.LittleEndian.Uint64(s[at:])
	}
	var padded [8]byte
	copy(padded[:], s[at:])
	return binary.LittleEndian.Uint64(padded[:])
}

func (s pageSet) combined(other pageSet, combine func(a, b uint64) uint64) pageSet {
	result := make(pageSet, 0, (len(s)+7)&^7)
	for at := 0; at < len(s); at += 8 {
		result = binary.LittleEndian.AppendUint64(result, combine(s.word(at), other.word(at)))
	}
	return result[:len(s)]
}

func (s pageSet) union(other pageSet) pageSet {
	return s.combined(other, func(a, b uint64) uint64 { return a | b })
}

func (s pageSet) intersection(other pageSet) pageSet {
	return s.combined(other, func(a, b uint64) uint64 { return a & b })
}

func (s pageSet) without(other pageSet) pageSet {
	return s.combined(other, func(a, b uint64) uint64 { return a &^ b })
}

// bytes returns the total size of the pages.
func (s pageSet) bytes() int64 {
	var count int
	for at := 0; at < len(s); at += 8 {
		count += bits.OnesCount64(s.word(at))
	}
	return int64(count) * pageSize
}

// all yields the numbers of the pages, in order.
func (s pageSet) all() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for at := 0; at < len(s); at += 8 {
			for word := s.word(at); word != 0; word &= word - 1 {
				if !yield(int64(at*8 + bits.TrailingZeros64(word))) {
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
