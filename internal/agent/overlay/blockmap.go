package overlay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A Kind says where a range of a file gets its bytes.
type Kind byte

const (
	// Inherited bytes are those of the generation below, or of the base.
	Inherited Kind = iota
	// Written bytes are in a local file.
	Written
	// Zeros were punched out, or cut off, or have never been written.
	Zeros
)

const (
	// pageSize is that of the kernel's pages. A write that stays within one is
	// made whole or not at all, even if the process is killed or the disk is full.
	pageSize      = 4096
	blocksPerByte = 4
	blocksPerWord = 8 * blocksPerByte
	blocksPerPage = pageSize * blocksPerByte
)

// A page has the Kinds of 64 MiB of a file, in two bits for each block.
type page [pageSize]byte

// A blockMap has pages by their number. An absent page is all Inherited.
type blockMap map[int64]*page

// uniform returns the byte in which all four blocks are of one Kind.
func uniform(kind Kind) byte { return byte(kind) * 0b01010101 }

func (p *page) kind(block int64) Kind {
	return Kind(p[block/blocksPerByte] >> (block % blocksPerByte * 2) & 0b11)
}

func (m blockMap) kind(block int64) Kind {
	p := m[block/blocksPerPage]
	if p == nil {
		return Inherited
	}
	return p.kind(block % blocksPerPage)
}

// run returns the Kind of a block, and the first later block that is of another
// Kind, or limit if that comes sooner.
func (m blockMap) run(block, limit int64) (kind Kind, end int64) {
	kind = m.kind(block)
	for block < limit {
		pageStart := block - block%blocksPerPage
		p := m[block/blocksPerPage]
		if p == nil && kind != Inherited {
			return kind, block
		}
		pageEnd := min(limit, pageStart+blocksPerPage)
		if p == &allZeros && kind == Zeros || p == &allInherited && kind == Inherited {
			block = pageEnd
		}
		for p != nil && block < pageEnd {
			i := block - pageStart
			switch {
			case i%blocksPerWord == 0 && binary.NativeEndian.Uint64(p[i/blocksPerByte:]) == uint64(uniform(kind))*0x0101010101010101:
				block += blocksPerWord
			case p[i/blocksPerByte] == uniform(kind):
				block += blocksPerByte - i%blocksPerByte
			case p.kind(i) == kind:
				block++
			default:
				return kind, block
			}
		}
		block = pageEnd
	}
	return kind, limit
}

// An edit is a copy of some bytes of one page, and their offset in the map.
type edit struct {
	marks  []byte
	offset int64
}

// edit copies the marks of some blocks of one page.
func (m blockMap) edit(from, to int64) edit {
	e := edit{offset: from / blocksPerByte}
	e.marks = make([]byte, (to-1)/blocksPerByte+1-e.offset)
	if p := m[from/blocksPerPage]; p != nil {
		copy(e.marks, p[e.offset%pageSize:])
	}
	return e
}

// set gives some of the edit's blocks a Kind.
func (e edit) set(from, to int64, kind Kind) {
	for block := from; block < to; block++ {
		b := &e.marks[block/blocksPerByte-e.offset]
		shift := block % blocksPerByte * 2
		*b = *b&^(0b11<<shift) | byte(kind)<<shift
	}
}

// preview sets next to the page as an edit would leave it.
func (m blockMap) preview(e edit, next *page) {
	*next = *cmp.Or(m[e.offset/pageSize], &allInherited)
	copy(next[e.offset%pageSize:], e.marks)
}

// set gives the map a copy of a page.
func (m blockMap) set(number int64, p *page) {
	if shared := sharedCopyOf(p); shared != nil {
		m[number] = shared
		return
	}
	if own := m[number]; own == nil || own == &allInherited || own == &allZeros {
		m[number] = new(page)
	}
	*m[number] = *p
}

// All maps share these two pages, so that discarding a whole disk takes little memory.
var (
	allInherited page
	allZeros     = page(bytes.Repeat([]byte{uniform(Zeros)}, pageSize))
)

// sharedCopyOf returns the shared page that equals p, or nil.
func sharedCopyOf(p *page) *page {
	switch *p {
	case allInherited:
		return &allInherited
	case allZeros:
		return &allZeros
	}
	return nil
}

// costOfPage returns about how much memory a page, which may be nil, takes in a map.
func costOfPage(p *page) int64 {
	const entrySize = 64
	switch {
	case p == nil:
		return 0
	case sharedCopyOf(p) != nil:
		return entrySize
	}
	return entrySize + pageSize
}

func (m blockMap) cost() (total int64) {
	for _, p := range m {
		total += costOfPage(p)
	}
	return total
}

// end returns a block from which on all are Inherited.
func (m blockMap) end() int64 {
	if len(m) == 0 {
		return 0
	}
	return (slices.Max(slices.Collect(maps.Keys(m))) + 1) * blocksPerPage
}

// readBlockMap reads the pages that follow the header of a map file.
func readBlockMap(file *os.File) (blockMap, error) {
	m := blockMap{}
	for offset := int64(headerSize); ; offset += pageSize {
		next, err := file.Seek(offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return m, nil
		}
		if err != nil {
			return nil, err
		}
		offset = next - next%pageSize
		p := new(page)
		if _, err := file.ReadAt(p[:], offset); err != nil && err != io.EOF {
			return nil, err
		}
		if *p != (page{}) {
			m.set((offset-headerSize)/pageSize, p)
		}
	}
}
