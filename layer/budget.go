package layer

import (
	"errors"
	"fmt"
	"sort"
	"sync/atomic"
	"unsafe"
)

// DefaultIndexBudget is the most memory that Open spends on the indexes of one chain. Whoever made
// the layers may be hostile, and two stored bytes of an index can take 24 bytes of memory once
// decoded. docs/reference/layer-format.md says which chains fit.
const DefaultIndexBudget = 768 << 20

// ErrIndexTooLarge means that the indexes of a chain do not fit in their budget.
var ErrIndexTooLarge = errors.New("the indexes of the chain need too much memory")

// These are the costs, in bytes, that the parts of a decoded index count against the budget. A file
// costs more than the memory that it uses, so that the budget also limits how many files a restore
// can create.
const (
	extentCost = int64(unsafe.Sizeof(extent{}))
	chunkCost  = int64(unsafe.Sizeof(Chunk{}))
	fileCost   = 4 << 10
)

// A budget is shared by the readers of a chain's indexes, who charge it before
// they allocate. Nothing is given back, so a chain fits or does not, whatever
// the order in which its indexes arrive.
type budget struct {
	limit int64
	spent atomic.Int64
}

func (b *budget) charge(bytes int64) error {
	spent := b.spent.Add(bytes)
	if spent > b.limit {
		return fmt.Errorf("%w: more than %d MiB", ErrIndexTooLarge, b.limit>>20)
	}
	return nil
}

// cost returns what a reader is charged for the index.
func (x *index) cost() int64 {
	cost := x.tailSize + int64(len(x.chunks))*chunkCost + x.pages()*sumSize
	for _, v := range x.versions {
		cost += fileCost + int64(len(v.extents))*extentCost
	}
	return cost
}

// repeatsCost returns what an IndexPool is charged for the index beyond its cost. An extent can name
// the same chunks again in a few bytes, and whoever measures or merges the file must visit them all.
// So a repeated range, or one of an ancestor, costs as much as if it were stored again.
func (x *index) repeatsCost() int64 {
	chunkAt := func(at int64) int {
		return sort.Search(len(x.chunks), func(n int) bool { return x.chunks[n].start() > at })
	}
	var crossed, pointed int64
	for _, v := range x.versions {
		for _, e := range v.extents {
			switch {
			case e.at == zeros || e.end-e.start == BlockSize:
			case e.isOwn():
				crossed += int64(chunkAt(e.at+e.end-e.start-1) - chunkAt(e.at))
			default: // the ancestor's index may not have been read yet
				pointed += (e.end - e.start) / ChunkSize
			}
		}
		crossed = min(crossed, mostCrossed)
		pointed = min(pointed, mostCrossed)
	}
	return (max(0, crossed-int64(len(x.chunks))) + pointed) * chunkCost
}

// mostCrossed is more boundaries of chunks than any pool allows. It keeps sums of costs from overflowing.
const mostCrossed = 1 << 40

// PoolCost returns how much of an IndexPool the chain takes if it shares nothing. A nil Chain takes none.
func (c *Chain) PoolCost() int64 {
	if c == nil {
		return 0
	}
	var total int64
	for _, x := range c.indexes {
		total += x.cost() + x.repeats
	}
	return total
}

// IndexCost returns how much of the budget the chain's first layers take.
func (c *Chain) IndexCost(layers int) int64 {
	var total int64
	for _, x := range c.indexes[:layers] {
		total += x.cost()
	}
	return total
}
