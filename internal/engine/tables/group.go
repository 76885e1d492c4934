package tables

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// A group has the changes of one of an overlay's batches. It lasts for milliseconds, and usually has a few
// dozen changes in each table, so packing them into pages would not pay. Each write is appended to a log,
// and each table has a sorted list of its keys' last writes.
type group struct {
	log    []byte
	tables [][]logged // by the first byte of their keys
	rows   int
}

// A logged is the place of a write in its group's log. That has the lengths of the key and of the change, and then those two.
type logged struct {
	head uint64 // of the key without its table's letter
	at   int
}

// unlogged is the place of no write.
const unlogged = -1

// mostKeptBytes is the largest log whose memory is kept for another group.
const mostKeptBytes = 1 << 20

func (g *group) read(at int) (key, change []byte) {
	const lengthsSize = 8
	keyLen := binary.LittleEndian.Uint32(g.log[at:])
	changeLen := binary.LittleEndian.Uint32(g.log[at+4:])
	both := g.log[at+lengthsSize:]
	return both[:keyLen:keyLen], both[keyLen:][:changeLen:changeLen]
}

// search returns a key's table, and the first of its writes that is not below the key.
func (g *group) search(key []byte) (writes []logged, i int, found bool) {
	if len(key) == 0 || int(key[0]) >= len(g.tables) {
		return nil, 0, false
	}
	writes = g.tables[key[0]]
	if len(writes) == 0 {
		return writes, 0, false
	}
	wanted := head(key[1:])
	for n := len(writes); n > 1; n -= n / 2 {
		i += ifBelow(writes[i+n/2-1].head, wanted, n/2)
	}
	i += ifBelow(writes[i].head, wanted, 1)
	if i == len(writes) || writes[i].head != wanted {
		return writes, i, false
	}
	tied := writes[i:]
	more, found := sort.Find(len(tied), func(j int) int {
		if tied[j].head != wanted {
			return -1
		}
		other, _ := g.read(tied[j].at)
		return bytes.Compare(key, other)
	})
	return writes, i + more, found
}

func (g *group) find(key []byte) (change []byte, found bool) {
	writes, i, found := g.search(key)
	if found {
		_, change = g.read(writes[i].at)
	}
	return change, found
}

// An undo has the places of a write, and of the one that it has replaced.
type undo struct{ at, replaced int }

func (g *group) write(key, value []byte, present bool) undo {
	u := undo{at: len(g.log), replaced: unlogged}
	g.log = binary.LittleEndian.AppendUint64(g.log, uint64(len(key)))
	g.log = append(g.log, key...)
	changeAt := len(g.log)
	g.log = appendChange(g.log, value, present)
	binary.LittleEndian.PutUint32(g.log[u.at+4:], uint32(len(g.log)-changeAt))

	writes, i, found := g.search(key)
	if found {
		u.replaced = writes[i].at
		writes[i].at = u.at
		return u
	}
	missing := max(int(key[0])+1-len(g.tables), 0)
	g.tables = append(g.tables, make([][]logged, missing)...)
	g.tables[key[0]] = slices.Insert(writes, i, logged{head(key[1:]), u.at})
	g.rows++
	return u
}

// undo takes back the last write.
func (g *group) undo(u undo) {
	key, _ := g.read(u.at)
	writes, i, _ := g.search(key)
	if u.replaced == unlogged {
		g.tables[key[0]] = slices.Delete(writes, i, i+1)
		g.rows--
	} else {
		writes[i].at = u.replaced
	}
	g.log = g.log[:u.at]
}

// from yields the last change of each key from one on, in order.
func (g *group) from(first []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, change []byte) bool) {
		_, skipped, _ := g.search(first)
		table := 0
		if len(first) > 0 {
			table = min(int(first[0]), len(g.tables))
		}
		for _, writes := range g.tables[table:] {
			for _, w := range writes[skipped:] {
				if !yield(g.read(w.at)) {
					return
				}
			}
			skipped = 0
		}
	}
}

// next returns the first key from one on that has been written, or nil.
func (g *group) next(first []byte) []byte {
	for key := range g.from(first) {
		return key
	}
	return nil
}

// collect is as in a forest.
func (g *group) collect(list *rowList, s span, limit int) (more bool) {
	list.reset()
	for key, change := range g.from(s.from) {
		if !s.endsAfter(key) {
			break
		}
		if list.len() == limit || len(list.data) >= chunkBytes {
			return true
		}
		list.add(nil, key, change)
	}
	return false
}

func (g *group) clear() {
	g.rows = 0
	g.log = g.log[:0]
	for table := range g.tables {
		g.tables[table] = g.tables[table][:0]
	}
	if cap(g.log) > mostKeptBytes {
		*g = group{}
	}
}
