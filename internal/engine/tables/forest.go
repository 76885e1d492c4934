package tables

import (
	"bytes"

	"github.com/tidemark/tidemark/internal/engine"
)

// A forest is a sorted map with one tree for each table, which is the first byte of a key. So the
// small tables that change all the time have shallow trees. Any number of goroutines may read it at once.
type forest struct {
	pool  *pool
	trees []*tree // by table; it only reaches to the last one that has had a row
	rows  int64
}

// A span is the keys in [from, to), or all keys from one on if it is not bounded.
type span struct {
	from, to []byte
	bounded  bool
}

func (s *span) has(key []byte) bool { return bytes.Compare(key, s.from) >= 0 && s.endsAfter(key) }

func (s *span) endsAfter(key []byte) bool { return !s.bounded || bytes.Compare(key, s.to) < 0 }

// treeOf returns the tree of a key's table, or nil.
func (f *forest) treeOf(key []byte) *tree {
	if len(key) == 0 || int(key[0]) >= len(f.trees) {
		return nil
	}
	return f.trees[key[0]]
}

// get returns a value that may point into a page.
func (f *forest) get(key []byte) (value []byte, found bool) {
	t := f.treeOf(key)
	if t == nil {
		return nil, false
	}
	return t.get(key[1:])
}

// put stores a row. Its key is not empty, and neither slice points into a page.
func (f *forest) put(key, value []byte) {
	f.rows += f.ensureTree(key[0]).apply(engine.Put, key[1:], value)
}

func (f *forest) delete(key []byte) {
	if t := f.treeOf(key); t != nil {
		f.rows += t.apply(engine.Delete, key[1:], nil)
	}
}

func (f *forest) ensureTree(table byte) *tree {
	if missing := int(table) + 1 - len(f.trees); missing > 0 {
		f.trees = append(f.trees, make([]*tree, missing)...)
	}
	if f.trees[table] == nil {
		f.trees[table] = newTree(f.pool)
	}
	return f.trees[table]
}

// clear deletes all rows.
func (f *forest) clear() {
	for _, t := range f.trees {
		if t != nil {
			t.clear()
		}
	}
	f.rows = 0
}

// count counts the keys that start with a prefix, up to a limit.
func (f *forest) count(prefix []byte, limit int) (n int) {
	t := f.treeOf(prefix)
	if t == nil || limit <= 0 {
		return 0
	}
	end := append(make([]byte, 0, 32), prefix[1:]...)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	for r := range t.runs(span{from: prefix[1:], to: end, bounded: len(end) > 0}) {
		n += r.to - r.from
		if n >= limit {
			return limit
		}
	}
	return n
}

// chunkBytes ends a chunk of rows early, so that large ones do not keep batches waiting.
const chunkBytes = 64 << 10

// collect replaces a list's rows by the first ones of a span, up to a limit of at least 1. It
// reports whether the span has more.
func (f *forest) collect(list *rowList, s span, limit int) (more bool) {
	list.reset()
	first := 0
	if len(s.from) > 0 {
		first = int(s.from[0])
	}
	for table := first; table < len(f.trees); table++ {
		if f.trees[table] == nil {
			continue
		}
		letter := []byte{byte(table)}
		if !s.endsAfter(letter) {
			break
		}
		for r := range f.trees[table].runs(s.within(letter)) {
			if list.len() == limit || len(list.data) >= chunkBytes {
				return true
			}
			to := min(r.to, r.from+limit-list.len())
			list.addRows(f.pool, r.page, letter, r.from, to)
			if to < r.to {
				return true
			}
		}
	}
	return false
}

// within returns a span's part in one of the tables that it reaches, without the table's letter.
func (s *span) within(letter []byte) (part span) {
	if from, inside := bytes.CutPrefix(s.from, letter); inside {
		part.from = from
	}
	if s.bounded {
		part.to, part.bounded = bytes.CutPrefix(s.to, letter)
	}
	return part
}
