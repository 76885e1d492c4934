package writeback

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

const (
	chunkSize = 256 << 10
	// entryOverhead is an entry's share of a tree whose nodes are half full.
	entryOverhead = 64
	// stride is how many writes a cursor takes at a time.
	stride = 32
	// headSize is how many bytes of a key are known without the arena: one from its table, and the
	// rest from its entry.
	headSize = 1 + 24
)

// A write is a key's last change.
type write struct {
	key, value []byte
	deleted    bool
	// undoesPut marks a deletion that replaced a put in the same buffer. Such a row may never have reached the disk.
	undoesPut bool
}

// In an arena, a write's kind comes first.
const (
	kindPut byte = iota
	kindDelete
	kindUndoPut
)

// An entry is a write's item in a tree. It has no pointers, because with them Go's garbage
// collection cycles became long enough to determine the p99 latency of grants.
type entry struct {
	head          [3]uint64 // the key after its first byte, which decides nearly every comparison
	chunk, offset uint32    // chunk 0 sorts before every write with the same head
}

func firstAt(key []byte) entry {
	var head [headSize]byte
	copy(head[:], key)
	be := binary.BigEndian
	return entry{head: [3]uint64{be.Uint64(head[1:]), be.Uint64(head[9:]), be.Uint64(head[17:])}}
}

// An arena has the bytes of writes. One goroutine may add while others read.
type arena struct {
	chunks atomic.Pointer[[][]byte]
	free   []byte // the end of the last chunk
	size   int
}

func (a *arena) add(w write) entry {
	var chunks [][]byte
	if known := a.chunks.Load(); known != nil {
		chunks = *known
	}
	if most := len(w.key) + len(w.value) + 1 + 2*binary.MaxVarintLen32; most > len(a.free) {
		a.free = make([]byte, max(most, min(a.size, chunkSize)))
		grown := append(chunks, a.free)
		a.chunks.Store(&grown)
		chunks = grown
	}
	e := firstAt(w.key)
	e.chunk = uint32(len(chunks))
	e.offset = uint32(len(chunks[len(chunks)-1]) - len(a.free))
	kind := kindPut
	if w.deleted {
		kind = kindDelete
	}
	added := append(a.free[:0], kind)
	added = binary.AppendUvarint(added, uint64(len(w.key)))
	added = binary.AppendUvarint(added, uint64(len(w.value)))
	added = append(append(added, w.key...), w.value...)
	a.free = a.free[len(added):]
	a.size = a.size + len(added)
	return e
}

func (a *arena) bytesAt(e entry) []byte { return (*a.chunks.Load())[e.chunk-1][e.offset:] }

func (a *arena) read(e entry) write {
	data := a.bytesAt(e)
	kind := data[0]
	data = data[1:]
	split, n := binary.Uvarint(data)
	size, m := binary.Uvarint(data[n:])
	data = data[n+m:]
	return write{key: data[:split:split], value: data[split:][:size], deleted: kind != kindPut, undoesPut: kind == kindUndoPut}
}

// before orders the entries of one table.
func (a *arena) before(x, y entry) bool {
	for i := range x.head {
		if x.head[i] != y.head[i] {
			return x.head[i] < y.head[i]
		}
	}
	if x.chunk == 0 || y.chunk == 0 {
		return x.chunk < y.chunk
	}
	return bytes.Compare(a.read(x).key, a.read(y).key) < 0
}

// A buffer is an ordered set of writes. Keys with the same first byte make a
// table, which has a tree of its own. A writer must exclude readers.
type buffer struct {
	arena   *arena
	tables  [256]*btree.BTreeG[entry]
	entries int

	copying sync.Mutex // needed because copying a tree modifies it
}

func newBuffer() *buffer { return &buffer{arena: new(arena)} }

func (b *buffer) size() int { return b.arena.size + b.entries*entryOverhead }

