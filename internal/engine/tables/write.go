package tables

import "github.com/tidemark/tidemark/internal/engine"

// Splitting a full page in halves could leave all pages half empty, which would double a shard's
// memory. So a full page shares its rows with its neighbours, and three pages become four only if
// all are nearly full. Likewise, five become four as soon as their rows fit.
//
// That work is not worth it in a small tree, such as that of the holds, whose rows come and go all
// the time. There a page is split in halves, and pages are merged only if that frees half of them.
const (
	splitReach, mergeReach = 1, 2 // how many neighbours on each side

	// packedSize is the most that sharing puts in a page. The rest is room for later writes.
	packedSize = capacity * 15 / 16
	// A page looks for neighbours to merge with whenever its size passes a multiple of mergeStep.
	mergeStep = capacity / 8
	// leastRoom is the room that compacting must leave. Otherwise the next write would compact again.
	leastRoom = capacity / 32

	mostPages = 128 // in a node
	smallTree = 4   // nodes
)

// apply makes a write, and returns by how much that has changed the number of rows.
func (t *tree) apply(op engine.Op, key, value []byte) int64 {
	if op == engine.Put {
		if added := t.put(key, value); added {
			return 1
		}
	} else if found := t.delete(key); found {
		return -1
	}
	return 0
}

// put stores a row, and reports whether it is new.
func (t *tree) put(key, value []byte) (added bool) {
	if t.empty() {
		t.nodes.insert(0, bound{}, node{})
		t.appendPage(bound{}, key, value)
		return true
	}
	appended := t.lastPage().append(key, value)
	if appended {
		return true
	}
	at, p := t.find(key)
	w := write{key: key, value: value}
	w.row, w.replaces = t.search(p, key)
	if !w.inPlace(p) {
		t.makeRoom(at, p, w)
	}
	return !w.replaces
}

// A write is a row, and its place in its page.
type write struct {
	key, value []byte
	row        int
	replaces   bool
}

func (w *write) inPlace(p *page) bool {
	if w.replaces {
		return p.replace(w.row, w.value)
	}
	return p.insert(w.row, w.key, w.value)
}

// needsOnlyCompacting reports whether the page would then take the write, with room to spare.
func (w *write) needsOnlyCompacting(p *page) bool {
	if !p.hasValues || !p.suits(w.key, w.value) {
		return false
	}
	return p.used()+int(p.stride)+len(w.value) <= capacity-leastRoom
}

// makeRoom makes a write that does not fit its page as it is. It tries the cheapest ways first.
func (t *tree) makeRoom(at position, p *page, w write) {
	if w.needsOnlyCompacting(p) {
		p.compact()
		if w.inPlace(p) {
			return
		}
	}
	packer := t.packer
	packer.rows.reset()
	appends := t.isLast(at) && w.row == int(p.count)
	if appends && p.used()+int(p.stride)+len(w.value) > packedSize {
		packer.rows.addRows(t.pool, p, nil, w.row-1, w.row)
		t.appendPage(boundBetween(packer.rows.key(0), w.key), w.key, w.value)
		return
	}
	onlyShapeChanges := !p.suits(w.key, w.value)
	if onlyShapeChanges || t.isLast(at) {
		t.gatherWith(p, w)
		plan := packer.planFull(capacity - leastRoom)
		if len(plan) == 1 || t.isLast(at) {
			t.rewrite(at.node, at.page, at.page+1, plan)
			return
		}
		packer.rows.reset()
	}
	reach := splitReach
	if t.isSmall() {
		reach = 0
	}
	from, to := t.around(at, reach)
	t.gather(at.node, from, at.page)
	t.gatherWith(p, w)
	t.gather(at.node, at.page+1, to)
	t.rewrite(at.node, from, to, packer.planEven(packedSize))
}

func (t *tree) isSmall() bool { return t.nodes.len() <= smallTree }

