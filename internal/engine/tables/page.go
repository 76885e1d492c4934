package tables

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"sort"
)

const (
	pageSize   = 4096
	headerSize = 20
	// capacity leaves the end of a page unused, so that shortCopy bytes can be loaded from any slot.
	capacity = pageSize - headerSize - shortCopy

	lengthSize = 2 // of a suffix's length in a slot
	placeSize  = 3 // of a value's offset and length in a slot
	placeBits  = 12

	cacheLine = 64
	probes    = 7 // how many slots a search reads at once
)

// A page has at least one row. Its data begins with the prefix that all its keys share. Then comes
// a slot for each row, in order, and the values fill the page from its end.
//
// A slot has the rest of the key, padded with zeros to the page's width. If the page is ragged, the
// true length follows. If it has any values, the offset and length of the row's value follow.
type page struct {
	count      uint16
	prefixLen  uint16
	width      uint16
	stride     uint16 // the size of a slot
	valuesFrom uint16
	valueBytes uint16 // without those of the values that were replaced or deleted

	ragged, hasValues bool

	// A row that is too large for one page has several to itself. See large.go.
	large, continued bool
	next             pageID

	data [pageSize - headerSize]byte
}

func (p *page) prefix() []byte { return p.data[:p.prefixLen] }

// slot returns the offset of a slot.
func (p *page) slot(i int) int { return int(p.prefixLen) + i*int(p.stride) }

// used returns how many bytes the page would use if it were written again in the same shape.
func (p *page) used() int {
	if p.large {
		return capacity
	}
	return p.slot(int(p.count)) + int(p.valueBytes)
}

// room returns how many bytes are free between the slots and the values.
func (p *page) room() int { return int(p.valuesFrom) - p.slot(int(p.count)) }

func (p *page) suffix(i int) []byte {
	at := p.slot(i)
	size := int(p.width)
	if p.ragged {
		size = int(binary.LittleEndian.Uint16(p.data[at+size:]))
	}
	return p.data[at : at+size]
}

// place returns where a row's value is.
func (p *page) place(i int) (at, size int) {
	if !p.hasValues {
		return capacity, 0
	}
	const mask = 1<<placeBits - 1
	both := binary.LittleEndian.Uint32(p.data[p.slot(i+1)-placeSize:])
	return int(both & mask), int(both >> placeBits & mask)
}

func (p *page) setPlace(i, at, size int) {
	both := at | size<<placeBits
	place := p.data[p.slot(i+1)-placeSize:][:placeSize]
	place[0] = byte(both)
	place[1] = byte(both >> 8)
	place[2] = byte(both >> 16)
}

func (p *page) value(i int) []byte {
	at, size := p.place(i)
	return p.data[at : at+size : at+size]
}

// head returns the first eight bytes of a key, padded with zeros. A lower head means a lower key.
func head(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var h uint64
	for i, b := range key {
		h |= uint64(b) << (56 - 8*i)
	}
	return h
}

// ifBelow returns n if a < b, and otherwise 0. It has no branch, since a search's would be mispredicted half the time.
func ifBelow(a, b uint64, n int) int {
	_, borrow := bits.Sub64(a, b, 0)
	return n & -int(borrow)
}

// preload asks for the start of a page all at once. Otherwise its slots could be asked for only when its header has come.
func (p *page) preload() {
	const line = cacheLine
	d := &p.data
	runtime.KeepAlive(d[line] | d[2*line] | d[3*line] | d[4*line] | d[5*line] | d[6*line])
}

// search returns the first row whose key is not below the given one, and whether it is equal.
func (p *page) search(key []byte) (i int, found bool) {
	count := int(p.count)
	suffix, shared := bytes.CutPrefix(key, p.prefix())
	if !shared {
		if bytes.Compare(key, p.prefix()) < 0 {
			return 0, false
		}
		return count, false
	}
	i = p.searchHeads(head(suffix))
	if i == count {
		return count, false
	}
	if order := bytes.Compare(p.suffix(i), suffix); order >= 0 {
		return i, order == 0
	}
	first := i + 1
	i, found = sort.Find(count-first, func(j int) int { return bytes.Compare(suffix, p.suffix(first+j)) })
	return first + i, found
}

