package shard

import (
	"bytes"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// recentChains has the chains of the layers that are pinned often, by the serial of their heads.
// Reading a chain and signing its URLs costs more than all the rest of a pin, and
// gives the same result for a whole second (journal/cost-of-a-call.md).
type recentChains [1024]recentSlot

type recentSlot struct {
	chain atomic.Pointer[signedChain]
	// These are the serials of that chain's head, and of the last head that was offered.
	kept, offered atomic.Uint64
}

// A signedChain is what the replies to all pins of one layer share. Nobody may change it.
type signedChain struct {
	entries []schema.Entry
	chain   *api.PackedChain
	urls    *api.PackedURLs
}

func (c *signedChain) head() ids.Layer { return c.entries[len(c.entries)-1].ID }

// offer lets a chain displace another only if it is offered twice in a row. So a template's outlasts the many that are pinned once.
func (r *recentChains) offer(c signedChain) {
	serial := c.head().Serial
	slot := schema.Slot(r[:], serial)
	previous := slot.offered.Swap(serial)
	kept := slot.kept.Load()
	displacesNone := kept == 0 || kept == serial
	if displacesNone || previous == serial {
		slot.chain.Store(new(c))
		slot.kept.Store(serial)
	}
}

// find returns a chain whose URLs may be stale, or nil.
func (r *recentChains) find(head ids.Layer) *signedChain {
	slot := schema.Slot(r[:], head.Serial)
	c := slot.chain.Load()
	if c == nil || slot.kept.Load() != head.Serial || c.head() != head {
		return nil
	}
	return c
}

// recentChain returns the cached chain that ends in a held layer, or nil. To check that its URLs
// are still fresh, it signs the first one again. A signature includes the time, so it matches only
// within the same second.
func (s *Shard) recentChain(head ids.Layer) *signedChain {
	c := s.recent.find(head)
	if c == nil {
		return nil
	}
	root, err := s.Store.PackGets(c.entries[:1])
	if err != nil || root == nil || !bytes.HasPrefix(c.urls.Signatures, root.Signatures) {
		return nil
	}
	return c
}
