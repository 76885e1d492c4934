package cache

import (
	"bytes"
	"container/list"
	"context"
	"sync"
	"time"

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
	// decoding has a channel for each chunk that DecodeShared is at work on, which is closed when it ends.
	decoding map[chunkID]chan struct{}
}

type decodedChunk struct {
	id   chunkID
	data []byte // never changes
}

func newChunkCache(limit int64) *chunkCache {
	return &chunkCache{limit: limit, entries: map[chunkID]*list.Element{}, decoding: map[chunkID]chan struct{}{}}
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

// sharedPatience is how long DecodeShared waits for another chain, whose hold or context may be in trouble.
const sharedPatience = 100 * time.Millisecond

// DecodeShared is layer.Chain.Read for chunks that other chains are reading at about the same time, as
// relatives do that resume together. Only one of them verifies and decodes each. They come in any order.
func (c *Chain) DecodeShared(ctx context.Context, chunks []*layer.Chunk, use func(*layer.Chunk, []byte) error) error {
	decoded := c.cache.decoded
	keep := func(chunk *layer.Chunk, data []byte) error {
		decoded.add(c.idOf(chunk), data)
		decoded.endDecoding(c.idOf(chunk))
		return use(chunk, data)
	}
	var own, others []*layer.Chunk
	var awaited []chan struct{}
	for _, chunk := range chunks {
		isOwn, done := decoded.beginDecoding(c.idOf(chunk))
		if isOwn {
			own = append(own, chunk)
			continue
		}
		others = append(others, chunk)
		if done != nil {
			awaited = append(awaited, done)
		}
	}
	if err := c.layers.Read(ctx, own, keep); err != nil {
		for _, chunk := range own {
			decoded.endDecoding(c.idOf(chunk))
		}
		return err
	}
	limited, cancel := context.WithTimeout(ctx, sharedPatience)
	defer cancel()
	for _, done := range awaited {
		select {
		case <-done:
		case <-limited.Done():
		}
	}
	var left []*layer.Chunk
	for _, chunk := range others {
		data := decoded.get(c.idOf(chunk))
		if data == nil {
			left = append(left, chunk)
		} else if err := use(chunk, data); err != nil {
			return err
		}
	}
	return c.layers.Read(ctx, left, keep)
}

// beginDecoding reports whether the caller is to decode a chunk. If somebody else is doing that, it returns a channel to wait for.
func (c *chunkCache) beginDecoding(id chunkID) (isOwn bool, done chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[id] != nil || c.decoding[id] != nil {
		return false, c.decoding[id]
	}
	c.decoding[id] = make(chan struct{})
	return true, nil
}

func (c *chunkCache) endDecoding(id chunkID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if done := c.decoding[id]; done != nil {
		close(done)
		delete(c.decoding, id)
	}
}
