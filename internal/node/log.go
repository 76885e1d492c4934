package node

import (
	"log/slog"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shipper"
)

// archive returns a shard's log in the bucket.
func (n *node) archive(id ids.Shard) bucketlog.Archive {
	return n.layers.Archive(id, shipper.KeysOf(n.keys.Ring()))
}

// newShipper returns the shipper of an epoch that has begun. The caller closes it.
func (n *node) newShipper(id ids.Shard, rows engine.Shard, a arbiter.Arbiter, epoch string, log *slog.Logger) *shipper.Shipper {
	settings := n.config.Log.OrDefaults()
	return shipper.New(shipper.Options{
		Archive: n.archive(id), Store: n.layers.Log(id), Engine: rows, Log: log, Sizes: shipper.DefaultSizes,
		Epoch: epoch, Now: n.layers.EarliestTime, BaseEvery: settings.BaseEvery, Keep: settings.Keep,
		MayDelete: func() bool {
			view := a.Committed()
			state := view.State()
			return view.Err() == nil && state.WhyPaused() == ""
		},
	})
}
