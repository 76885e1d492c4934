package collector

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// longestRecentRest bounds the pause between two passes over the recent layers, and hurryAfter is when a
	// pass stops sparing the processor. Together they leave half of P4's hour for the rest of the pass.
	longestRecentRest = 20 * time.Minute
	hurryAfter        = 10 * time.Minute
	// Among very many shards, a quick pass is followed by a longer pause. The two take at most this long.
	longestRecentCycle = 38 * time.Minute
)

// reconcileRecent is like reconcile, but only for the layers whose upload URLs may still work.
// Nearly every upload that arrives after its layer was deleted is for one of those. Such an object
// should be deleted within an hour (P4), and a pass over the whole of a big bucket takes far
// longer. So the budget holds this pass up only a little.
type reconcileRecent struct {
	*Collector
	bucketScan *bucketScan
	began      time.Duration
	// from is the first serial that was recent when the last pass was due. The next pass starts
	// there, because an upload may have arrived just before its layer ceased to be recent.
	from    uint64
	hasFrom bool
	// No layer was added or deleted since the counter was at usedBelow. An idle shard's reports of usage move the counter too.
	usedBelow       uint64
	layers, deleted int64 // the counts at that time
}

func (r *reconcileRecent) step(ctx context.Context) (time.Duration, error) {
	rest := min(max(2*r.Config.ReconcileRest, slowInterval), longestRecentRest)
	if r.bucketScan == nil {
		view := r.Arbiter.Committed()
		state := view.State()
		if view.Err() != nil || state.Serving() != nil {
			return slowInterval, view.Err()
		}
		from, needed := r.plan(state, rest)
		if !needed {
			return rest, nil
		}
		r.bucketScan = newBackgroundScan(r.Collector, max(from, 1)-1, state)
		r.began = r.Clock.Monotonic()
	}
	page, err := r.bucketScan.next(ctx)
	switch {
	case err != nil:
		return 0, err
	case page.last:
		r.bucketScan = nil
		paid := r.listingTime(ids.HashPrefixes, r.Arbiter.Committed().State())
		return max(rest, min(paid, r.began+longestRecentCycle-r.Clock.Monotonic())), nil
	case r.Clock.Monotonic()-r.began > hurryAfter:
		r.bucketScan.listsAtOnce = ids.HashPrefixes
		return pageInterval, nil
	}
	return page.interval, nil
}

// plan returns the serial at which the pass that is due starts, unless it can be left out.
func (r *reconcileRecent) plan(state schema.State, rest time.Duration) (from uint64, needed bool) {
	first := !r.hasFrom
	from = r.from
	if first {
		from = state.Recent.From
	}
	r.from = state.Recent.From
	r.hasFrom = true
	changed := state.Counts.Layers != r.layers || state.Counts.DeletedLayers != r.deleted
	if first || changed {
		r.usedBelow = state.NextSerial()
		r.layers, r.deleted = state.Counts.Layers, state.Counts.DeletedLayers
	}
	if from != 0 {
		return from, from < r.usedBelow
	}
	// All layers of a young shard are recent. The full scan begins with the epoch, and may be quick enough.
	fullScan := r.listingTime(ids.HashPrefixes+int(state.Counts.Layers/objectsPerListing), state)
	return 0, !first && max(fullScan, r.Config.ReconcileRest) > rest
}
