package rows

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

var _ engine.QuickReader = (*Rows)(nil)

// Get implements engine.Reader.
func (r *Rows) Get(key []byte) ([]byte, bool, error) { return r.AppendValue(nil, key) }

// AppendValue implements engine.QuickReader.
func (r *Rows) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	return r.current.Load().appendValue(disk{}, buffer, key)
}

func (db *database) appendValue(source coldSource, buffer, key []byte) ([]byte, bool, error) {
	longer, found, err := db.hot.AppendValue(buffer, key)
	switch {
	case err != nil:
		return buffer, false, err
	case !found:
		return db.appendCold(source, buffer, key)
	case db.isErased(key, longer[len(buffer):]):
		return buffer, false, nil
	}
	return longer, true, nil
}

// appendCold reads a row that has just been found not to be hot.
func (db *database) appendCold(source coldSource, buffer, key []byte) ([]byte, bool, error) {
	cold := db.cold.Load()
	if cold == nil || len(key) == 0 || bytes.Compare(key, cold.highest[key[0]]) > 0 {
		return buffer, false, nil
	}
	return source.get(db, cold, buffer, key)
}

// Count implements engine.QuickReader.
func (r *Rows) Count(prefix []byte, limit int) (int, error) {
	return r.current.Load().count(r, prefix, limit)
}

func (db *database) count(rows engine.Reader, prefix []byte, limit int) (int, error) {
	if !db.mayBeCold[prefix[0]] {
		return db.hot.Count(prefix, limit)
	}
	type onlyScans struct{ engine.Reader }
	return engine.Quick(onlyScans{rows}).Count(prefix, limit)
}

// Follow implements engine.QuickReader.
func (r *Rows) Follow(key []byte, step func(value []byte) []byte) (bool, error) {
	return r.current.Load().follow(disk{}, key, step)
}

func (db *database) follow(source coldSource, key []byte, step func(value []byte) []byte) (bool, error) {
	for key != nil {
		gone := false
		found, err := db.hot.Follow(key, func(value []byte) []byte {
			if gone = db.isErased(key, value); gone {
				return nil
			}
			key = step(value)
			return key
		})
		if err != nil || found {
			return found && !gone, err
		}
		value, found, err := db.appendCold(source, nil, key)
		if err != nil || !found {
			return false, err
		}
		key = step(value)
	}
	return true, nil
}

// Scan implements engine.Reader.
func (r *Rows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return r.current.Load().scan(disk{}, from, to, visit)
}

func (db *database) scan(source coldSource, from, to []byte, visit func(key, value []byte) bool) error {
	from = laterKey(from, firstKey)
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	if !slices.Contains(db.mayBeCold[from[0]:lastTable(to)+1], true) {
		return db.hot.Scan(from, to, visit)
	}
	for {
		if overtaken, err := db.scanUnlessMoved(source, from, to, visit); !overtaken {
			return err
		}
	}
}

func laterKey(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// lastTable returns the table of the last key before another, which is not empty.
func lastTable(before []byte) int {
	if len(before) == 1 {
		return int(before[0]) - 1
	}
	return int(before[0])
}

// scanUnlessMoved fixes the moment of the cold rows and then that of the hot ones. If a move has come
// between the two, it visits nothing.
func (db *database) scanUnlessMoved(source coldSource, from, to []byte, visit func(key, value []byte) bool) (overtaken bool, err error) {
	cold := db.cold.Load()
	m := merge{db: db, visit: visit}
	if cold.mayHave(from, to) {
		m.cold, err = source.open(db, cold, from, to)
		if err != nil {
			return false, err
		}
	}
	defer m.close()
	checked := false
	isOvertaken := func() bool {
		if !checked {
			checked, overtaken = true, db.cold.Load() != cold
		}
		return overtaken
	}
	err = db.hot.Scan(from, to, func(key, value []byte) bool { return !isOvertaken() && m.hotRow(key, value) })
	if err != nil || isOvertaken() {
		return err == nil, err
	}
	return false, m.finish()
}

// A merge visits cold rows among the hot ones that it is given.
type merge struct {
	db      *database
	visit   func(key, value []byte) bool
	cold    coldCursor // or nil
	stopped bool
	err     error
}

func (m *merge) hotRow(key, value []byte) bool {
	if m.cold != nil {
		m.coldRowsUpTo(key)
	}
	if !m.stopped && !m.db.isErased(key, value) {
		m.stopped = !m.visit(key, value)
	}
	return !m.stopped
}

// coldRowsUpTo visits the cold rows before a hot row's key, and skips the one that has that key.
func (m *merge) coldRowsUpTo(key []byte) {
	for !m.stopped {
		coldKey, value, err := m.cold.take(key)
		m.fail(err)
		if coldKey == nil || bytes.Equal(coldKey, key) {
			return
		}
		m.stopped = !m.visit(coldKey, value)
	}
}

func (m *merge) fail(err error) {
	m.err = cmp.Or(m.err, err)
	m.stopped = m.stopped || err != nil
}

// finish is called after the last hot row.
func (m *merge) finish() error {
	if m.cold != nil {
		m.coldRowsUpTo(endKey)
	}
	return m.err
}

func (m *merge) close() {
	if m.cold != nil {
		m.cold.close()
	}
}
