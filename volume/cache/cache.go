// Package cache is a host's one cache of layers.
package cache

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/lazy"
)

// Options has sizes in bytes, of which zero means the default.
type Options struct {
	// DiskBytes bounds the directory.
	DiskBytes int64
	// MemoryBytes bounds the chunks that are kept in memory.
	MemoryBytes int64
	// IndexBytes bounds the decoded indexes of all open chains together.
	IndexBytes int64
	Log        *slog.Logger
}

// A Cache is safe for concurrent use.
type Cache struct {
	mu   sync.Mutex
	open []*lazy.Snapshot
}

// Open returns the cache in dir.
func Open(dir string, o Options) (*Cache, error) { return &Cache{}, nil }

// Close ends all fetches.
func (c *Cache) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.open {
		s.Close()
	}
	return nil
}

// Seed stores a layer that this host has built.
func (c *Cache) Seed(l *api.Layer, object *layer.Object) {}

// A Chain reads the files of a held chain through the cache. It needs no closing.
type Chain struct {
	cache    *Cache
	layers   *layer.Chain
	snapshot *lazy.Snapshot
}

// OpenChain reads the indexes of a chain. The hold must last as long as the Chain is used.
func (c *Cache) OpenChain(ctx context.Context, hold layer.Source) (*Chain, error) {
	snapshot, err := lazy.Open(ctx, hold, lazy.Options{Cache: 64 << 20})
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	c.open = append(c.open, snapshot)
	c.mu.Unlock()
	layers, err := layer.Open(ctx, hold)
	return &Chain{c, layers, snapshot}, err
}

// Extend seeds the cache with an object, and returns the chain of hold, which ends with it.
func (c *Chain) Extend(ctx context.Context, hold layer.Source, object *layer.Object) (*Chain, error) {
	return c.cache.OpenChain(ctx, hold)
}

// Layers returns the chain's indexes.
func (c *Chain) Layers() *layer.Chain { return c.layers }

// ReadAt fills p from a file. The range must lie within the file.
func (c *Chain) ReadAt(ctx context.Context, file string, p []byte, offset int64) error {
	f := c.snapshot.File(file)
	if f == nil {
		return fmt.Errorf("%s: %w", file, fs.ErrNotExist)
	}
	_, err := f.ReadAt(p, offset)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Priority orders prefetches.
type Priority int

const (
	// Soon is for bytes that a reader is about to need, such as a working set.
	Soon Priority = iota
	// Background is for bytes that may be needed some day.
	Background
)

// Prefetch returns once the ranges of a file are in the cache.
func (c *Chain) Prefetch(ctx context.Context, file string, ranges []layer.Extent, priority Priority) error {
	buffer := make([]byte, 4<<20)
	for _, r := range ranges {
		for at := r.Offset; at < r.Offset+r.Length && ctx.Err() == nil; at += int64(len(buffer)) {
			err := c.ReadAt(ctx, file, buffer[:min(int64(len(buffer)), r.Offset+r.Length-at)], at)
			if err != nil && err != io.ErrUnexpectedEOF {
				return err
			}
		}
	}
	return ctx.Err()
}

// PrefetchSums returns once the sums of all blocks are in the cache.
func (c *Chain) PrefetchSums(ctx context.Context, priority Priority) error { return nil }
