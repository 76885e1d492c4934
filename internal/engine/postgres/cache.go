package postgres

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
)

const (
	// entryCost is about what a row or a span takes besides its bytes.
	entryCost = 64
	// run is how many rows are evicted, or copied for a scan, at a time.
	run = 64
)

// A cache has every row in some spans of keys, so it also knows which keys do
// not exist. That matters, because an arbiter reads one row at a time, and many
// of its reads are to make sure that a token is new or a holder not fenced.
//
// It is exact, since nobody else writes during an epoch. A nil cache knows
// nothing. It is not safe for concurrent use, except for get.
type cache struct {
	rows  btree.Map[string, string]
	spans btree.Map[string, string] // maps the start of each span to its end; no two spans touch

	size, budget int
	hand         string // the key at which eviction continues
}

func newCache(budget int) *cache { return &cache{budget: budget} }

func cost(a, b string) int { return len(a) + len(b) + entryCost }

// spanAt returns the last span that starts at or before a key, or two empty strings.
func (c *cache) spanAt(key string) (from, to string) {
	c.spans.Descend(key, func(f, t string) bool {
		from = f
		to = t
		return false
	})
	return from, to
}

func (c *cache) get(key string) (value string, found, known bool) {
	if c == nil {
		return "", false, false
	}
	value, found = c.rows.Get(key)
	if found {
		return value, true, true
	}
	_, to := c.spanAt(key)
	return "", false, key < to
}

// scan returns the rows of a range as they are now, or nil unless it has them all.
func (c *cache) scan(from, to string) iter.Seq[row] {
	if c == nil {
		return nil
	}
	if _, end := c.spanAt(from); end < to {
		return nil
	}
	if rows := first(&c.rows, from, to); len(rows) < run {
		return slices.Values(rows)
	}
	// Copying the tree is free now, but makes the next writes slow, so it is done only for a long
	// scan.
	view := c.rows.Copy()
	return func(yield func(row) bool) {
		view.Ascend(from, func(key, value string) bool { return key < to && yield(row{key, value}) })
	}
}

// first returns up to a run of a tree's entries in a range.
func first(tree *btree.Map[string, string], from, to string) (rows []row) {
	tree.Ascend(from, func(key, value string) bool {
		if key < to {
			rows = append(rows, row{key, value})
		}
		return key < to && len(rows) < run
	})
	return rows
}

// fill records that these are all the rows of a range.
func (c *cache) fill(from, to string, rows []row) {
	c.cover(from, to)
	for _, r := range rows {
		c.set(&c.rows, r.key, r.value)
	}
	c.evict()
}

func (c *cache) apply(writes []write) {
	for _, w := range writes {
		switch w.op {
		case engine.Put:
			if _, to := c.spanAt(w.key); to <= w.key {
				c.cover(w.key, successor(w.key))
			}
			c.set(&c.rows, w.key, w.value)
		case engine.Delete:
			c.remove(&c.rows, w.key)
			if to, _ := c.spans.Get(w.key); to == successor(w.key) {
				c.remove(&c.spans, w.key) // few deleted keys are asked for again
			}
		}
	}
	c.evict()
}

// cover adds a span, and merges it with those that it touches.
func (c *cache) cover(from, to string) {
	if start, end := c.spanAt(from); end >= from && end != "" {
		from = start
	}
	for {
		start, end := c.spanAt(to)
		if start < from || end == "" {
			break
		}
		to = max(to, end)
		c.remove(&c.spans, start)
	}
	c.set(&c.spans, from, to)
}

// evict removes rows until the cache fits its budget. It cycles through the keys in order. That is
// no better than evicting at random, but it adds no cost to reads, and a hot row is back after one
// round trip.
func (c *cache) evict() {
	for c.size > c.budget {
		var from, to string
		c.spans.Ascend(c.hand, func(f, t string) bool {
			from = f
			to = t
			return false
		})
		c.hand = to
		if to == "" {
			continue
		}
		c.remove(&c.spans, from)
		rows := first(&c.rows, from, to)
		for _, r := range rows {
			c.remove(&c.rows, r.key)
		}
		if len(rows) == run {
			c.hand = successor(rows[run-1].key)
			if c.hand < to {
				c.set(&c.spans, c.hand, to)
			}
		}
	}
}

func (c *cache) set(tree *btree.Map[string, string], key, value string) {
	if old, had := tree.Set(key, value); had {
		c.size -= cost(key, old)
	}
	c.size += cost(key, value)
}

func (c *cache) remove(tree *btree.Map[string, string], key string) {
	if old, had := tree.Delete(key); had {
		c.size -= cost(key, old)
	}
}
