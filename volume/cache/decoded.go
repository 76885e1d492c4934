package cache

import (
	"bytes"
	"container/list"
	"sync"

	"github.com/tidemark/tidemark/layer"
)

// A chunkID names a chunk. A pointer would keep the whole of its layer's index alive.
type chunkID struct {
	object objectID
	offset int64
}

// A chunkCache has the verified, decoded chunks that were used last.
type chunkCache struct {
	limit int64

	mu      sync.Mutex
	entries map[chunkID]*list.Element
	used    list.List // of decodedChunk, the latest first
	size    int64
}

type decodedChunk struct {
	id   chunkID
	data []byte // never changes
}

func newChunkCache(limit int64) *chunkCache {
	return &chunkCache{limit: limit, entries: map[chunkID]*list.Element{}}
}

func (c *Chain) idOf(chunk *layer.Chunk) chunkID {
	return chunkID{c.objects[chunk.Layer()].id, chunk.Offset}
}

// get returns a chunk's bytes, or nil.
func (c *chunkCache) get(id chunkID) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry := c.entries[id]
	if entry == nil {
		return nil
	}
	c.used.MoveToFront(entry)
	return entry.Value.(decodedChunk).data
}

// add keeps a copy of data.
func (c *chunkCache) add(id chunkID, data []byte) {
	data = bytes.Clone(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[id] != nil {
		return
	}
	c.entries[id] = c.used.PushFront(decodedChunk{id, data})
	c.size += int64(len(data))
	for c.size > c.limit {
		oldest := c.used.Remove(c.used.Back()).(decodedChunk)
		delete(c.entries, oldest.id)
		c.size -= int64(len(oldest.data))
	}
}
