package rows

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
)

// A scan's first miss fetches a few rows, which is all that most scans need. Each further one fetches many.
const fewRows, manyRows = 16, 2048

// Hot implements engine.Tiered.
func (r *Rows) Hot(onMiss func() error) engine.HotReader { return &hotReader{rows: r, onMiss: onMiss} }

// A hotReader is a coldSource that has only the rows which a miss has fetched.
type hotReader struct {
	rows   *Rows
	onMiss func() error
	miss   *miss // or nil
}

func (h *hotReader) Get(key []byte) ([]byte, bool, error) { return h.AppendValue(nil, key) }

func (h *hotReader) AppendValue(buffer, key []byte) ([]byte, bool, error) {
	return h.rows.current.Load().appendValue(h, buffer, key)
}

func (h *hotReader) Count(prefix []byte, limit int) (int, error) {
	return h.rows.current.Load().count(h, prefix, limit)
}

func (h *hotReader) Follow(key []byte, step func(value []byte) []byte) (bool, error) {
	return h.rows.current.Load().follow(h, key, step)
}

func (h *hotReader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return h.rows.current.Load().scan(h, from, to, visit)
}

func (h *hotReader) Prefetch(keys [][]byte) { h.rows.Prefetch(keys) }

func (h *hotReader) Use(fetched engine.Miss) { h.miss, _ = fetched.(*miss) }

func (h *hotReader) Missed() engine.Miss {
	m := h.miss
	h.miss = nil
	if m == nil || len(m.wanted) == 0 {
		return nil
	}
	return m
}

// fetched returns what has been fetched of these cold rows. A move may have outdated any others.
func (h *hotReader) fetched(cold *coldRows) *miss {
	if h.miss == nil {
		h.miss = &miss{owner: h.rows}
	}
	h.miss.keepOnly(cold)
	return h.miss
}

func (h *hotReader) get(_ *database, cold *coldRows, buffer, key []byte) ([]byte, bool, error) {
	m := h.fetched(cold)
	if m.knownUntil(string(key)) == string(key) {
		m.wanted = append(m.wanted, want{from: string(key)})
		return buffer, false, h.onMiss()
	}
	if rows := m.rowsFrom(key); len(rows) > 0 && bytes.Equal(rows[0].key, key) {
		return append(buffer, rows[0].value...), true, nil
	}
	return buffer, false, nil
}

func (h *hotReader) open(_ *database, cold *coldRows, from, to []byte) (coldCursor, error) {
	m := h.fetched(cold)
	c := &fetchedCursor{reader: h, cold: cold, rows: m.rowsFrom(from), to: slices.Clone(to)}
	c.next = want{from: m.knownUntil(string(from)), lastTable: byte(lastTable(to)), rows: manyRows}
	if c.next.from == string(from) {
		c.next.rows = fewRows
	}
	return c, nil
}

// A fetchedCursor visits fetched rows, and misses if its scan goes beyond them.
type fetchedCursor struct {
	reader *hotReader
	cold   *coldRows
	rows   []coldRow
	to     []byte
	next   want // begins at the first key that is not known
	missed bool
}

func (c *fetchedCursor) take(through []byte) (key, value []byte, _ error) {
	needs := func(key []byte) bool { return bytes.Compare(key, through) <= 0 && bytes.Compare(key, c.to) < 0 }
	if len(c.rows) > 0 && string(c.rows[0].key) < c.next.from {
		row := c.rows[0]
		if !needs(row.key) {
			return nil, nil, nil
		}
		c.rows = c.rows[1:]
		return row.key, row.value, nil
	}
	if c.missed {
		return nil, nil, nil
	}
	if unknown := []byte(c.next.from); !needs(unknown) || !c.cold.mayHave(unknown, c.to) {
		return nil, nil, nil
	}
	c.missed = true
	c.reader.miss.wanted = append(c.reader.miss.wanted, c.next)
	return nil, nil, c.reader.onMiss()
}

func (*fetchedCursor) close() {}
