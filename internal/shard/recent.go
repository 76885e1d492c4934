package shard

import (
	"bytes"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// recentChains has the chains of the latest pins, by the serial of their heads.
// Reading a chain and signing its URLs costs more than all the rest of a pin, and
// gives the same result for a whole second (journal/cost-of-a-call.md).
type recentChains [512]atomic.Pointer[signedChain]

func (r *recentChains) slot(head ids.Layer) *atomic.Pointer[signedChain] {
	return &r[head.Serial%uint64(len(r))]
}

// A signedChain is what the replies to all pins of one layer share. Nobody may change it.
type signedChain struct {
	entries []schema.Entry
	chain   *api.PackedChain
	urls    *api.PackedURLs
}

func (c *signedChain) head() ids.Layer { return c.entries[len(c.entries)-1].ID }

func (s *Shard) rememberChain(c *signedChain) { s.recent.slot(c.head()).Store(c) }

// recentChain returns the cached chain that ends in a held layer, or nil. To check that its URLs
// are still fresh, it signs the first one again. A signature includes the time, so it matches only
// within the same second.
func (s *Shard) recentChain(head ids.Layer) *signedChain {
	c := s.recent.slot(head).Load()
	if c == nil || c.head() != head {
		return nil
	}
	root, err := s.Store.PackGets(c.entries[:1])
	if err != nil || root == nil || !bytes.HasPrefix(c.urls.Signatures, root.Signatures) {
		return nil
	}
	return c
}
