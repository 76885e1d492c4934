package layer

import (
	"fmt"
	"runtime"
	"sync"
	"weak"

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
type IndexPool struct {
	limit int64
	// decoding has a lock for each depth in a chain. It makes forks that are opened at the same
	// time decode each index only once.
	decoding [64]sync.Mutex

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
	return &IndexPool{limit: limit, entries: map[string]poolEntry{}}
}

func (p *IndexPool) find(l *api.Layer) *index {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.entries[Identity(l)].index.Value()
}

// findOrAdd calls decode unless the pool has the layer's index. It does no I/O.
func (p *IndexPool) findOrAdd(l *api.Layer, depth int, decode func(charge func(int64) error) (*index, error)) (*index, error) {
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
		spent += bytes
		return p.charge(bytes)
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

// charge counts bytes against the pool's limit. They stay counted even if it returns an error.
func (p *IndexPool) charge(bytes int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used += bytes
	if p.used > p.limit {
		p.sweep()
	}
	if p.used > p.limit {
		runtime.GC() // only Go's garbage collector knows which indexes are still in use
		p.sweep()
	}
	if p.used > p.limit {
		return fmt.Errorf("%w: with the other open chains, more than %d MiB", ErrIndexTooLarge, p.limit>>20)
	}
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
