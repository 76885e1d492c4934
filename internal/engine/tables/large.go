package tables

import (
	"encoding/binary"
	"slices"
)

// A large row does not fit one page, such as a snapshot with many labels. Its key's length, its key
// and its value run through a list of pages, of which only the first is in a tree.

func (p *pool) writeLarge(key, value []byte) pageID {
	rest := slices.Concat(binary.AppendUvarint(nil, uint64(len(key))), key, value)
	first := p.take()
	for at := p.page(first); ; at = p.page(at.next) {
		*at = page{count: 1, large: true}
		at.valueBytes = uint16(copy(at.data[:], rest))
		rest = rest[at.valueBytes:]
		if len(rest) == 0 {
			return first
		}
		at.continued = true
		at.next = p.take()
	}
}

// readLarge returns a copy of the row that begins in a page.
func (p *pool) readLarge(at *page) (key, value []byte) {
	parts := [][]byte{at.data[:at.valueBytes]}
	for at.continued {
		at = p.page(at.next)
		parts = append(parts, at.data[:at.valueBytes])
	}
	whole := slices.Concat(parts...)
	keySize, n := binary.Uvarint(whole)
	return whole[n:][:keySize], whole[n:][keySize:]
}

// largeKey returns the key of the row that begins in a page. It may point into that page.
func (p *pool) largeKey(first *page) []byte {
	size, n := binary.Uvarint(first.data[:])
	if end := n + int(size); end <= int(first.valueBytes) {
		return first.data[n:end]
	}
	key, _ := p.readLarge(first)
	return key
}
