package lazy

import (
	"bytes"
	"cmp"
	"container/list"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/layer"
)

const (
	// batchChunks is more than a chain has layers, so that a read which needs
	// a chunk of each takes one round trip.
	batchChunks = 64
	// Reads and the read-ahead have separate room, so a guess never holds up a need.
	neededChunks  = 4 * batchChunks
	guessedChunks = 2 * batchChunks
	// requestChunks is how many neighbours share a request.
	requestChunks = 4
	// patience is how long a request may take before it is made anew, since a
	// connection can stall without breaking.
	patience = 30 * time.Second
)

// A cache has the verified chunks that were used last, and fetches each of the
// others once, however many readers want it.
type cache struct {
	chain           *layer.Chain
	limit           int64
	giveUpAfter     time.Duration
	needed, guessed *semaphore.Weighted

	ctx      context.Context // ends at close
	cancel   context.CancelFunc
	requests sync.WaitGroup

	mu      sync.Mutex
	entries map[*layer.Chunk]*entry
	used    list.List // of the entries that have data, the latest first
	size    int64
}

// An entry is a chunk that is cached or on its way. Its data never changes.
type entry struct {
	chunk *layer.Chunk
	done  chan struct{}
	data  []byte
	err   error
	place *list.Element
}

func newCache(chain *layer.Chain, limit int64, giveUpAfter time.Duration) *cache {
	ctx, cancel := context.WithCancel(context.Background())
	return &cache{
		chain: chain, limit: limit, giveUpAfter: giveUpAfter, ctx: ctx, cancel: cancel, entries: map[*layer.Chunk]*entry{},
		needed: semaphore.NewWeighted(neededChunks), guessed: semaphore.NewWeighted(guessedChunks),
	}
}

func (c *cache) close() {
	c.mu.Lock()
	c.cancel() // under the lock, so that no request starts after it
	c.mu.Unlock()
	c.requests.Wait()
}

// get returns a chunk's bytes, or nil if it would have to wait for them.
func (c *cache) get(chunk *layer.Chunk) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[chunk]
	if e == nil || e.place == nil {
		return nil
	}
	c.used.MoveToFront(e.place)
	return e.data
}

// fetch passes each chunk's bytes to use.
func (c *cache) fetch(chunks []*layer.Chunk, use func(*layer.Chunk, []byte)) (err error) {
	if c.needed.Acquire(c.ctx, int64(len(chunks))) != nil {
		return fs.ErrClosed
	}
	defer c.needed.Release(int64(len(chunks)))
	entries := c.start(chunks, func(int) {})
	if entries == nil {
		return fs.ErrClosed
	}
	for _, e := range entries {
		<-e.done
		if err = cmp.Or(err, e.err); err == nil {
			use(e.chunk, e.data)
		}
	}
	return err
}

// prefetch starts to fetch chunks, if there is room for that now.
func (c *cache) prefetch(chunks []*layer.Chunk) bool {
	if !c.guessed.TryAcquire(int64(len(chunks))) {
		return false
	}
	c.start(chunks, func(n int) { c.guessed.Release(int64(n)) })
	return true
}

// start returns an entry for each chunk, or nil after close, and requests those
// that are new. It tells settled of the chunks as they cease to be its work.
func (c *cache) start(chunks []*layer.Chunk, settled func(n int)) (entries []*entry) {
	slices.SortFunc(chunks, func(a, b *layer.Chunk) int {
		return cmp.Or(cmp.Compare(a.Layer, b.Layer), cmp.Compare(a.Offset, b.Offset))
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	var runs [][]*layer.Chunk
	for _, chunk := range chunks {
		if c.entries[chunk] != nil {
			settled(1)
		} else {
			c.entries[chunk] = &entry{chunk: chunk, done: make(chan struct{})}
			runs = appendToRun(runs, chunk)
		}
		entries = append(entries, c.entries[chunk])
	}
	for _, run := range runs {
		c.requests.Go(func() {
			defer settled(len(run))
			c.request(run)
		})
	}
	return entries
}

// appendToRun groups chunks that lie next to each other in one object.
func appendToRun(runs [][]*layer.Chunk, chunk *layer.Chunk) [][]*layer.Chunk {
	if n := len(runs) - 1; n >= 0 && len(runs[n]) < requestChunks {
		if last := runs[n][len(runs[n])-1]; last.Layer == chunk.Layer && last.Offset+last.Stored == chunk.Offset {
			runs[n] = append(runs[n], chunk)
			return runs
		}
	}
	return append(runs, []*layer.Chunk{chunk})
}

// request gives each chunk of a run its bytes or an error.
func (c *cache) request(run []*layer.Chunk) {
	retries := retrier{limit: c.giveUpAfter}
	for {
		failed, err := c.try(run)
		if len(failed) == 0 {
			return
		}
		run = failed
		if retries.wait(c.ctx, err) {
			continue
		}
		if c.ctx.Err() != nil {
			err = fs.ErrClosed
		}
		for _, chunk := range failed {
			c.finish(chunk, nil, err)
		}
		return
	}
}

// try caches the chunks of a run that the store gives right. It returns the
// others, and the error of the last of them.
func (c *cache) try(run []*layer.Chunk) (failed []*layer.Chunk, failure error) {
	for limit := patience; len(run) > 0; {
		ctx, cancel := context.WithTimeout(c.ctx, limit)
		err := c.chain.Read(ctx, run, func(chunk *layer.Chunk, data []byte) error {
			c.finish(chunk, bytes.Clone(data), nil)
			run = run[1:]
			return nil
		})
		late := errors.Is(ctx.Err(), context.DeadlineExceeded)
		cancel()
		switch {
		case err == nil:
		case late:
			slog.Warn("a read is still waiting for the store, or for a new URL", "error", err)
			limit = min(2*limit, 10*patience) // the link may only be slow
		default:
			// A bad chunk does not hold up its neighbours.
			failed = append(failed, run[0])
			failure = err
			run = run[1:]
		}
	}
	return failed, failure
}

func (c *cache) finish(chunk *layer.Chunk, data []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[chunk]
	e.data, e.err = data, err
	close(e.done)
	if err != nil {
		delete(c.entries, chunk)
		return
	}
	e.place = c.used.PushFront(e)
	for c.size += chunk.Size; c.size > max(0, c.limit); {
		oldest := c.used.Remove(c.used.Back()).(*entry).chunk
		delete(c.entries, oldest)
		c.size -= oldest.Size
	}
}
