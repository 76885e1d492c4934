package shard

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// popularity finds the layers whose children are better spread over the shards. It affects only placement, so it may be wrong.
type popularity struct {
	// These have serials, by schema.Slot.
	used    [1 << 13]atomic.Uint64
	popular [1 << 10]atomic.Uint64
}

// note records that a layer of this shard is being pinned or given a child, and reports whether it is popular. It counts
// references only if the layer was also used lately, since most are used once or twice, and that would cost a cold read each time.
func (p *popularity) note(a arbiter.Arbiter, layer ids.Layer) bool {
	known := schema.Slot(p.popular[:], layer.Serial)
	if known.Load() == layer.Serial {
		return true
	}
	previous := schema.Slot(p.used[:], layer.Serial).Swap(layer.Serial)
	if previous != layer.Serial || !policy.IsInDemand(a.Committed().View, layer) {
		return false
	}
	known.Store(layer.Serial)
	return true
}
