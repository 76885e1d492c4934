package cache

import (
	"context"
	"time"
)

const (
	// A request is hedged once it has taken this many times as long as is usual for its size, and at least minHedgeDelay.
	hedgeFactor   = 4
	minHedgeDelay = 100 * time.Millisecond
	// Hedges may add a twentieth to the bytes that are fetched, so that they cannot
	// swamp a store that is slow for everybody. Credit is kept up to a limit.
	hedgeShare       = 20
	firstHedgeCredit = 256 << 10
	maxHedgeCredit   = 8 * requestSize
	// smallRequest divides the requests whose time is mostly latency from the others.
	smallRequest = 256 << 10
)

// hedging decides when a slow request is made a second time.
type hedging struct {
	enabled bool
	credit  int64 // in bytes
	// These are moving averages of how long requests take.
	small, large time.Duration
}

func (h *hedging) observe(size int64, took time.Duration) {
	h.credit = min(maxHedgeCredit, h.credit+size/hedgeShare)
	average := &h.large
	if size <= smallRequest {
		average = &h.small
	}
	if *average == 0 {
		*average = max(1, took)
		return
	}
	// One straggler must not hide the next.
	took = min(took, max(minHedgeDelay, hedgeFactor**average))
	*average += (took - *average) / 8
}

// due reports whether a request for size bytes is worth making, after so long a wait for another.
func (h *hedging) due(size int64, waited time.Duration) bool {
	usual := h.small
	if size > smallRequest || usual == 0 {
		usual = max(h.small, h.large)
	}
	return usual > 0 && waited >= max(minHedgeDelay, hedgeFactor*usual) && size <= h.credit
}

// await returns a finished fetch that has what w wants of first, or that has failed.
// If first is slow, that part alone is asked for again, through w's own hold. So a
// fault that finds its page in a slow prefetch does not wait for all of that.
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

// hedge returns a second fetch of what w wants of first, or nil if it is not time for one.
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
	second := f.start(w, part.firstPage(), part.pages())
	first.hedges = append(first.hedges, second)
	return second
}
