package layer

import (
	"fmt"
	"runtime"
	"sync"
	"weak"

	"github.com/tidemark/tidemark/api"
)

// Identity names a layer among those of all repositories. It rests on the
// layer's key in the bucket, which the catalog chose, and not only on the
// checksums, which its writer merely claims.
func Identity(l *api.Layer) string {
	return l.Key + " " + l.Id + " " + l.Spec.Kind
}

// An IndexPool lets chains with common ancestors share those layers' decoded
// indexes, and bounds the memory of all of them together. An index stays in the
// pool for as long as some Chain refers to it. A nil pool shares and bounds nothing.
type IndexPool struct {
	limit int64
	// decoding makes forks that open together decode each index only once. A layer takes the lock of its depth.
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
	p.used -= p.entries[Identity(l)].cost // that of a dead entry
	p.entries[Identity(l)] = poolEntry{weak.Make(x), spent}
	if len(p.entries) >= p.sweepAt {
		p.sweep()
	}
	return x, nil
}

// charge counts the bytes even if it fails.
func (p *IndexPool) charge(bytes int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used += bytes
	if p.used > p.limit {
		p.sweep()
	}
	if p.used > p.limit {
		runtime.GC() // only the collector knows which indexes are still in use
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
