package cache

import (
	"container/list"
	"sync"

	"github.com/tidemark/tidemark/internal/base/buffers"
	"github.com/tidemark/tidemark/layer"
)

// A chunkID names a chunk. A pointer would keep the whole of its layer's index alive.
type chunkID struct {
	object objectID
	offset int64
}

// maxSpent is how many spent chunks are kept, for relatives that read them at about the same time.
const maxSpent = 64

// A chunkCache has the verified, decoded chunks that were used last.
type chunkCache struct {
	limit int64

	mu      sync.Mutex
	entries map[chunkID]*list.Element
	used    list.List // of decodedChunk, the latest first
	// spent has those that probably will not be read again. Reusing their buffers soon spares the process fresh memory.
	spent list.List
	size  int64
}

type decodedChunk struct {
	id   chunkID
	data []byte // from buffers.Take
}

func newChunkCache(limit int64) *chunkCache {
	return &chunkCache{limit: limit, entries: map[chunkID]*list.Element{}}
}

func (c *Chain) idOf(chunk *layer.Chunk) chunkID {
	return chunkID{c.objects[chunk.Layer()].id, chunk.Offset}
}

// read fills p from a chunk, beginning at an offset, and reports whether the cache has it.
func (c *chunkCache) read(id chunkID, p []byte, skip int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[id]
	if entry == nil {
		return false
	}
	c.used.MoveToFront(entry)
	copy(p, entry.Value.(decodedChunk).data[skip:])
	return true
}

// add keeps a copy of data.
func (c *chunkCache) add(id chunkID, data []byte) {
	data = append(buffers.Take(int64(len(data)))[:0], data...)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[id] != nil {
		return
	}
	c.entries[id] = c.used.PushFront(decodedChunk{id, data})
	c.size += int64(cap(data))
	for c.size > c.limit && c.spent.Len() > 0 {
		c.dropOldest(&c.spent)
	}
	for c.size > c.limit {
		c.dropOldest(&c.used)
	}
}

func (c *chunkCache) dropOldest(of *list.List) {
	oldest := of.Remove(of.Back()).(decodedChunk)
	delete(c.entries, oldest.id)
	c.size -= int64(cap(oldest.data))
	buffers.Recycle(oldest.data)
}

// Spent says that all the bytes of a chunk are in the page cache, so that its decoded copy may go.
func (c *Chain) Spent(chunk *layer.Chunk) { c.cache.decoded.spend(c.idOf(chunk)) }

func (c *chunkCache) spend(id chunkID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[id]
	if entry == nil {
		return
	}
	// A list ignores an element of another.
	c.used.Remove(entry)
	c.spent.Remove(entry)
	c.entries[id] = c.spent.PushFront(entry.Value)
	if c.spent.Len() > maxSpent {
		c.dropOldest(&c.spent)
	}
}
