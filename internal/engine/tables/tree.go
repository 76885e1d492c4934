package tables

import (
	"bytes"
	"iter"
	"runtime"
)

// A tree has the rows of one table, without the first byte of their keys. It has two levels of
// indexes above its pages. The upper one has about 100 bytes for each 300 KiB of rows, so it needs no third.
type tree struct {
	pool   *pool
	packer *packer // the pool's, except in a load
	nodes  index[node]
}

func newTree(pages *pool) *tree { return &tree{pool: pages, packer: &pages.packer} }

// A node is an index of pages. It is never empty.
type node = index[pageID]

// A position is that of a page in its tree.
type position struct{ node, page int }

func (t *tree) empty() bool { return t.nodes.len() == 0 }

// find returns the page to which a key belongs. The tree is not empty.
func (t *tree) find(key []byte) (position, *page) {
	h := head(key)
	n := t.nodes.find(h, key)
	pages := &t.nodes.items[n]
	preload(pages.items)
	i := pages.find(h, key)
	p := t.pool.page(pages.items[i])
	p.preload()
	return position{n, i}, p
}

// preload asks for a node's pages' numbers, so that they come from memory while its heads are searched.
func preload(ids []pageID) {
	const perLine = cacheLine / 4
	var sum pageID
	for i := len(ids) - 1; i >= 0; i -= perLine {
		sum += ids[i]
	}
	runtime.KeepAlive(byte(sum))
}

// search is page.search for a page that may have a large row.
func (t *tree) search(p *page, key []byte) (i int, found bool) {
	if !p.large {
		return p.search(key)
	}
	order := bytes.Compare(t.pool.largeKey(p), key)
	if order < 0 {
		return 1, false
	}
	return 0, order == 0
}

// get returns a value that may point into a page.
func (t *tree) get(key []byte) (value []byte, found bool) {
	if t.empty() {
		return nil, false
	}
	_, p := t.find(key)
	i, found := t.search(p, key)
	if !found {
		return nil, false
	}
	if p.large {
		_, value = t.pool.readLarge(p)
		return value, true
	}
	return p.value(i), true
}

// A run is the rows [from, to) of a page.
type run struct {
	page     *page
	from, to int
}

// runs yields the rows of a span, a page at a time.
func (t *tree) runs(s span) iter.Seq[run] {
	return func(yield func(run) bool) {
		if t.empty() {
			return
		}
		at, p := t.find(s.from)
		from, _ := t.search(p, s.from)
		for p != nil {
			to := int(p.count)
			if s.bounded {
				to, _ = t.search(p, s.to)
			}
			if from < to && !yield(run{p, from, to}) {
				return
			}
			if to < int(p.count) {
				return
			}
			at, p = t.after(at)
			from = 0
		}
	}
}

// after returns the next page, or nil.
func (t *tree) after(at position) (position, *page) {
	if t.isLast(at) {
		return at, nil
	}
	at.page++
	if at.page == t.nodes.items[at.node].len() {
		at = position{node: at.node + 1}
	}
	return at, t.pool.page(t.nodes.items[at.node].items[at.page])
}

func (t *tree) lastPage() *page {
	pages := t.nodes.items[t.nodes.len()-1].items
	return t.pool.page(pages[len(pages)-1])
}

func (t *tree) isLast(at position) bool {
	return at.node == t.nodes.len()-1 && at.page == t.nodes.items[at.node].len()-1
}

// clear frees all pages.
func (t *tree) clear() {
	for _, pages := range t.nodes.items {
		for _, id := range pages.items {
			t.pool.giveBack(id)
		}
	}
	t.nodes.remove(0, t.nodes.len())
}
