package tables

import (
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// A View shows the rows as they were at one moment, while batches go on. It is safe for concurrent use.
//
// Before a batch changes a row, it saves the old one for each open view that has not saved it yet.
// So a view takes as much memory as the rows differ from it, and slows batches until it is closed.
type View struct {
	tables *Tables
	// These are guarded by the tables' lock. A scan's own view is not shared, so that scan may
	// change them while it holds the lock for reading.
	needed          span // the keys that may still be read
	saved           forest
	change          []byte
	started, closed bool
}

// View returns the rows as they are now. The caller closes it.
func (t *Tables) View() *View {
	t.mu.RLock()
	defer t.mu.RUnlock()
	v := &View{tables: t}
	v.start()
	return v
}

// start fixes the view's moment. The caller holds the lock for reading.
func (v *View) start() {
	t := v.tables
	v.started = true
	v.saved.pool = t.rows.pool
	t.viewsMu.Lock()
	defer t.viewsMu.Unlock()
	t.views = append(t.views, v)
}

// stop ends the saving of rows. The caller holds the lock, at least for reading.
func (v *View) stop() {
	t := v.tables
	t.viewsMu.Lock()
	defer t.viewsMu.Unlock()
	t.views = slices.DeleteFunc(t.views, func(other *View) bool { return other == v })
}

// Close frees the view. It always returns nil, and may be repeated.
func (v *View) Close() error {
	t := v.tables
	t.mu.Lock()
	defer t.mu.Unlock()
	v.stop()
	v.closed = true
	if !t.closed {
		v.saved.clear()
	}
	return nil
}

// save is called before each write. The caller holds the lock for writing.
func (v *View) save(op engine.Op, key []byte) {
	if !v.needed.has(key) {
		return
	}
	change, saved := v.saved.get(key)
	if !saved {
		value, present := v.tables.rows.get(key)
		v.change = appendChange(v.change[:0], value, present)
		v.saved.put(key, v.change)
		return
	}
	// Most new rows, such as holds, are soon deleted, and then no longer differ from the view's.
	if _, present := parseChange(change); !present && op == engine.Delete {
		v.saved.delete(key)
	}
}

// Get implements engine.Reader.
func (v *View) Get(key []byte) (value []byte, found bool, err error) {
	t := v.tables
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed || v.closed {
		return nil, false, ErrClosed
	}
	if change, saved := v.saved.get(key); saved {
		value, found = parseChange(change)
	} else {
		value, found = t.rows.get(key)
	}
	return append([]byte(nil), value...), found, nil
}

// Scan implements engine.Reader.
func (v *View) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.scan(span{from: from, to: to, bounded: true}, visit)
}

// Each visits all rows in the order of their keys, until visit fails. Both slices are valid only
// during the visit, which may take its time.
func (v *View) Each(visit func(key, value []byte) error) error {
	var failed error
	err := v.scan(span{}, func(key, value []byte) bool {
		failed = visit(key, value)
		return failed == nil
	})
	if failed != nil {
		return failed
	}
	return err
}

// Scan implements engine.Reader. No lock is held during a visit, which may take its time, and may use the tables.
func (t *Tables) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	// This view is started only if the scan needs a second chunk.
	v := &View{tables: t, needed: span{to: to, bounded: true}}
	defer v.endScan()
	return v.Scan(from, to, visit)
}

// endScan closes a scan's own view. It takes the lock for writing only if there are pages to free.
func (v *View) endScan() {
	if !v.started {
		return
	}
	v.tables.mu.RLock()
	v.stop()
	v.tables.mu.RUnlock()
	if v.saved.rows > 0 {
		_ = v.Close()
	}
}

func (v *View) scan(s span, visit func(key, value []byte) bool) error {
	m := newMerger(s.from, visit)
	defer m.close()
	for limit := firstChunk; ; limit = min(4*limit, largestChunk) {
		s.from = m.from
		covered, more, err := v.readChunk(m, s, limit)
		if err != nil {
			return err
		}
		m.visitRows()
		m.finishChunk(covered)
		if m.stopped || !more {
			return nil
		}
	}
}

// readChunk copies the first rows of a span, and the saved ones among them. It returns the part that they cover.
func (v *View) readChunk(m *merger, s span, limit int) (covered span, more bool, err error) {
	t := v.tables
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed || v.closed {
		return span{}, false, ErrClosed
	}
	moreRows := t.rows.collect(&m.rows, s, limit)
	if moreRows {
		s = m.endAfter(&m.rows)
	}
	covered, moreSaved := m.readChanges(&v.saved, s, limit)
	if moreSaved {
		m.rows.keepBelow(covered.to)
	}
	more = moreRows || moreSaved
	isScansOwn := v.needed.bounded
	if more && isScansOwn {
		v.needed.from = append(v.needed.from[:0], covered.to...)
		if !v.started {
			v.start()
		}
	}
	return covered, more, nil
}
