package rows

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// A miss implements engine.Miss. It is a copy of some ranges of the cold rows, as they were after one move.
// A later move may already have changed Pebble, but hot rows hide its changes until it has replaced the coldRows.
type miss struct {
	owner  *Rows
	wanted []want

	of    *coldRows
	known []keyRange // sorted, and with gaps between them
	rows  []coldRow  // all that those have, sorted
}

// A want asks for the rows from a key on, or for just that key if rows is 0. It ignores where the scan
// ended, because a scan up to the present would otherwise miss again each time that it is repeated.
type want struct {
	from      string
	rows      int
	lastTable byte
}

type keyRange struct{ from, to string }

type coldRow struct{ key, value []byte }

func (*miss) Error() string { return "some rows must first be read from the disk" }

func (m *miss) keepOnly(cold *coldRows) {
	if m.of != cold {
		*m = miss{owner: m.owner, wanted: m.wanted, of: cold}
	}
}

// knownUntil returns the first key that is not known, from a key on.
func (m *miss) knownUntil(from string) string {
	i := sort.Search(len(m.known), func(i int) bool { return m.known[i].to > from })
	if i == len(m.known) || m.known[i].from > from {
		return from
	}
	return m.known[i].to
}

func (m *miss) rowsFrom(key []byte) []coldRow {
	return m.rows[sort.Search(len(m.rows), func(i int) bool { return bytes.Compare(m.rows[i].key, key) >= 0 }):]
}

// Fetch implements engine.Miss.
func (m *miss) Fetch() error {
	db := m.owner.current.Load()
	m.keepOnly(db.cold.Load())
	wanted := m.wanted
	m.wanted = nil
	if m.of == nil { // A rebuild has left no cold rows.
		return nil
	}
	defer m.sort()
	for _, w := range wanted {
		fetch := m.fetchRange
		if w.rows == 0 {
			fetch = m.fetchRow
		}
		to, err := fetch(db, w)
		if err != nil {
			return err
		}
		m.known = append(m.known, keyRange{w.from, to})
	}
	return nil
}

func (m *miss) fetchRow(db *database, w want) (to string, _ error) {
	value, found, err := disk{}.get(db, m.of, nil, []byte(w.from))
	if found {
		m.rows = append(m.rows, coldRow{[]byte(w.from), value})
	}
	return w.from + "\x00", err
}

func (m *miss) fetchRange(db *database, w want) (to string, _ error) {
	end := []byte{min(w.lastTable, endKey[0]-1) + 1}
	cursor, err := disk{}.open(db, m.of, []byte(w.from), end)
	if err != nil {
		return "", err
	}
	defer cursor.close()
	for range w.rows {
		key, value, err := cursor.take(end)
		if key == nil {
			return string(end), err
		}
		m.rows = append(m.rows, coldRow{bytes.Clone(key), bytes.Clone(value)})
	}
	return string(m.rows[len(m.rows)-1].key) + "\x00", nil
}

// sort puts what has been fetched in order, and joins the ranges that touch.
func (m *miss) sort() {
	slices.SortFunc(m.rows, func(a, b coldRow) int { return bytes.Compare(a.key, b.key) })
	m.rows = slices.CompactFunc(m.rows, func(a, b coldRow) bool { return bytes.Equal(a.key, b.key) })
	slices.SortFunc(m.known, func(a, b keyRange) int { return cmp.Compare(a.from, b.from) })
	joined := m.known[:0]
	for _, r := range m.known {
		if last := len(joined) - 1; last >= 0 && r.from <= joined[last].to {
			joined[last].to = max(joined[last].to, r.to)
		} else {
			joined = append(joined, r)
		}
	}
	m.known = joined
}
