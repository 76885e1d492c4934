package overlay

import (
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
		for p != nil && block < pageEnd {
			i := block - pageStart
			switch {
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

// edit returns the bytes that give some blocks of one page a Kind, and their
// offset in the map. It changes nothing.
func (m blockMap) edit(from, to int64, kind Kind) (edited []byte, offset int64) {
	offset = from / blocksPerByte
	edited = make([]byte, (to-1)/blocksPerByte+1-offset)
	if p := m[from/blocksPerPage]; p != nil {
		copy(edited, p[offset%pageSize:])
	}
	for block := from; block < to; block++ {
		b := &edited[block/blocksPerByte-offset]
		shift := block % blocksPerByte * 2
		*b = *b&^(0b11<<shift) | byte(kind)<<shift
	}
	return edited, offset
}

// apply makes an edit.
func (m blockMap) apply(edited []byte, offset int64) {
	number := offset / pageSize
	if m[number] == nil {
		m[number] = new(page)
	}
	copy(m[number][offset%pageSize:], edited)
}

// changeOfSum returns what an edit would add to the sum of the map.
func (m blockMap) changeOfSum(edited []byte, offset int64) uint32 {
	number := offset / pageSize
	var next page
	if m[number] != nil {
		next = *m[number]
	}
	copy(next[offset%pageSize:], edited)
	return sumOfPage(number, &next) - sumOfPage(number, m[number])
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
			m[(offset-headerSize)/pageSize] = p
		}
	}
}
