package arbiter

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
)

// A cache wraps an engine's shard, and remembers the rows that were recently read or committed
// (journal/hot-shard.md). It lasts for one epoch, during which nobody else can commit.
//
// Each key has one slot, which it shares with other keys. The cache never has an older row than the
// engine, because a slot is not used from just before a commit writes to one of its keys until that
// commit is known to have succeeded.
type cache struct {
	engine.Shard
	tables [256][]atomic.Pointer[cached] // the slots of each table, by a key's first byte
	// keepsWrites says which tables also cache the rows that are committed. The others cache only
	// the rows that are read.
	keepsWrites [256]bool
}

// A cached is the content of a slot. It is a row or, if it has no key, a placeholder that keeps the
// slot out of use during a commit. A slot never gets the same pointer twice, so a successful
// compare-and-swap shows that the slot has not changed in between.
type cached struct {
	data  []byte // the key followed by the value, which saves an allocation
	split int    // the length of the key
	found bool   // false if the engine has no such row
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

// Get reads a row, from the cache if possible. The caller must not modify the value.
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
		// The swap fails if a commit has taken the slot since it was loaded.
		slot.CompareAndSwap(before, newCached(key, value, found))
	}
	return value, found, err
}

// Commit starts a commit, and keeps the slots of its rows out of use until it has succeeded. The
// batch must have each key only once, as those of an Order do.
func (c *cache) Commit(guard engine.Guard, batch *engine.Batch) func() error {
	inFlight := new(cached)
	c.eachRow(batch, func(_ engine.Op, key, _ []byte) { c.slot(key).Store(inFlight) })
	wait := c.Shard.Commit(guard, batch)
	return func() error {
		if err := wait(); err != nil {
			return err
		}
		vacant := newCached([]byte{0}, nil, false) // No table has this key.
		c.eachRow(batch, func(op engine.Op, key, value []byte) {
			row := vacant
			if c.keepsWrites[key[0]] {
				row = newCached(key, value, op == engine.Put)
			}
			c.slot(key).CompareAndSwap(inFlight, row) // This fails if a later commit has taken the slot.
		})
		return nil
	}
}

// eachRow visits those rows of a batch whose tables are cached.
func (c *cache) eachRow(batch *engine.Batch, visit func(op engine.Op, key, value []byte)) {
	// The only possible error is a corrupt batch, and the engine refuses that.
	_ = batch.Each(func(op engine.Op, key, value []byte) error {
		if c.tables[key[0]] != nil {
			visit(op, key, value)
		}
		return nil
	})
}
