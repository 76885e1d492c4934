package collector

import (
	"context"
	"time"
)

// recentPasses is how many passes over the recent layers fit in the pause between two passes over
// the whole bucket.
const recentPasses = 5

// reconcileRecent is like reconcile, but only for the layers whose upload URLs may still work.
// Nearly every upload that arrives after its layer was deleted is for one of those. Such an object
// should be deleted within an hour (P4), and a pass over the whole of a big bucket takes far
// longer.
type reconcileRecent struct {
	*Collector
	bucketScan *bucketScan
}

func (r *reconcileRecent) step(ctx context.Context) (time.Duration, error) {
	interval := max(r.Config.ReconcileRest/recentPasses, slowInterval)
	if r.bucketScan == nil {
		view := r.Arbiter.Committed()
		state := view.State()
		// A young shard has few objects, and the pass over all of them is quick.
		if state.Recent.From == 0 || state.Serving() != nil {
			return interval, view.Err()
		}
		r.bucketScan = newBucketScan(r.Collector, state.Recent.From-1, state)
	}
	page, err := r.bucketScan.next(ctx)
	if err != nil || !page.last {
		return pageInterval, err
	}
	r.bucketScan = nil
	return interval, nil
}
