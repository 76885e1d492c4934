// Package readers remembers which hosts have lately read a layer, so that they can fetch it from each other.
// It is only a hint, which a shard's leader keeps in memory. docs/internals/peers.md describes it.
package readers

import (
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/permit"
)

// maxEntries bounds the readers of all layers in one generation. That is a few megabytes.
const maxEntries = 16 << 10

// A Reader is a host that serves its cache.
type Reader struct {
	// Machine is the name in the host's credential, or else its address. A layer lists each machine once.
	Machine       string
	Address, Zone string
}

type entry struct {
	Reader
	seen time.Time
}

// A Board lists the readers of one shard's layers. Its zero value is ready, and it is safe for concurrent use.
type Board struct {
	mu     sync.Mutex
	signer *permit.Signer
	// When layers is old or full, it replaces older. A layer that is asked about moves back into layers.
	layers, older map[ids.Layer][]entry
	entries       int // in layers
	began         time.Time
}

// Signer returns the signer of the permits for these layers.
func (b *Board) Signer() *permit.Signer {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.signer == nil {
		b.signer = permit.NewSigner()
	}
	return b.signer
}

// Join lists a reader of a layer for as long as its permit lasts, and returns the others, the earliest first.
func (b *Board) Join(layer ids.Layer, r Reader) (others []Reader) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.entries >= maxEntries || time.Since(b.began) > permit.Life {
		b.older, b.layers = b.layers, map[ids.Layer][]entry{}
		b.entries, b.began = 0, time.Now()
	}
	listed, isRecent := b.layers[layer]
	b.entries -= len(listed)
	if !isRecent {
		listed = b.older[layer]
		delete(b.older, layer)
	}
	listed = slices.DeleteFunc(listed, func(e entry) bool { return time.Since(e.seen) > permit.Life })
	for i, e := range listed {
		if e.Machine == r.Machine {
			listed[i] = entry{r, time.Now()}
		} else {
			others = append(others, e.Reader)
		}
	}
	isNew := len(others) == len(listed)
	if isNew && len(listed) < api.MaxPeers {
		listed = append(listed, entry{r, time.Now()})
	}
	b.layers[layer] = listed
	b.entries += len(listed)
	return others
}
