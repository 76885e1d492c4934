package layer

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"
	"weak"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/api"
)

// Identity returns a string that identifies a layer among those of all repositories. It includes
// the layer's object key, which the catalog chose. Checksums alone would not do, because a layer's
// writer can claim any checksum.
func Identity(l *api.Layer) string {
	return l.Key + " " + l.Id + " " + l.Spec.Kind
}

// An IndexPool lets chains with common ancestors share those layers' decoded
// indexes, and bounds the memory of all of them together. An index stays in the
// pool for as long as some Chain refers to it. A nil pool shares and bounds nothing.
//
// It refuses only where that does no harm to others: never a chain that is required (see
// OpenOptions), never one that adds little, and up to its Ceiling never the only one. So it can be over its limit.
type IndexPool struct {
	limit int64
	// reading bounds the stored indexes that are being read, before anybody knows what they cost.
	reading *semaphore.Weighted
	// decoding has a lock for each depth in a chain. It makes forks that are opened at the same
	// time decode each index only once.
	decoding [64]sync.Mutex
	// charging is held from the decision that some bytes fit until they are counted.
	charging sync.Mutex
	// tables has a limit of its own, which is half of the pool's.
	tables *tableCache

	mu      sync.Mutex
	used    int64
	entries map[string]poolEntry
	sweepAt int // the number of entries at which the dead ones are dropped
}

type poolEntry struct {
	index weak.Pointer[index]
	cost  int64
}

// NewIndexPool returns a pool of so many bytes.
func NewIndexPool(limit int64) *IndexPool {
	return &IndexPool{limit: limit, reading: semaphore.NewWeighted(limit), tables: newTableCache(limit / 2), entries: map[string]poolEntry{}}
}

// Limit returns the size of the pool.
func (p *IndexPool) Limit() int64 { return p.limit }

// Ceiling returns how much one chain may take if it has the pool to itself. Writers must keep
// their chains below it, and then can always open them again.
func (p *IndexPool) Ceiling() int64 { return 2 * p.limit }

// Allowance returns how much a chain may add to the pool even if that is full. Without it, whoever
// had filled the pool would keep everybody else from opening anything.
func (p *IndexPool) Allowance() int64 { return p.limit / 64 }

// Used returns how much of the pool is taken. It includes indexes that are no longer in use, until
// Go's garbage collector has seen that.
func (p *IndexPool) Used() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sweep()
	return p.used
}

// Exceeds reports whether the indexes that are in use take more than so many bytes.
func (p *IndexPool) Exceeds(bytes int64) bool {
	p.mu.Lock()
	used := p.used
	p.mu.Unlock()
	if used <= bytes || p.Used() <= bytes {
		return false
	}
	runtime.GC() // only Go's garbage collector knows which indexes are still in use
	return p.Used() > bytes
}

func (p *IndexPool) find(l *api.Layer) *index {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.entries[Identity(l)].index.Value()
}

// A claim is what the opening of one chain asks of a pool.
type claim struct {
	pool     *IndexPool
	layers   []*api.Layer
	required bool
	added    int64 // guarded by the pool's lock charging
}

// refusal returns an error if the chain may not add so much, of which some bytes are not counted yet.
func (c *claim) refusal(added, uncounted int64) error {
	p := c.pool
	switch {
	case c.required || added <= p.Allowance():
		return nil
	case added > p.Ceiling():
		return p.tooLarge()
	case c.fitsOnlyAlone(uncounted):
		return nil
	case p.Exceeds(p.limit-uncounted) && !c.fitsOnlyAlone(uncounted): // Exceeds may find that the others are gone
		return fmt.Errorf("%w: with the other open chains, more than %d MiB", ErrIndexTooLarge, p.limit>>20)
	}
	return nil
}

func (p *IndexPool) tooLarge() error {
	return fmt.Errorf("%w: more than the %d MiB that one chain may have", ErrIndexTooLarge, p.Ceiling()>>20)
}

// fitsOnlyAlone reports whether some more bytes take the pool beyond its limit, and may do so because other chains have next to nothing.
func (c *claim) fitsOnlyAlone(uncounted int64) bool {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if total := p.used + uncounted; total <= p.limit || total > p.Ceiling()+p.Allowance() {
		return false
	}
	var others int64
	for _, entry := range p.entries {
		others += entry.cost
	}
	for _, l := range c.layers {
		others -= p.entries[Identity(l)].cost
	}
	return others <= p.Allowance()
}

// requiredWait is the longest that a required chain waits for others to be read. They may be stuck.
const requiredWait = 2 * time.Second

// awaitRoomToRead returns once the stored indexes that the pool lacks may be read into memory. It
// takes the room for all layers at once, because the lower ones wait for the head's keys.
func (c *claim) awaitRoomToRead(ctx context.Context, layers []*api.Layer) (release func(), err error) {
	p := c.pool
	bytes := p.missingBytes(layers)
	if p == nil || bytes <= p.Allowance() {
		return func() {}, nil
	}
	// Only their size counts here. The pool may be full because a fork is adding the same layers.
	if bytes > p.limit && !c.required {
		return nil, p.tooLarge() // an index costs at least twice its stored size
	}
	waiting := ctx
	if c.required {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, requiredWait)
		defer cancel()
	}
	bytes = min(bytes, p.limit)
	if err := p.reading.Acquire(waiting, bytes); err != nil {
		return func() {}, context.Cause(ctx)
	}
	return func() { p.reading.Release(bytes) }, nil
}

// missingBytes returns the stored size of the indexes that the pool lacks.
func (p *IndexPool) missingBytes(layers []*api.Layer) (bytes int64) {
	for _, l := range layers {
		if p.find(l) == nil {
			_, tail := Sections(l.Spec)
			bytes += tail
		}
	}
	return bytes
}

// findOrAdd calls decode unless the pool has the layer's index. It does no I/O.
func (c *claim) findOrAdd(l *api.Layer, depth int, decode func(charge func(int64) error) (*index, error)) (*index, error) {
	p := c.pool
	if p == nil {
		return decode(func(int64) error { return nil })
	}
	turn := &p.decoding[depth%len(p.decoding)]
	turn.Lock()
	defer turn.Unlock()
	x := p.find(l)
	if x != nil {
		return x, nil
	}
	var spent int64
	x, err := decode(func(bytes int64) error {
		if err := c.charge(bytes); err != nil {
			return err
		}
		spent += bytes
		return nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.used -= spent
		return nil, err
	}
	p.used -= p.entries[Identity(l)].cost // subtract any stale entry that this one replaces
	p.entries[Identity(l)] = poolEntry{weak.Make(x), spent}
	if len(p.entries) >= p.sweepAt {
		p.sweep()
	}
	return x, nil
}

// charge counts bytes against the pool's limit, unless it refuses them.
func (c *claim) charge(bytes int64) error {
	p := c.pool
	p.charging.Lock()
	defer p.charging.Unlock()
	if err := c.refusal(c.added+bytes, bytes); err != nil {
		return err
	}
	c.added += bytes
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used += bytes
	return nil
}

func (p *IndexPool) sweep() {
	for identity, entry := range p.entries {
		if entry.index.Value() == nil {
			p.used -= entry.cost
			delete(p.entries, identity)
		}
	}
	p.sweepAt = 2*len(p.entries) + 64
}