func (b *buffer) set(w write, hint *btree.PathHint) {
	table := &b.tables[w.key[0]]
	if *table == nil {
		*table = btree.NewBTreeGOptions(b.arena.before, btree.Options{NoLocks: true})
	}
	added := b.arena.add(w)
	old, replaced := (*table).SetHint(added, hint)
	if !replaced {
		b.entries++
	} else if w.deleted && b.arena.bytesAt(old)[0] != kindDelete {
		b.arena.bytesAt(added)[0] = kindUndoPut // no reader has seen it yet
	}
}

// forget leaves no trace of a key in the trees.
func (b *buffer) forget(key []byte) {
	if table := b.tables[key[0]]; table != nil {
		if _, found := table.Delete(b.arena.add(write{key: key})); found {
			b.entries--
		}
	}
}

// pivot returns where to start looking for a key. Long keys, such as names, may all have the same
// head, so for those it does a binary search instead of leaving a linear scan to the caller.
func (b *buffer) pivot(key []byte) entry {
	if len(key) <= headSize || b.tables[key[0]] == nil {
		return firstAt(key)
	}
	table := b.tables[key[0]]
	e, _ := table.GetAt(sort.Search(table.Len()-1, func(i int) bool {
		e, _ := table.GetAt(i)
		return bytes.Compare(b.arena.read(e).key, key) >= 0
	}))
	return e
}

func (b *buffer) get(key []byte) (last write, found bool) {
	table := b.tables[key[0]]
	head := firstAt(key).head
	if table != nil {
		table.Ascend(b.pivot(key), func(e entry) bool {
			if e.head != head {
				return false
			}
			w := b.arena.read(e)
			order := bytes.Compare(w.key, key)
			if order == 0 {
				last = w
				found = true
			}
			return order < 0
		})
	}
	return last, found
}

// A span is the keys in [from, to). A nil to has no bound.
type span struct {
	from, to []byte
}

// tables returns the first and the last table that the span may touch.
func (s span) tables() (first, last int) {
	last = 255
	if len(s.to) > 0 {
		last = int(s.to[0])
	}
	if len(s.from) > 0 {
		first = int(s.from[0])
	}
	return first, last
}

// copy returns a buffer whose writes in a span never change. It takes no time,
// but the next write to each node of those trees must then copy that node.
func (b *buffer) copy(s span) *buffer {
	b.copying.Lock()
	defer b.copying.Unlock()
	c := &buffer{arena: b.arena}
	for i, last := s.tables(); i <= last; i++ {
		if b.tables[i] != nil {
			c.tables[i] = b.tables[i].Copy()
		}
	}
	return c
}

// A cursor walks a span of a buffer as it was when the cursor was made.
type cursor struct {
	writes []write
	next   int

	// These fields let the cursor continue after a full stride. Few spans have that many writes.
	rest  *buffer
	span  span
	pivot entry
}

func (b *buffer) cursor(s span) cursor {
	c := cursor{span: s, pivot: b.pivot(s.from)}
	c.fill(b)
	if len(c.writes) == stride {
		c.rest = b.copy(s)
	}
	return c
}

func (c *cursor) fill(b *buffer) {
	c.writes = c.writes[:0]
	c.next = 0
	start := c.pivot
	for i, last := c.span.tables(); i <= last && len(c.writes) < stride; i++ {
		// Only the first table starts at the pivot.
		from := start
		start = entry{}
		if b.tables[i] == nil {
			continue
		}
		b.tables[i].Ascend(from, func(e entry) bool {
			w := b.arena.read(e)
			if c.span.to != nil && bytes.Compare(w.key, c.span.to) >= 0 {
				return false
			}
			if bytes.Compare(w.key, c.span.from) >= 0 {
				c.writes = append(c.writes, w)
				c.pivot = e
			}
			return len(c.writes) < stride
		})
	}
}

// write returns nil at the end.
func (c *cursor) write() *write {
	if c.next == stride {
		c.span.from = append(c.writes[stride-1].key, 0)
		c.fill(c.rest)
	}
	if c.next == len(c.writes) {
		return nil
	}
	return &c.writes[c.next]
}
