package tables

import (
	"slices"
	"sort"
)

// indexBytesPerPage is what a page is taken to cost on Go's heap, for its entry in an index.
const indexBytesPerPage = 32

// A bound is the lowest key of a range. Its head is usually enough to divide it from the range
// before. If not, it also has the whole key.
type bound struct {
	head uint64
	key  string
}

// boundBetween returns a bound that is above one key, and not above the next.
func boundBetween(before, first []byte) bound {
	if head(before) != head(first) {
		return bound{head: head(first)}
	}
	return bound{head(first), string(first)}
}

// An index divides keys into ranges, and has an item for each. The first range has no lower end,
// whatever its bound says.
type index[T any] struct {
	heads []uint64
	items []T
	keys  []boundKey // nil as long as no bound has needed a key
}

// A boundKey is the key of a bound. Its second head decides most comparisons, and spares them a wait for the text.
type boundKey struct {
	secondHead uint64
	text       string
}

func secondHead(key []byte) uint64 { return head(key[min(len(key), 8):]) }

func (x *index[T]) len() int { return len(x.items) }

// find returns the range of a key, given its head. The index is not empty.
func (x *index[T]) find(wanted uint64, key []byte) int {
	heads := x.heads
	i := len(heads) - 1
	if heads[i] < wanted { // Most tables grow at their end.
		return i
	}
	n := len(heads)
	for n > 2*probes { // as in page.searchHeads
		step := n / (probes + 1)
		passed := 0
		for j := 1; j <= probes; j++ {
			passed += ifBelow(wanted, heads[i-j*step+1], step)
		}
		i -= passed
		n -= probes * step
	}
	for ; n > 1; n -= n / 2 {
		i -= ifBelow(wanted, heads[i-n/2+1], n/2)
	}
	if heads[i] != wanted || x.keys == nil {
		return i
	}
	second := secondHead(key)
	return sort.Search(i, func(j int) bool {
		if heads[j+1] != wanted {
			return false
		}
		next := &x.keys[j+1]
		if next.secondHead != second {
			return next.secondHead > second
		}
		return next.text > string(key)
	})
}

func (x *index[T]) bound(i int) bound {
	if x.keys == nil {
		return bound{head: x.heads[i]}
	}
	return bound{x.heads[i], x.keys[i].text}
}

func (x *index[T]) insert(i int, b bound, item T) {
	if b.key != "" && x.keys == nil {
		x.keys = make([]boundKey, x.len())
	}
	if x.keys != nil {
		x.keys = slices.Insert(x.keys, i, boundKey{secondHead([]byte(b.key)), b.key})
	}
	x.heads = slices.Insert(x.heads, i, b.head)
	x.items = slices.Insert(x.items, i, item)
}

// remove gives the ranges [from, to) to their neighbour.
func (x *index[T]) remove(from, to int) {
	if x.keys != nil {
		x.keys = slices.Delete(x.keys, from, to)
	}
	x.heads = slices.Delete(x.heads, from, to)
	x.items = slices.Delete(x.items, from, to)
}

// part returns a copy of the ranges [from, to).
func (x *index[T]) part(from, to int) index[T] {
	part := index[T]{heads: slices.Clone(x.heads[from:to]), items: slices.Clone(x.items[from:to])}
	if x.keys != nil {
		part.keys = slices.Clone(x.keys[from:to])
	}
	return part
}