// appendPage adds a page with one row at the tree's end.
func (t *tree) appendPage(b bound, key, value []byte) {
	packer := t.packer
	packer.rows.reset()
	packer.rows.add(nil, key, value)
	last := t.nodes.len() - 1
	pages := &t.nodes.items[last]
	pages.insert(pages.len(), b, t.pool.write(&packer.rows, 0, packer.planFull(capacity)[0]))
	t.balance(last)
}

// delete removes a row, and reports whether there was one.
func (t *tree) delete(key []byte) (found bool) {
	if t.empty() {
		return false
	}
	at, p := t.find(key)
	i, found := t.search(p, key)
	if !found {
		return false
	}
	if p.count == 1 {
		t.rewrite(at.node, at.page, at.page+1, nil)
		return true
	}
	before := p.used()
	p.remove(i)
	mayBeDraining := i == 0 // A queue's first page will soon be empty anyway.
	if !mayBeDraining && p.used()/mergeStep != before/mergeStep {
		t.merge(at)
	}
	return true
}

// merge writes a page and its neighbours again, if that is likely to free enough of them.
func (t *tree) merge(at position) {
	from, to := t.around(at, mergeReach)
	used := 0
	for _, id := range t.nodes.items[at.node].items[from:to] {
		used += t.pool.page(id).used()
	}
	wanted := to - from - 1
	if t.isSmall() {
		wanted = (to - from) / 2
	}
	if used > wanted*(packedSize-leastRoom) {
		return
	}
	t.packer.rows.reset()
	t.gather(at.node, from, to)
	t.rewrite(at.node, from, to, t.packer.planEven(packedSize))
}

// around returns the pages [from, to) of a node that are within reach of one.
func (t *tree) around(at position, reach int) (from, to int) {
	size := 2*reach + 1
	to = min(max(at.page-reach, 0)+size, t.nodes.items[at.node].len())
	return max(to-size, 0), to
}

// gather gives the packer the rows of a node's pages [from, to).
func (t *tree) gather(node, from, to int) {
	for _, id := range t.nodes.items[node].items[from:to] {
		p := t.pool.page(id)
		t.packer.rows.addRows(t.pool, p, nil, 0, int(p.count))
	}
}

// gatherWith gives the packer the rows of a page, as they are after a write.
func (t *tree) gatherWith(p *page, w write) {
	rows := &t.packer.rows
	rows.addRows(t.pool, p, nil, 0, w.row)
	rows.add(nil, w.key, w.value)
	rest := w.row
	if w.replaces {
		rest++
	}
	rows.addRows(t.pool, p, nil, rest, int(p.count))
}

// rewrite replaces a node's pages [from, to) by planned ones, with the packer's rows.
func (t *tree) rewrite(node, from, to int, plan []shape) {
	pages := &t.nodes.items[node]
	b := pages.bound(from)
	for _, id := range pages.items[from:to] {
		t.pool.giveBack(id)
	}
	pages.remove(from, to)
	rows := &t.packer.rows
	first := 0
	for i, s := range plan {
		if i > 0 {
			b = boundBetween(rows.key(first-1), rows.key(first))
		}
		pages.insert(from+i, b, t.pool.write(rows, first, s))
		first += s.count
	}
	t.balance(node)
}

// balance splits a node that has too many pages, and joins one that has few to the node before.
func (t *tree) balance(n int) {
	pages := t.nodes.items[n]
	switch size := pages.len(); {
	case size == 0:
		t.nodes.remove(n, n+1)
	case size > mostPages:
		t.nodes.items[n] = pages.part(0, size/2)
		t.nodes.insert(n+1, pages.bound(size/2), pages.part(size/2, size))
	case n > 0 && size+t.nodes.items[n-1].len() <= mostPages/2:
		before := &t.nodes.items[n-1]
		before.insert(before.len(), t.nodes.bound(n), pages.items[0])
		for i := 1; i < size; i++ {
			before.insert(before.len(), pages.bound(i), pages.items[i])
		}
		t.nodes.remove(n, n+1)
	}
}
