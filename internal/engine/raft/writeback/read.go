package writeback

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Get returns a copy of a key's value.
func (db *DB) Get(key []byte) ([]byte, bool, error) {
	db.mu.RLock()
	w, buffered := db.active.get(key)
	beyond := db.beyond(key)
	if !buffered && !beyond {
		w, buffered = db.frozen.get(key)
	}
	db.mu.RUnlock()
	if buffered || beyond {
		return bytes.Clone(w.value), buffered && !w.deleted, nil
	}
	value, closer, err := db.disk.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

// Scan visits the keys in [from, to) as they are now, until visit returns false.
func (db *DB) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	s := span{from, to}
	db.mu.RLock()
	m := merge{active: db.active.cursor(s)}
	err := error(nil)
	if first, last := s.tables(); first != last || len(from) == 0 || !db.beyond(from) {
		m.frozen = db.frozen.cursor(s)
		m.disk, err = db.disk.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	}
	db.mu.RUnlock()
	if err != nil {
		return err
	}
	return m.walk(visit)
}

// A Snapshot is all the rows at one moment. It keeps no replaced file alive
// between its scans.
type Snapshot struct {
	active, frozen *buffer
	disk           *pebble.Snapshot
}

// Snapshot returns the rows as they are now. The caller closes it.
func (db *DB) Snapshot() *Snapshot {
	db.mu.RLock()
	defer db.mu.RUnlock()
	return &Snapshot{db.active.copy(span{}), db.frozen, db.disk.NewSnapshot()}
}

// Scan is like DB.Scan. A nil bound means no bound.
func (s *Snapshot) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	disk, err := s.disk.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	m := merge{s.active.cursor(span{from, to}), s.frozen.cursor(span{from, to}), disk}
	return m.walk(visit)
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.disk.Close() }

// A merge reads the buffers and the disk as one. Whether the frozen buffer has
// reached the disk yet makes no difference.
type merge struct {
	active, frozen cursor
	disk           *pebble.Iterator // nil if it has nothing
}

// buffered takes the next write of the buffers.
func (m *merge) buffered() (w write, found bool) {
	active := m.active.write()
	frozen := m.frozen.write()
	switch {
	case active == nil && frozen == nil:
		return write{}, false
	case active == nil || frozen != nil && bytes.Compare(frozen.key, active.key) < 0:
		m.frozen.next++
		return *frozen, true
	case frozen != nil && bytes.Equal(frozen.key, active.key):
		m.frozen.next++
	}
	m.active.next++
	return *active, true
}

func (m *merge) walk(visit func(key, value []byte) bool) (err error) {
	var onDisk bool
	if m.disk != nil {
		defer func() { err = errors.Join(err, m.disk.Close()) }()
		onDisk = m.disk.First()
	}
	for w, buffered := m.buffered(); buffered || onDisk; {
		order := -1 // compares the buffered key with the disk's
		if !buffered {
			order = 1
		} else if onDisk {
			order = bytes.Compare(w.key, m.disk.Key())
		} else if m.disk != nil && m.disk.Error() != nil {
			return nil // Close returns the error
		}
		if order > 0 {
			if value, err := m.disk.ValueAndErr(); err != nil || !visit(m.disk.Key(), value) {
				return err
			}
		} else if !w.deleted && !visit(w.key, w.value) {
			return nil
		} else {
			w, buffered = m.buffered()
		}
		if order >= 0 {
			onDisk = m.disk.Next()
		}
	}
	return nil
}
