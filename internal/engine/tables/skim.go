package tables

import (
	"encoding/binary"
	"runtime"
	"slices"
)

// pagesInASkim is how many pages Skim reads while a batch may be waiting. They take about 10 µs.
const pagesInASkim = 8

// Skim implements engine.Skimmer. It visits the values in their pages, and so is several times as fast as Scan.
func (t *Tables) Skim(from, to []byte, visit func(key, value []byte) bool) error {
	s := skimmer{visit: visit, from: append(make([]byte, 0, 32), from...), key: make([]byte, 0, 32)}
	for {
		more, err := s.visitPages(t, to)
		if !more {
			return err
		}
		s.from = append(append(s.from[:0], s.key...), 0)
	}
}

type skimmer struct {
	visit func(key, value []byte) bool
	from  []byte
	key   []byte // of the row that was visited last
}

func (s *skimmer) visitPages(t *Tables, to []byte) (more bool, _ error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed {
		return false, ErrClosed
	}
	table := t.rows.treeOf(s.from)
	keys := span{from: s.from, to: to, bounded: true}
	if table == nil || !keys.endsAfter(s.from) {
		return false, nil
	}
	pages := 0
	for r := range table.runs(keys.within(s.from[:1])) {
		if pages == pagesInASkim {
			return true, nil
		}
		pages++
		if goOn := s.visitRun(t.rows.pool, r); !goOn {
			break
		}
	}
	return false, nil
}

func (s *skimmer) visitRun(pages *pool, r run) (goOn bool) {
	p := r.page
	s.key = append(s.key[:0], s.from[0])
	if p.large {
		key, value := pages.readLarge(p)
		s.key = append(s.key, key...)
		return s.visit(s.key, value)
	}
	p.preloadAll()
	prefix := append(s.key, p.prefix()...)
	if !p.ragged && p.width <= shortCopy {
		return s.visitShortKeys(prefix, r)
	}
	key := prefix
	for i := r.from; i < r.to; i++ {
		key = append(key[:len(prefix)], p.suffix(i)...)
		if !s.visit(key, p.value(i)) {
			return false
		}
	}
	s.key = key
	return true
}

// visitShortKeys is the rest of visitRun for keys of one length. It copies them with no calls.
func (s *skimmer) visitShortKeys(prefix []byte, r run) (goOn bool) {
	p := r.page
	room := slices.Grow(prefix, shortCopy)[:len(prefix)+shortCopy]
	suffix := (*[shortCopy]byte)(room[len(prefix):])
	key := room[:len(prefix)+int(p.width)]
	s.key = key
	prefixHead := head(p.prefix())
	prefixBits := 8 * uint(p.prefixLen)
	for i := r.from; i < r.to; i++ {
		next := (*[shortCopy]byte)(p.data[p.slot(i):])
		first := binary.BigEndian.Uint64(next[:])
		binary.BigEndian.PutUint64(suffix[:], first)
		binary.BigEndian.PutUint64(suffix[8:], binary.BigEndian.Uint64(next[8:]))
		// Most visitors read the head, which the processor is slow to take from two recent writes. So it gets one of its own.
		binary.BigEndian.PutUint64(room[1:], prefixHead|first>>prefixBits)
		if !s.visit(key, p.value(i)) {
			return false
		}
	}
	return true
}

// preloadAll asks for a whole page at once. Its values are in no order that the processor could foresee.
func (p *page) preloadAll() {
	var sum byte
	for i := 0; i < len(p.data); i += cacheLine {
		sum |= p.data[i]
	}
	runtime.KeepAlive(sum)
}
