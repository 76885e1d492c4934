package tables

import (
	"bytes"
	"sort"
)

// A rowList has copies of rows, in the order of their keys.
type rowList struct {
	data    []byte
	entries []listEntry
}

// A listEntry has the offsets of a row in its list's data.
type listEntry struct{ key, value, end int }

func (l *rowList) len() int { return len(l.entries) }

func (l *rowList) reset() {
	l.data = l.data[:0]
	l.entries = l.entries[:0]
}

func (l *rowList) row(i int) (key, value []byte) {
	e := l.entries[i]
	return l.data[e.key:e.value:e.value], l.data[e.value:e.end:e.end]
}

func (l *rowList) key(i int) []byte {
	e := l.entries[i]
	return l.data[e.key:e.value:e.value]
}

// add appends a row, whose key is given in two parts.
func (l *rowList) add(prefix, suffix, value []byte) {
	start := len(l.data)
	l.data = append(append(append(l.data, prefix...), suffix...), value...)
	l.entries = append(l.entries, listEntry{start, len(l.data) - len(value), len(l.data)})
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
	prefix := append(append(make([]byte, 0, 64), lead...), p.prefix()...)
	for i := from; i < to; i++ {
		l.add(prefix, p.suffix(i), p.value(i))
	}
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
