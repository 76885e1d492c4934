package tables

import (
	"bytes"
	"slices"
	"sort"
)

// A rowList has copies of rows, in the order of their keys.
type rowList struct {
	data    []byte
	entries []listEntry
}

// A listEntry has the offsets of a row in its list's data.
type listEntry struct{ key, keyEnd, value, valueEnd int }

func (l *rowList) len() int { return len(l.entries) }

func (l *rowList) reset() {
	l.data = l.data[:0]
	l.entries = l.entries[:0]
}

func (l *rowList) row(i int) (key, value []byte) {
	e := l.entries[i]
	return l.data[e.key:e.keyEnd:e.keyEnd], l.data[e.value:e.valueEnd:e.valueEnd]
}

func (l *rowList) key(i int) []byte {
	e := l.entries[i]
	return l.data[e.key:e.keyEnd:e.keyEnd]
}

// add appends a row, whose key is given in two parts.
func (l *rowList) add(prefix, suffix, value []byte) {
	start := len(l.data)
	l.data = append(append(append(l.data, prefix...), suffix...), value...)
	keyEnd := len(l.data) - len(value)
	l.entries = append(l.entries, listEntry{start, keyEnd, keyEnd, len(l.data)})
}

// addRows appends the rows [from, to) of a page, with lead before each key.
func (l *rowList) addRows(pages *pool, p *page, lead []byte, from, to int) {
	if from >= to {
		return
	}
	if p.large {
		key, value := pages.readLarge(p)
		l.add(lead, key, value)
		return
	}
	shortKeys := len(lead)+int(p.prefixLen) <= shortCopy && p.width <= shortCopy
	if shortKeys && to-from >= int(p.count)/4 {
		l.addManyRows(p, lead, from, to)
		return
	}
	prefix := append(append(make([]byte, 0, 64), lead...), p.prefix()...)
	for i := from; i < to; i++ {
		l.add(prefix, p.suffix(i), p.value(i))
	}
}

// shortCopy is how many bytes one instruction copies.
const shortCopy = 16

// addManyRows is addRows with no call for each row. It copies all the page's values at once, and
// shortCopy bytes for each part of a key, of which the next part overwrites the excess.
func (l *rowList) addManyRows(p *page, lead []byte, from, to int) {
	var prefix [shortCopy]byte
	prefixLen := copy(prefix[:], lead) + copy(prefix[len(lead):], p.prefix())
	moved := len(l.data) - int(p.valuesFrom)
	data := append(l.data, p.data[p.valuesFrom:capacity]...)
	end := len(data)
	data = slices.Grow(data, (to-from)*2*shortCopy)
	data = data[:cap(data)]
	entries := l.entries
	for i := from; i < to; i++ {
		*(*[shortCopy]byte)(data[end:]) = prefix
		suffix := [shortCopy]byte(p.data[p.slot(i):])
		*(*[shortCopy]byte)(data[end+prefixLen:]) = suffix
		keyEnd := end + prefixLen + len(p.suffix(i))
		at, size := p.place(i)
		entries = append(entries, listEntry{end, keyEnd, moved + at, moved + at + size})
		end = keyEnd
	}
	l.data = data[:end]
	l.entries = entries
}

// appendSuccessor appends the first key that is above all of the list's.
func (l *rowList) appendSuccessor(buffer []byte) []byte {
	if l.len() == 0 {
		return buffer
	}
	return append(append(buffer, l.key(l.len()-1)...), 0)
}

// keepBelow drops the rows from a key on.
func (l *rowList) keepBelow(end []byte) {
	l.entries = l.entries[:sort.Search(l.len(), func(i int) bool { return bytes.Compare(l.key(i), end) >= 0 })]
}
