package collector

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

// reconcile has strays adopted, such as a PUT that landed after its layer was
// deleted, and raises the alarm for a sealed layer with no object. After a restore
// or a forced start, its first pass drops such layers instead (I12).
type reconcile struct {
	*Collector
	walk  *walk
	rest  time.Duration // between pages
	pages int
	seen  int
}

func (r *reconcile) step(ctx context.Context) (time.Duration, error) {
	if r.walk == nil {
		view := r.Arbiter.Committed()
		state := view.State()
		if view.Err() != nil {
			return 0, view.Err()
		}
		r.walk = newWalk(r.Collector, state.Reconcile.After, state)
		r.rest = restUnless(!state.Recovery.Walked(), pageRest) // grants are waiting for it
	}
	page, err := r.walk.next(ctx)
	if err != nil {
		return 0, err
	}
	for strays := range slices.Chunk(page.strays, r.Sizes.Batch) {
		if err := r.do(ctx, func(tx *catalog.Tx) {
			r.heed(tx)
			for _, id := range strays {
				tx.Adopt(id)
			}
		}); err != nil {
			return 0, err
		}
	}
	r.pages, r.seen = r.pages+1, r.seen+page.objects
	if !page.last && r.pages%checkpointEvery != 1 {
		return r.rest, nil
	}
	after, seen, rest := r.walk.after, r.seen, r.rest
	if r.seen = 0; page.last {
		r.walk, r.pages, after, rest = nil, 0, 0, max(r.Config.ReconcileRest, pollRest)
	}
	err = r.do(ctx, func(tx *catalog.Tx) {
		if tx.Checkpoint(&tx.State.Reconcile, after, seen); page.last {
			tx.Walked()
		}
	})
	return rest, err
}
