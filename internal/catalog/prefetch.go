package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// PrefetchPin reads the rows that Pin will read, so that the arbiter finds them in its cache. A
// read from the engine may have to wait, and inside a decision it would delay all the others.
// Prefetching affects only speed.
func (c Committed) PrefetchPin(req Pin) {
	c.Has(schema.TokenKey(req.Token))
	if req.Snapshot.Serial != 0 {
		c.Has(schema.SnapshotKey(req.Snapshot.Serial))
	} else {
		c.Has(schema.LayerKey(req.Layer.Serial))
	}
}

// PrefetchRelease is PrefetchPin for Release.
func (c Committed) PrefetchRelease(id ids.Hold) { c.Has(schema.HoldKey(id)) }

// PrefetchExpiry is PrefetchPin for ExpireTokens.
func (c Committed) PrefetchExpiry(limit int) {
	state := c.State()
	for _, e := range oldTokens(c.View, &state, limit) {
		lives(c.View, e.TokenRecord)
	}
}
