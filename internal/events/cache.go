package events

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tidemark/tidemark/internal/base/panics"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

const (
	cacheBytes = 32 << 20
	// nodeFetches bounds the segments that a node has in memory whole.
	nodeFetches  = 32
	fetchTimeout = 20 * time.Second
)

// A Cache has the segments that a node's shards have fetched last. With it, any number of tenants who
// follow a log cost one request for each segment.
type Cache struct {
	fetches singleflight.Group
	places  *semaphore.Weighted

	mu    sync.Mutex
	runs  map[string]*run
	order []string // the keys of runs, oldest first
	size  int
}

// NewCache returns an empty cache.
func NewCache() *Cache {
	return &Cache{places: semaphore.NewWeighted(nodeFetches), runs: map[string]*run{}}
}

func (c *Cache) lookUp(key string) *run {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.runs[key]
}

func (c *Cache) add(key string, r *run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.runs[key] = r
	c.order = append(c.order, key)
	c.size += r.size
	for c.size > cacheBytes {
		c.size -= c.runs[c.order[0]].size
		delete(c.runs, c.order[0])
		c.order = c.order[1:]
	}
}

// ask returns a segment's run if the cache has it. Otherwise it starts a fetch, or joins one. The fetch
// outlasts its caller, so that a retry gets further even if the store is slower than the caller's timeout.
func (c *Cache) ask(archive bucketlog.Archive, s bucketlog.Segment) (*run, <-chan singleflight.Result) {
	key := archive.Bucket.Key(s.Name)
	if r := c.lookUp(key); r != nil {
		return r, nil
	}
	return nil, c.fetches.DoChan(key, func() (_ any, err error) {
		defer panics.Recover("reading events", &err)
		return c.fetch(archive, s, key)
	})
}

func (c *Cache) fetch(archive bucketlog.Archive, s bucketlog.Segment, key string) (*run, error) {
	if r := c.lookUp(key); r != nil { // Another fetch has just ended.
		return r, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	if err := c.places.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.places.Release(1)
	earlier, entries, err := archive.ReadSegment(ctx, s)
	if err != nil {
		return nil, err
	}
	r, err := newRun(archive.Shard, s.After, entries, earlier)
	if err == nil {
		c.add(key, r)
	}
	return r, err
}
