package layer

import (
	"context"
	"sync"
	"time"
)

const (
	// A build loads at most freeSums bytes of its ancestors' sums, and one more for each byte of its own data. So
	// looking for pointers never costs much more than the build itself. Tables that are in memory do not count.
	freeSums = 1 << 20
	// sumsPatience is how long a build waits for those sums. Without them it only stores more.
	sumsPatience = 5 * time.Second
	// tablesWithoutPool is the memory for the tables of a build whose parent has no IndexPool.
	tablesWithoutPool = 128 << 20
)

// knownBlocks finds the blocks of a new layer in its ancestors.
//
// It finds only those that the parent's files have. So a layer's size tells whoever chose its content nothing about
// bytes that were overwritten or removed, and a layer never brings dead bytes back to life.
type knownBlocks struct {
	cache     *tableCache
	ancestors []knownAncestor // root first
}

type knownAncestor struct {
	depth   int
	visible blockSet
	entry   *tableEntry
	table   *sumTable // nil if it could not be loaded
}

// loadKnownBlocks never fails. It leaves out an ancestor that is in doubt, or whose sums are too many, late or damaged.
func (job *buildJob) loadKnownBlocks(ctx context.Context) *knownBlocks {
	parent := job.Parent
	if parent == nil || job.dataSize == 0 {
		return &knownBlocks{}
	}
	k := &knownBlocks{cache: newTableCache(tablesWithoutPool)}
	if parent.options.Pool != nil {
		k.cache = parent.options.Pool.tables
	}
	ctx, cancel := context.WithTimeout(ctx, sumsPatience)
	defer cancel()
	allowance := freeSums + job.dataSize
	var loading sync.WaitGroup
	for depth, usage := range parent.Usage()[:parent.Depth()-job.Replaced] {
		blocks := min(parent.indexes[depth].blocks, k.cache.mostBlocks())
		hasLiveBlocks := blocks > 0 && usage.Visible > 0
		if !hasLiveBlocks || parent.doubts(depth) {
			continue
		}
		entry, isNew := k.cache.take(Identity(parent.source.Chain()[depth]), blocks, blocks*sumSize <= allowance)
		if isNew {
			allowance -= blocks * sumSize
			loading.Go(func() { entry.set(parent.loadTable(ctx, depth, blocks)) })
		}
		if entry != nil {
			k.ancestors = append(k.ancestors, knownAncestor{depth: depth, visible: parent.visible[depth], entry: entry})
		}
	}
	loading.Wait()
	for i := range k.ancestors {
		k.ancestors[i].table = k.ancestors[i].entry.await(ctx)
	}
	return k
}

// loadTable returns a table of a layer's first blocks, or nil if their sums cannot be read.
func (c *Chain) loadTable(ctx context.Context, depth int, blocks int64) *sumTable {
	table := newSumTable(int(blocks))
	table.sums = table.sums[:blocks]
	wanted := make([][]sumsWanted, depth+1)
	for first := int64(0); first < blocks; first += sumsPerPage {
		wanted[depth] = append(wanted[depth], sumsWanted{page: first / sumsPerPage, into: table.sums[first:min(first+sumsPerPage, blocks)]})
	}
	if err := c.readAllSums(ctx, wanted); err != nil {
		return nil
	}
	table.fillSlots(0)
	return table
}

// rememberLastLayer gives the pool the table of a layer that this process has built. The next build would otherwise wait for it.
func (c *Chain) rememberLastLayer(sums []Sum) {
	if c.options.Pool == nil || len(sums) == 0 {
		return
	}
	tables := c.options.Pool.tables
	blocks := min(int64(len(sums)), tables.mostBlocks())
	entry, isNew := tables.take(Identity(c.source.Chain()[c.Depth()-1]), blocks, true)
	if isNew {
		table := newSumTable(int(blocks))
		table.sums = append(table.sums, sums[:blocks]...)
		table.fillSlots(0)
		entry.set(table)
	}
	if entry != nil {
		tables.give(entry)
	}
}

// point gives a pointer to each block that lacks one and that an ancestor has. It is safe for concurrent use.
func (k *knownBlocks) point(blocks []pendingBlock) {
	for _, a := range k.ancestors {
		if a.table == nil {
			continue
		}
		a.table.warm(blocks)
		for i := range blocks {
			if blocks[i].pointer != 0 {
				continue
			}
			if number, found := a.table.find(blocks[i].sum); found && a.visible.has(number) {
				blocks[i].pointer = pointerTo(a.depth, int64(number)*BlockSize)
			}
		}
	}
}

func (k *knownBlocks) release() {
	for _, a := range k.ancestors {
		k.cache.give(a.entry)
	}
}