// searchHeads is search by the heads of the suffixes alone.
func (p *page) searchHeads(wanted uint64) (i int) {
	mask := ^(^uint64(0) >> (8 * uint(p.width)))
	wanted &= mask
	slots := p.data[p.prefixLen:]
	stride := int(p.stride)
	n := int(p.count)
	// Most pages are not in the CPU's cache. A binary search would wait for memory at each step,
	// but these loads do not depend on each other, and so wait together.
	for n > 2*probes {
		step := n / (probes + 1)
		passed := 0
		for j := 1; j <= probes; j++ {
			passed += ifBelow(binary.BigEndian.Uint64(slots[(i+j*step-1)*stride:])&mask, wanted, step)
		}
		i += passed
		n -= probes * step
	}
	for ; n > 1; n -= n / 2 {
		i += ifBelow(binary.BigEndian.Uint64(slots[(i+n/2-1)*stride:])&mask, wanted, n/2)
	}
	return i + ifBelow(binary.BigEndian.Uint64(slots[i*stride:])&mask, wanted, 1)
}

// suits reports whether a row can be stored in the page's present shape.
func (p *page) suits(key, value []byte) bool {
	if len(value) > 0 && !p.hasValues {
		return false
	}
	if !bytes.HasPrefix(key, p.prefix()) {
		return false
	}
	size := len(key) - int(p.prefixLen)
	if p.ragged {
		return size <= int(p.width)
	}
	return size == int(p.width)
}

// insert adds a row before row i. It does nothing, and returns false, if the page must be written again for that.
func (p *page) insert(i int, key, value []byte) bool {
	if p.large || int(p.stride)+len(value) > p.room() {
		return false
	}
	if !p.suits(key, value) {
		return false
	}
	if i < int(p.count) {
		copy(p.data[p.slot(i+1):], p.data[p.slot(i):p.slot(int(p.count))])
	}
	p.fill(i, key, value)
	return true
}

// append is insert at the page's end. It also returns false if the key does not belong there.
func (p *page) append(key, value []byte) bool {
	suffix, shared := bytes.CutPrefix(key, p.prefix())
	if !shared || p.large {
		return false
	}
	if bytes.Compare(suffix, p.suffix(int(p.count)-1)) <= 0 {
		return false
	}
	return p.insert(int(p.count), key, value)
}

// fill writes a new row into a vacant slot.
func (p *page) fill(i int, key, value []byte) {
	p.count++
	slot := p.data[p.slot(i):]
	size := copy(slot, key[p.prefixLen:])
	if p.ragged {
		clear(slot[size:p.width])
		binary.LittleEndian.PutUint16(slot[p.width:], uint16(size))
	}
	if p.hasValues {
		p.addValue(i, value)
	}
}

func (p *page) addValue(i int, value []byte) {
	p.valuesFrom -= uint16(len(value))
	p.valueBytes += uint16(len(value))
	copy(p.data[p.valuesFrom:], value)
	p.setPlace(i, int(p.valuesFrom), len(value))
}

// replace changes a row's value. It does nothing, and returns false, if the page must be written again for that.
func (p *page) replace(i int, value []byte) bool {
	if p.large {
		return false
	}
	if !p.hasValues {
		return len(value) == 0
	}
	at, size := p.place(i)
	switch {
	case len(value) <= size:
		copy(p.data[at:], value)
		p.setPlace(i, at, len(value))
		p.valueBytes += uint16(len(value))
	case len(value) <= p.room():
		p.addValue(i, value)
	default:
		return false
	}
	p.valueBytes -= uint16(size)
	return true
}

func (p *page) remove(i int) {
	_, size := p.place(i)
	p.valueBytes -= uint16(size)
	copy(p.data[p.slot(i):], p.data[p.slot(i+1):p.slot(int(p.count))])
	p.count--
}

// compact turns the space of replaced and deleted values into room.
func (p *page) compact() {
	old := *p
	p.valuesFrom = capacity
	p.valueBytes = 0
	for i := range int(p.count) {
		p.addValue(i, old.value(i))
	}
}
