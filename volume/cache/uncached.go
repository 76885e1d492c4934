package cache

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/layer"
)

// An uncached source shows what the store has now. It neither reads nor fills the cache, whose copy may be the only good one.
type uncached struct{ of *Source }

// Uncached implements layer.RetryingSource.
func (s *Source) Uncached() layer.Source { return uncached{s} }

// Chain implements layer.Source.
func (u uncached) Chain() []*api.Layer { return u.of.Chain() }

// ReadRange implements layer.Source. It waits while the store is silent, but repeats no request that has failed.
func (u uncached) ReadRange(ctx context.Context, i int, p []byte, offset int64) error {
	w := want{object: &u.of.objects[i], priority: needed, timeout: firstTimeout}
	for {
		err := u.of.cache.fetcher.download(ctx, w, p, offset)
		u.of.cache.doubts.note(w.object.id, err)
		if !errors.Is(err, errStalled) || ctx.Err() != nil {
			return err
		}
		w.lengthenTimeout()
	}
}

// ReportDamage implements layer.ReportingSource.
func (u uncached) ReportDamage(ctx context.Context, i int) {
	u.of.cache.doubts.note(u.of.objects[i].id, layer.ErrCorrupt)
	layer.ReportDamage(ctx, u.of.hold, i)
}
