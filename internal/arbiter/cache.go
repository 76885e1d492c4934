package arbiter

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
)

// A cache is an engine's shard that remembers the rows it has lately read or
// committed (journal/hot-shard.md). That is sound for one epoch, in which nobody
// else can commit. A row is never older in the cache than in the engine, because
// its slot is out of use from before its commit starts until that is known to
// have landed.
type cache struct {
	engine.Shard
	tables [256][]atomic.Pointer[cached] // by a key's first byte
	// keepsWrites says which tables keep the rows that are committed, and not only those that are read.
	keepsWrites [256]bool
}

// A cached is a row, or with no key the mark of a commit in flight. A slot
// never has the same one twice.
type cached struct {
	data  []byte // the key and then the value; one object less for the garbage collector
	split int
	found bool
}

func newCached(key, value []byte, found bool) *cached {
	return &cached{slices.Concat(key, value), len(key), found}
}

func (c *cached) isOf(key []byte) bool { return c != nil && bytes.Equal(c.data[:c.split], key) }

func newCache(shard engine.Shard, slots int) *cache {
	c := &cache{Shard: shard}
	for _, table := range slices.Concat(schema.Reread, schema.ReadAhead) {
		c.keepsWrites[table] = slices.Contains(schema.Reread, table)
		c.tables[table] = make([]atomic.Pointer[cached], max(slots, 1))
	}
	return c
}

// slot returns nil for a row that is never cached.
func (c *cache) slot(key []byte) *atomic.Pointer[cached] {
	if slots := c.tables[key[0]]; slots != nil {
		return &slots[xxhash.Sum64(key)%uint64(len(slots))]
	}
	return nil
}

// has reports whether a row of a cached table is in its slot.
func (c *cache) has(key []byte) bool { return c.slot(key).Load().isOf(key) }

// Get shares its values, which callers only read.
func (c *cache) Get(key []byte) ([]byte, bool, error) {
	slot := c.slot(key)
	if slot == nil {
		return c.Shard.Get(key)
	}
	before := slot.Load()
	if before.isOf(key) {
		return before.data[before.split:], before.found, nil
	}
	value, found, err := c.Shard.Get(key)
	if err == nil && (before == nil || before.split > 0) {
		slot.CompareAndSwap(before, newCached(key, value, found)) // fails if a commit has begun since
	}
	return value, found, err
}

// Commit expects what an Order writes: each key once.
func (c *cache) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	inFlight := new(cached)
	c.eachRow(batch, func(_ engine.Op, key, _ []byte) { c.slot(key).Store(inFlight) })
	wait := c.Shard.Commit(guard, batch)
	return func() error {
		if err := wait(); err != nil {
			return err
		}
		vacant := newCached([]byte{0}, nil, false) // no table has this key
		c.eachRow(batch, func(op engine.Op, key, value []byte) {
			row := vacant
			if c.keepsWrites[key[0]] {
				row = newCached(key, value, op == engine.Put)
			}
			c.slot(key).CompareAndSwap(inFlight, row) // fails if a later commit has begun
		})
		return nil
	}
}

func (c *cache) eachRow(batch *engine.Batch, visit func(op engine.Op, key, value []byte)) {
	_ = batch.Each(func(op engine.Op, key, value []byte) error { // the engine refuses a corrupt batch
		if c.tables[key[0]] != nil {
			visit(op, key, value)
		}
		return nil
	})
}
