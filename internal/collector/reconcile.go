package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
)

// reconcile compares the rows with the bucket, over and over. It finds orphan objects, such as an
// upload that arrived after its layer was deleted, and queues them for deletion. It also finds
// objects that are unaccounted for, and layers that are missing (I13).
type reconcile struct {
	*Collector
	bucketScan *bucketScan
	pages      int
	seen       int
}

func (r *reconcile) step(ctx context.Context) (time.Duration, error) {
	view := r.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return 0, view.Err()
	}
	if state.Serving() != nil {
		return 4 * pollInterval, nil
	}
	if r.bucketScan == nil {
		r.bucketScan = newBackgroundScan(r.Collector, state.Reconcile.After, state)
	}
	page, err := r.bucketScan.next(ctx)
	if err != nil {
		return 0, err
	}
	r.pages++
	r.seen += page.objects
	// It pays for its listings only when it needs more, so that they do not grow stale meanwhile.
	pays := page.last || r.bucketScan.hasRunOut()
	if !pays && r.pages%checkpointEvery != 1 {
		return page.interval, nil
	}
	after := r.bucketScan.after
	seen := r.seen
	pause := page.interval
	r.seen = 0
	if pays {
		pause = max(pause, r.listingTime(r.bucketScan.listings, state))
		r.bucketScan.listings = 0
	}
	if page.last {
		r.bucketScan = nil
		r.pages = 0
		after = 0
		pause = max(pause, r.Config.ReconcileRest, pollInterval)
	}
	return pause, arbiter.Housekeep(ctx, r.Arbiter, func(tx *catalog.Tx) { tx.Checkpoint(&tx.State.Reconcile, after, seen) })
}
