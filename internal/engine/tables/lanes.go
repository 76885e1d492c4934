package tables

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
)

// Most of a search is waiting for memory, and a core can wait for many places in the time that it takes
// to wait for one. So many keys are searched for together. Each loop here takes one step in every
// search, and has no branch that depends on what it loads (journal/searching-together.md).

const (
	mostLanes = 32
	// Fewer searches than this are quicker one by one.
	fewestLanes = 3
)

// A lane is one of the searches.
type lane struct {
	which  int // the key's place among all
	wanted uint64
	at, n  int // the result is one of the n places from this one on
	heads  []uint64
	tree   *tree
	node   *node
	page   *page
	mask   uint64
}

// A search looks for several keys at once. It compares only their heads, so it may end beside a row.
type search struct {
	room  [mostLanes]lane
	count int
}

// add takes a key without its table's letter. The tree is not empty.
func (s *search) add(which int, t *tree, key []byte) {
	l := &s.room[s.count]
	s.count++
	l.which = which
	l.wanted = head(key)
	l.tree = t
	l.heads = t.nodes.heads
}

// run leaves each lane at a row of its page, and that row in the CPU's cache.
func (s *search) run(keys [][]byte) []lane {
	lanes := s.room[:s.count]
	s.count = 0
	if len(lanes) < fewestLanes {
		return nil
	}
	searchIndexes(lanes)
	for i := range lanes {
		l := &lanes[i]
		l.node = &l.tree.nodes.items[l.at]
		l.heads = l.node.heads
	}
	searchIndexes(lanes)
	for i := range lanes {
		l := &lanes[i]
		l.page = l.tree.pool.page(l.node.items[l.at])
	}
	for i := range lanes {
		lanes[i].page.preload()
		runtime.KeepAlive(lanes[i].page.data[0])
	}
	searchPages(lanes, keys)
	var loaded byte
	for i := range lanes {
		p := lanes[i].page
		if !p.large {
			at, size := p.place(lanes[i].at)
			loaded |= p.data[at] | p.data[at+size]
		}
	}
	runtime.KeepAlive(loaded)
	return lanes
}

// searchIndexes finds the last of each lane's heads that is not above the wanted one.
func searchIndexes(lanes []lane) {
	longest := 0
	for i := range lanes {
		l := &lanes[i]
		l.at = 0
		l.n = len(l.heads)
		longest |= l.n - 1
	}
	for range bits.Len(uint(longest)) {
		for i := range lanes {
			l := &lanes[i]
			half := l.n >> 1
			l.at += half - ifBelow(l.wanted, l.heads[l.at+half], half)
			l.n -= half
		}
	}
}

// searchPages is searchIndexes for the slots of the lanes' pages.
func searchPages(lanes []lane, keys [][]byte) {
	longest := 0
	for i := range lanes {
		l := &lanes[i]
		p := l.page
		key := keys[l.which][1:]
		l.mask = ^(^uint64(0) >> (8 * uint(p.width)))
		l.wanted = head(key[min(int(p.prefixLen), len(key)):])
		l.at = 0
		l.n = int(p.count)
		longest |= l.n - 1
	}
	for range bits.Len(uint(longest)) {
		for i := range lanes {
			l := &lanes[i]
			half := l.n >> 1
			found := binary.BigEndian.Uint64(l.page.data[l.page.slot(l.at+half):]) & l.mask
			l.at += half - ifBelow(l.wanted, found, half)
			l.n -= half
		}
	}
}

// isAt reports whether the lane has ended at the row of a key.
func (l *lane) isAt(key []byte) bool {
	if l.page.large {
		return false
	}
	suffix, shared := bytes.CutPrefix(key[1:], l.page.prefix())
	return shared && bytes.Equal(suffix, l.page.suffix(l.at))
}

// prefetch brings the rows of up to mostLanes keys into the CPU's cache, or the places where they would be.
func (f *forest) prefetch(s *search, keys [][]byte) []lane {
	for i, key := range keys {
		if t := f.treeOf(key); t != nil && t.mayBeUncached(key[1:]) {
			s.add(i, t, key[1:])
		}
	}
	return s.run(keys)
}

// mayBeUncached reports false for the keys of the last page.
func (t *tree) mayBeUncached(key []byte) bool {
	if t.empty() {
		return false
	}
	last := t.nodes.len() - 1
	pages := &t.nodes.items[last]
	return head(key) < max(t.nodes.heads[last], pages.heads[pages.len()-1])
}

// Prefetch implements engine.Prefetcher.
func (t *Tables) Prefetch(keys [][]byte) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var s search
	for some := range slices.Chunk(keys, mostLanes) {
		t.rows.prefetch(&s, some)
	}
}

// FollowAll implements engine.Skimmer.
func (t *Tables) FollowAll(keys [][]byte, step func(i int, value []byte) []byte) error {
	for first := 0; first < len(keys); first += mostLanes {
		if err := t.followSome(keys[first:min(first+mostLanes, len(keys))], first, step); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tables) followSome(keys [][]byte, first int, step func(i int, value []byte) []byte) error {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.closed {
		return ErrClosed
	}
	var s search
	for slices.ContainsFunc(keys, func(key []byte) bool { return key != nil }) {
		var values [mostLanes][]byte
		lanes := t.rows.prefetch(&s, keys)
		for i := range lanes {
			if l := &lanes[i]; l.isAt(keys[l.which]) {
				values[l.which] = l.page.value(l.at)
			}
		}
		for i, key := range keys {
			value := values[i]
			found := value != nil
			if !found {
				value, found = t.rows.get(key)
			}
			if found {
				keys[i] = step(first+i, value)
			} else {
				keys[i] = nil
			}
		}
	}
	return nil
}
