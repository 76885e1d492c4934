package arbiter

import (
	"bytes"
	"maps"

	"github.com/tidwall/btree"

	"github.com/tidemark/tidemark/internal/engine"
)

// A write is a change that has been decided, and is not known to be committed.
type write struct {
	value   []byte
	deleted bool
	seq     uint64 // the number of its group
}

// largeGroup is a number of writes that a group exceeds only if the shard is overloaded, or is
// being filled in bulk.
const largeGroup = 4096

// An undo restores one key if its decision fails half way.
type undo struct {
	key    string
	before write
	had    bool
}

// An overlay shows the engine's rows with the uncommitted writes on top, so that a decision can
// build on earlier ones without waiting for their commit.
type overlay struct {
	committed engine.Reader
	// writes has a map for each table, so that a scan need not go through the others.
	writes [256]map[string]write
	// sorted has the keys of the writes in order, for the tables that were scanned since the last
	// cut. Most writes go to tables that are seldom scanned, and need no sorting.
	sorted map[byte]*btree.Set[string]
	seq    uint64 // the number of the open group
	undos  []undo // how to undo the decision that is running
}

func (o *overlay) Get(key []byte) ([]byte, bool, error) {
	if w, found := o.writes[key[0]][string(key)]; found {
		return w.value, !w.deleted, nil
	}
	return o.committed.Get(key)
}

// Scan merges the committed rows with the uncommitted writes, in the order of their keys.
func (o *overlay) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if string(from) >= string(to) {
		return nil
	}
	it := o.keysIn(from, to).Iter()
	valid := it.Seek(string(from))
	going := true
	// next visits the write under the iterator, and moves on.
	next := func() {
		if w := o.writes[it.Key()[0]][it.Key()]; !w.deleted {
			going = visit([]byte(it.Key()), w.value)
		}
		valid = it.Next()
	}
	err := o.committed.Scan(from, to, func(key, value []byte) bool {
		for going && valid && it.Key() < string(key) {
			next()
		}
		switch {
		case !going:
		case valid && it.Key() == string(key):
			next()
		default:
			going = visit(key, value)
		}
		return going
	})
	for err == nil && going && valid && it.Key() < string(to) {
		next()
	}
	return err
}

// Uncommitted implements schema.Rows.
func (o *overlay) Uncommitted(from, to []byte) bool {
	it := o.keysIn(from, to).Iter()
	return it.Seek(string(from)) && it.Key() < string(to)
}

// keysIn returns the keys of all writes in [from, to), and perhaps of others too.
func (o *overlay) keysIn(from, to []byte) *btree.Set[string] {
	keys := new(btree.Set[string])
	oneTable := len(from) > 0 && (to[0] == from[0] || len(to) == 1 && to[0] == from[0]+1)
	if !oneTable {
		for _, table := range o.writes {
			for key := range table {
				keys.Insert(key)
			}
		}
		return keys
	}
	if known := o.sorted[from[0]]; known != nil {
		return known
	}
	for key := range o.writes[from[0]] {
		keys.Insert(key)
	}
	if o.sorted == nil {
		o.sorted = map[byte]*btree.Set[string]{}
	}
	o.sorted[from[0]] = keys
	return keys
}

func (o *overlay) Put(key, value []byte) {
	o.set(string(key), write{value: bytes.Clone(value), seq: o.seq})
}
func (o *overlay) Delete(key []byte) { o.set(string(key), write{deleted: true, seq: o.seq}) }

func (o *overlay) set(key string, w write) {
	if o.writes[key[0]] == nil {
		o.writes[key[0]] = map[string]write{}
	}
	before, had := o.writes[key[0]][key]
	o.writes[key[0]][key] = w
	o.undos = append(o.undos, undo{key, before, had})
	if keys := o.sorted[key[0]]; keys != nil && !had {
		keys.Insert(key)
	}
}

func (o *overlay) drop(key string) {
	delete(o.writes[key[0]], key)
	if keys := o.sorted[key[0]]; keys != nil {
		keys.Delete(key)
	}
}

// keep ends a decision that has succeeded. It appends to keys each key that the decision was the
// first in its group to write.
func (o *overlay) keep(keys []string) []string {
	for _, u := range o.undos {
		if !u.had || u.before.seq != o.seq {
			keys = append(keys, u.key)
		}
	}
	o.undos = o.undos[:0]
	return keys
}

// rollBack ends a decision as if it had never started.
func (o *overlay) rollBack() {
	for i := len(o.undos) - 1; i >= 0; i-- {
		if u := o.undos[i]; u.had {
			o.writes[u.key[0]][u.key] = u.before
		} else {
			o.drop(u.key)
		}
	}
	o.undos = o.undos[:0]
}

// cut adds the latest write to each of the open group's keys to a batch, and opens the next group.
func (o *overlay) cut(keys []string, batch *engine.Batch) {
	for _, key := range keys {
		if w := o.writes[key[0]][key]; w.deleted {
			batch.Add(engine.Delete, []byte(key), nil)
		} else {
			batch.Add(engine.Put, []byte(key), w.value)
		}
	}
	o.seq++
	clear(o.sorted)
}

// forget drops the writes of a group that has been committed, except where a later group has
// written the same key.
func (o *overlay) forget(keys []string, seq uint64) {
	for _, key := range keys {
		if o.writes[key[0]][key].seq == seq {
			o.drop(key)
		}
	}
	// A Go map never shrinks, and iterating over one takes as long as when it was largest. So the
	// maps are made anew after a large group.
	if len(keys) > largeGroup {
		for table, writes := range o.writes {
			o.writes[table] = maps.Collect(maps.All(writes))
		}
	}
}
