package schema

import "github.com/tidemark/tidemark/internal/engine"

// Soon has the keys, or the prefixes, of rows that are about to be read. The zero value has none.
type Soon struct {
	data []byte
	keys [][]byte
}

// Add copies a key.
func (s *Soon) Add(k Key) {
	const usualKeys, usualSize = 32, 10
	if s.keys == nil {
		s.keys = make([][]byte, 0, usualKeys)
	}
	if len(k) > cap(s.data) {
		s.data = make([]byte, 0, usualKeys*usualSize)
	}
	copied := append(s.data, k...)
	s.keys = append(s.keys, copied)
	s.data = copied[len(k):]
}

// AddReferences adds what Referenced reads.
func (s *Soon) AddReferences(layer uint64) {
	s.Add(Table(TableReference).Serial(layer))
	s.Add(Table(tableHeld).Serial(layer))
}

// Prefetch brings rows into the CPU's cache, which is much quicker for many at once. It affects only speed.
func (v *View) Prefetch(rows Soon) { engine.Prefetch(v.Reader, rows.keys) }
