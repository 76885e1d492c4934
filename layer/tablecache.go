package layer

import (
	"container/list"
	"context"
	"sync"
	"unsafe"
)

// A tableCache keeps the sumTables of stored layers between builds, within a limit that also covers those in use.
type tableCache struct {
	limit int64

	mu         sync.Mutex
	entries    map[string]*tableEntry // by Identity
	idle       list.List              // of the entries with no users, the longest unused first
	used, busy int64                  // the cost of all entries, and of those with users
}

type tableEntry struct {
	identity string
	cost     int64
	loaded   chan struct{} // closed once table is set
	table    *sumTable     // nil if it could not be loaded

	// These are guarded by the cache's lock.
	users int
	idle  *list.Element
}

func newTableCache(limit int64) *tableCache {
	return &tableCache{limit: limit, entries: map[string]*tableEntry{}}
}

func tableCost(blocks int64) int64 {
	const entryCost = 512
	return entryCost + blocks*sumSize + int64(slotsFor(int(blocks)))*int64(unsafe.Sizeof(sumSlot(0)))
}

// mostBlocks returns how many blocks one table may have. It leaves some room for others.
func (c *tableCache) mostBlocks() int64 {
	blocks := int64(maxRemembered)
	for blocks > 0 && tableCost(blocks) > c.limit-c.limit/5 {
		blocks /= 2
	}
	return blocks
}

// take returns a layer's entry, which the caller must give back. If there is none, and mayAdd is set, and there is
// room, it adds a new one, which the caller must also set. Otherwise it returns nil.
func (c *tableCache) take(identity string, blocks int64, mayAdd bool) (e *tableEntry, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e = c.entries[identity]
	isNew = e == nil
	if isNew {
		cost := tableCost(blocks)
		if !mayAdd || c.busy+cost > c.limit {
			return nil, false
		}
		for c.used+cost > c.limit {
			c.drop(c.idle.Remove(c.idle.Front()).(*tableEntry))
		}
		e = &tableEntry{identity: identity, cost: cost, loaded: make(chan struct{})}
		c.entries[identity] = e
		c.used += cost
	} else if e.users == 0 {
		c.idle.Remove(e.idle)
	}
	if e.users == 0 {
		c.busy += e.cost
	}
	e.users++
	return e, isNew
}

func (c *tableCache) give(e *tableEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e.users--
	if e.users > 0 {
		return
	}
	c.busy -= e.cost
	if e.table == nil {
		c.drop(e) // so that the next build tries again
	} else {
		e.idle = c.idle.PushBack(e)
	}
}

func (c *tableCache) drop(e *tableEntry) {
	delete(c.entries, e.identity)
	c.used -= e.cost
}

func (e *tableEntry) set(table *sumTable) {
	e.table = table
	close(e.loaded)
}

// await returns the table, or nil if it has failed or is not loaded when ctx ends.
func (e *tableEntry) await(ctx context.Context) *sumTable {
	select {
	case <-e.loaded:
	case <-ctx.Done():
	}
	select {
	case <-e.loaded:
		return e.table
	default:
		return nil
	}
}
