// Package cache reads the files of held chains on demand, through one bounded cache for the whole
// host. docs/internals/cache.md describes it.
//
//	c, err := cache.Open("/var/cache/tidemark", cache.Options{})
//	hold, err := host.Pin(ctx, id)
//	chain, err := c.OpenChain(ctx, hold)
//	err = chain.ReadAt(ctx, "disk", p, offset)
//
// The cache keeps ranges of layers as the store has them, compressed and perhaps encrypted. It
// trusts them no more than it trusts the store: package layer verifies every byte on its way out,
// and wrong bytes are fetched again. So the directory needs no locks and no syncs, and any number
// of processes may share it.
//
// A read waits for as long as the store is unreachable or gives wrong answers, because a guest
// tolerates a slow disk better than a failing one. If the holder is fenced, reads give the right
// bytes for as long as those can be fetched, and then fail with client.ErrReleased.
package cache

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// The defaults of Options.
const (
	DefaultDiskBytes   = 10 << 30
	DefaultMemoryBytes = 64 << 20
	DefaultReadAhead   = 16 << 20
)

// Options configure a Cache. Sizes are in bytes, and zero means the default.
type Options struct {
	// DiskBytes bounds the directory, which remembers it. The default is the last
	// bound that the directory was given, or else DefaultDiskBytes.
	DiskBytes int64
	// MemoryBytes bounds the decoded chunks and the fetched ranges that are kept
	// in memory. Requests that are under way take up to 64 MiB more for prefetches,
	// and what the readers have asked for.
	MemoryBytes int64
	// IndexBytes bounds the decoded indexes of all open chains together, as layer.IndexPool
	// describes. The default is layer.DefaultIndexBudget.
	IndexBytes int64
	// ReadAhead bounds how far fetching runs ahead of a sequential reader. Less than zero means not at all.
	ReadAhead int64
	// GiveUpAfter fails a read whose bytes the store has denied, or given wrong,
	// for this long. With zero, only the end of the hold fails a read.
	//
	// A limit turns a read of damaged data into an error, where it would wait for ever. That gain was not
	// measured. It is off because no answer of a store proves a loss, and a guest bears a stall better than an
	// error. Set it for a disk or a tool whose user prefers the error, and never for a VM's memory. See "Waiting"
	// in journal/renewing-urls.md.
	GiveUpAfter time.Duration
	// NoHedging turns off hedging, which sends a second request when the first is slow.
	//
	// That saves the second requests, which may add a twentieth to the bytes fetched; that was not measured on a
	// real store. It is off because a guest would wait for each slow request. Turn it on where no guest waits, as
	// in a push, or to count requests exactly. See journal/host-cache.md.
	NoHedging bool
	// IsBusy reports whether the host's cores are full, and must be quick. The default says no.
	IsBusy func() bool
	// Peers, if set, are asked before the store.
	Peers Peers
	Log   *slog.Logger
}

// A Cache is safe for concurrent use.
type Cache struct {
	options Options
	disk    *disk
	fetcher *fetcher
	decoded *chunkCache
	ring    *ring
	indexes *layer.IndexPool
	doubts  doubts

	readingAhead chan struct{} // has an element for each read-ahead that is under way
	wrongReads   atomic.Int64
}

// Open returns the cache in dir, which it creates if it must. If dir is empty,
// the cache has only its memory.
func Open(dir string, o Options) (*Cache, error) {
	o.Log = cmp.Or(o.Log, slog.Default())
	o.MemoryBytes = max(0, cmp.Or(o.MemoryBytes, DefaultMemoryBytes))
	o.ReadAhead = cmp.Or(o.ReadAhead, DefaultReadAhead)
	if o.Peers == nil {
		o.Peers = noPeers{}
	}
	if o.IsBusy == nil {
		o.IsBusy = func() bool { return false }
	}
	c := &Cache{readingAhead: make(chan struct{}, maxReadingAhead)}
	// With a disk, fetched ranges are needed in memory only when it fails.
	fetchedBytes := o.MemoryBytes / 4
	if dir == "" {
		fetchedBytes = o.MemoryBytes * 3 / 4
		o.ReadAhead = min(o.ReadAhead, o.MemoryBytes/4)
	} else {
		c.disk = openDisk(dir, o.DiskBytes, o.Log)
	}
	c.options = o
	c.fetcher = newFetcher(c.disk, fetchedBytes, o)
	c.decoded = newChunkCache(o.MemoryBytes - fetchedBytes)
	c.ring = newRing(c.disk)
	c.indexes = layer.NewIndexPool(cmp.Or(o.IndexBytes, layer.DefaultIndexBudget))
	return c, nil
}

// Close ends all requests. Reads that wait for one, or would need one, fail with
// fs.ErrClosed. It releases no hold.
func (c *Cache) Close() error {
	c.fetcher.close()
	c.ring.close()
	if c.disk != nil {
		c.disk.open.dropAll()
	}
	return nil
}

// Indexes returns the pool of the open chains' indexes.
func (c *Cache) Indexes() *layer.IndexPool { return c.indexes }

// Stats count from Open on, and only what this process did.
type Stats struct {
	// Requests and FetchedBytes are what was asked of the store, hedges included.
	Requests, FetchedBytes int64
	// Hedges are the requests that were made because another was slow.
	Hedges int64
	// WrongReads are the reads whose bytes, from the disk or the store, failed their check.
	WrongReads int64
	// DiskBytes is about how much the directory held at the last write.
	DiskBytes int64
	// DiskError says why the last write to the directory failed. It is nil if it succeeded.
	DiskError error
}

// Stats returns the present counts.
func (c *Cache) Stats() Stats {
	s := c.fetcher.stats()
	s.WrongReads = c.wrongReads.Load()
	s.DiskBytes, s.DiskError = c.disk.state()
	return s
}

// Seed stores a layer that this host has built, so that reading it takes no
// request. Of a layer that would crowd out much else, it stores only the end.
func (c *Cache) Seed(l *api.Layer, built *layer.Object) {
	if c.disk != nil {
		c.seedEnd(l, built, c.disk.limit/4)
	}
}

// SeedIndex is Seed for only what the next push needs: the index and the sums.
func (c *Cache) SeedIndex(l *api.Layer, built *layer.Object) {
	sums, tail := layer.Sections(l.Spec)
	if c.disk != nil {
		c.seedEnd(l, built, min(sums+tail, c.disk.limit/4))
	}
}

// seedEnd stores the last length bytes of a layer. It ignores errors, because whatever it leaves
// out will be fetched.
func (c *Cache) seedEnd(l *api.Layer, built *layer.Object, length int64) {
	id := objectIDOf(l)
	start := max(0, built.Size-length) / pageSize * pageSize
	// One core would take longer than the layer's upload, and its checkpoint waits for both.
	const cores, leastShare = 4, 16 * requestSize
	share := (1 + (built.Size-start)/cores/leastShare) * leastShare
	var seeding sync.WaitGroup
	for from := start; from < built.Size; from += share {
		seeding.Go(func() { c.seedSpan(id, built, span{from, min(from+share, built.Size)}) })
	}
	seeding.Wait()
}

func (c *Cache) seedSpan(id objectID, built *layer.Object, s span) {
	buf := make([]byte, min(requestSize, s.size()))
	for at := s.start; at < s.end && c.disk.usable(); at += requestSize {
		part := buf[:min(requestSize, s.end-at)]
		_, err := built.ReadAt(part, at)
		if err == nil {
			c.disk.write(id, part, at)
		}
	}
}
