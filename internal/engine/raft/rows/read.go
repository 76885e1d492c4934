package rows

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/raft/breaker"
)

var _ engine.QuickReader = (*Rows)(nil)

// Get implements engine.Reader.
func (r *Rows) Get(key []byte) ([]byte, bool, error) { return r.AppendValue(nil, key) }

// AppendValue implements engine.QuickReader.
func (r *Rows) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	db := r.current.Load()
	longer, found, err := db.hot.AppendValue(buffer, key)
	switch {
	case err != nil:
		return buffer, false, err
	case !found:
		return db.appendCold(buffer, key)
	case db.isErased(key, longer[len(buffer):]):
		return buffer, false, nil
	}
	return longer, true, nil
}

// appendCold reads a row that has just been found not to be hot.
func (db *database) appendCold(buffer, key []byte) ([]byte, bool, error) {
	cold := db.cold.Load()
	if cold == nil || len(key) == 0 || bytes.Compare(key, cold.highest[key[0]]) > 0 {
		return buffer, false, nil
	}
	if err := db.use(); err != nil {
		return buffer, false, err
	}
	defer db.release()
	value, closer, err := cold.disk.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buffer, false, nil
	} else if err != nil {
		return buffer, false, db.owner.unreadable(err)
	}
	buffer = append(buffer, value...)
	return buffer, true, closer.Close()
}

// Count implements engine.QuickReader.
func (r *Rows) Count(prefix []byte, limit int) (int, error) {
	if db := r.current.Load(); !db.mayBeCold[prefix[0]] {
		return db.hot.Count(prefix, limit)
	}
	type onlyScans struct{ engine.Reader }
	return engine.Quick(onlyScans{r}).Count(prefix, limit)
}

// Follow implements engine.QuickReader.
func (r *Rows) Follow(key []byte, step func(value []byte) []byte) (bool, error) {
	db := r.current.Load()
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
		value, found, err := db.appendCold(nil, key)
		if err != nil || !found {
			return false, err
		}
		key = step(value)
	}
	return true, nil
}

// Scan implements engine.Reader.
func (r *Rows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	from = laterKey(from, firstKey)
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	db := r.current.Load()
	if !slices.Contains(db.mayBeCold[from[0]:lastTable(to)+1], true) {
		return db.hot.Scan(from, to, visit)
	}
	for {
		if overtaken, err := db.scanUnlessMoved(from, to, visit); !overtaken {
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
func (db *database) scanUnlessMoved(from, to []byte, visit func(key, value []byte) bool) (overtaken bool, _ error) {
	cold := db.cold.Load()
	m := merge{db: db, visit: visit}
	if cold.mayHave(from, to) {
		if err := m.openCold(cold.disk, from, to); err != nil {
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
	err := db.hot.Scan(from, to, func(key, value []byte) bool { return !isOvertaken() && m.hotRow(key, value) })
	if err != nil || isOvertaken() {
		return err == nil, err
	}
	return false, m.finish()
}

// A merge visits cold rows among the hot ones that it is given.
type merge struct {
	db      *database
	visit   func(key, value []byte) bool
	cold    *pebble.Iterator // or nil
	stopped bool
	err     error
}

func (m *merge) openCold(cold pebble.Reader, from, to []byte) (err error) {
	if err := m.db.use(); err != nil {
		return err
	}
	m.cold, err = cold.NewIter(&pebble.IterOptions{LowerBound: laterKey(from, firstKey), UpperBound: to})
	if err != nil {
		m.db.release()
		return m.db.owner.unreadable(err)
	}
	m.cold.First()
	return nil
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
	for !m.stopped && m.cold.Valid() {
		order := bytes.Compare(m.cold.Key(), key)
		if order > 0 {
			return
		}
		value, err := m.cold.ValueAndErr()
		m.fail(m.db.owner.unreadable(err))
		if m.db.closing.Load() {
			m.fail(breaker.ErrClosed)
		}
		if order < 0 && !m.stopped {
			m.stopped = !m.visit(m.cold.Key(), value)
		}
		m.cold.Next()
	}
	m.fail(m.db.owner.unreadable(m.cold.Error()))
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
		_ = m.cold.Close() // it only repeats the iterator's error
		m.db.release()
	}
}
