package tables

import (
	"bytes"
	"sync"
)

// Views and overlays both keep a set of changes, which they show on top of other rows. The value
// of a change is empty if the row is absent. Otherwise it is one byte, and then the row's value.

func appendChange(buffer, value []byte, present bool) []byte {
	if !present {
		return buffer
	}
	return append(append(buffer, 1), value...)
}

func parseChange(change []byte) (value []byte, present bool) {
	if len(change) == 0 {
		return nil, false
	}
	return change[1:], true
}

// A scan copies its rows in chunks, which grow, since most scans end after a few rows.
const firstChunk, largestChunk = 16, 512

// A merger visits rows with a chunk of changes on top. It has all the buffers of one scan.
type merger struct {
	visit   func(key, value []byte) bool
	stopped bool // visit has returned false
	changes rowList
	next    int // the first change that has not been visited

	rows        rowList
	from, until []byte
	visitRow    func(key, value []byte) bool // the method row, bound once
}

var mergers = sync.Pool{New: func() any {
	m := new(merger)
	m.visitRow = m.row
	return m
}}

func newMerger(from []byte, visit func(key, value []byte) bool) *merger {
	m := mergers.Get().(*merger)
	m.visit = visit
	m.stopped = false
	m.from = append(m.from[:0], from...)
	return m
}

func (m *merger) close() {
	m.visit = nil
	mergers.Put(m)
}

// A changeSet is a view's forest, or an overlay's group.
type changeSet interface {
	collect(list *rowList, s span, limit int) (more bool)
}

// readChanges takes the first changes of a span. If it has more, it returns the part that they cover.
func (m *merger) readChanges(changes changeSet, s span, limit int) (covered span, more bool) {
	m.next = 0
	more = changes.collect(&m.changes, s, limit)
	if more {
		s = m.endAfter(&m.changes)
	}
	return s, more
}

// endAfter returns the span from the scan's position up to and including the last row of a list.
func (m *merger) endAfter(list *rowList) span {
	m.until = list.appendSuccessor(m.until[:0])
	return span{from: m.from, to: m.until, bounded: true}
}

// visitRows calls row for each of the merger's own rows.
func (m *merger) visitRows() {
	visit := m.visitRow
	if m.changes.len() == 0 {
		visit = m.visit
	}
	for i := 0; i < m.rows.len() && !m.stopped; i++ {
		m.stopped = !visit(m.rows.row(i))
	}
}

// row visits the changes before a row, and then the row unless a change hides it.
func (m *merger) row(key, value []byte) bool {
	for m.next < m.changes.len() && !m.stopped {
		order := bytes.Compare(m.changes.key(m.next), key)
		if order > 0 {
			break
		}
		m.visitChange()
		if order == 0 {
			return !m.stopped
		}
	}
	if !m.stopped {
		m.stopped = !m.visit(key, value)
	}
	return !m.stopped
}

// finishChunk visits the changes after the last row, and moves the scan's position to the end of a span.
func (m *merger) finishChunk(covered span) {
	for m.next < m.changes.len() && !m.stopped {
		m.visitChange()
	}
	m.from = append(m.from[:0], covered.to...)
}

func (m *merger) visitChange() {
	key, change := m.changes.row(m.next)
	m.next++
	if value, present := parseChange(change); present {
		m.stopped = !m.visit(key, value)
	}
}
