package cache

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/store/hedge"
)

const (
	// minHedgeDelay is higher than that of package hedge, because a shorter one did not help resumes.
	minHedgeDelay = 100 * time.Millisecond
	// Hedged requests may add a twentieth to the bytes that are fetched, so that they cannot swamp
	// a store that is slow for everybody. Unused allowance is saved up as credit, to a limit.
	hedgeShare       = 20
	firstHedgeCredit = 256 << 10
	maxHedgeCredit   = 8 * requestSize
)

// hedging decides when a slow request is made a second time.
type hedging struct {
	enabled bool
	credit  int64 // in bytes
	times   hedge.Transfers
}

func (h *hedging) observe(size int64, took time.Duration) {
	h.credit = min(maxHedgeCredit, h.credit+size/hedgeShare)
	h.times.For(size).Note(took)
}

// due reports whether to send a hedged request for size bytes, given how long we have waited for
// the first.
func (h *hedging) due(size int64, waited time.Duration) bool {
	return waited >= max(minHedgeDelay, h.times.For(size).Delay()) && size <= h.credit
}

// await waits for the fetch first, and returns a finished fetch that has either failed or has the
// part of first that w wants. If first is slow, only that part is requested again, from the store and through
// w's own hold. So a page fault whose page is in a slow prefetch does not wait for the whole prefetch.
func (f *fetcher) await(ctx context.Context, first *fetch, w want) (*fetch, error) {
	var second *fetch
	var secondDone chan struct{}
	for pause := minHedgeDelay / 4; ; pause = min(pause+pause/4, time.Second) {
		var check <-chan time.Time
		if f.hedging.enabled && second == nil {
			check = time.After(pause)
		}
		select {
		case <-first.done:
			return first, nil
		case <-secondDone:
			return second, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-check:
		}
		second = f.hedge(first, w)
		if second != nil {
			secondDone = second.done
		}
	}
}

// hedge returns a second fetch for the part of first that w wants, or nil if it is too early for
// one.
func (f *fetcher) hedge(first *fetch, w want) *fetch {
	f.mu.Lock()
	defer f.mu.Unlock()
	part := first.overlap(w.span)
	for _, second := range first.hedges {
		if second.overlap(part) == part && second.err == nil {
			return second
		}
	}
	size := part.pages() * pageSize
	if first.finished || f.ctx.Err() != nil || !f.hedging.due(size, time.Since(first.started)) {
		return nil
	}
	f.hedging.credit -= size
	f.counts.Hedges++
	w.fresh = first.fresh // others may come to share the hedge
	second := f.start(w, part.firstPage(), part.pages())
	first.hedges = append(first.hedges, second)
	return second
}
