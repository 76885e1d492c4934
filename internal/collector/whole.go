package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A cold start may be on a copy of the bucket whose layers are older than its logs. An orphan object may then be the last
// that has a snapshot's data, because the copy lacks the layer that replaced it, which may be on any shard. So an
// orphan from before a cold start stays until every shard has found all its layers. See journal/bugs/a-recovered-copy-deleted-its-last-objects.md.

// wholeTimeout keeps a shard that is down from holding up the scans of the others.
const wholeTimeout = 5 * time.Second

// FoundAll reports whether this leader has compared all the shard's layers with the bucket, and none is missing.
func (c *Collector) FoundAll() bool {
	if !c.hasScanned.Load() {
		return false
	}
	view := c.Arbiter.Committed()
	losses := view.State().Losses
	return losses.Missing+losses.Alarms == 0 && view.Err() == nil
}

// isEarlierOrphan reports whether an object with no row would be an orphan from before the last cold start.
func isEarlierOrphan(v *schema.View, state *schema.State, id ids.Layer) bool {
	if id.Serial >= state.Doubt.Group && !state.Serials.Inherited {
		return false
	}
	_, hasTombstone := v.LayerOrLink(id.Serial)
	return hasTombstone || v.AccountsFor(state, id.Serial)
}

// bucketIsWhole reports whether every shard says that it has found all its layers.
func (c *Collector) bucketIsWhole(ctx context.Context, state *schema.State) bool {
	if !c.FoundAll() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, wholeTimeout)
	defer cancel()
	shards := uint32(state.Shards)
	if c.Shard != 0 { // Only shard 0 is sure to know them all.
		count, err := c.Peers.CountShards(ctx, &api.CountShardsRequest{})
		if err != nil {
			return false
		}
		shards = count.Shards
	}
	for shard := range shards {
		if shard == uint32(c.Shard) {
			continue
		}
		if losses, err := c.Peers.CountLosses(ctx, &api.CountLossesRequest{Shard: shard}); err != nil || !losses.AllFound {
			return false
		}
	}
	return true
}
