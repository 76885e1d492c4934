package cache

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/store/hedge"
	"github.com/tidemark/tidemark/layer"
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
	// earnedAt is when earnByTime last gave credit.
	earnedAt time.Time
}

// earnByTime gives a chunk's worth of credit each second. A host that fetches from its peers earns little from the store.
func (h *hedging) earnByTime() {
	if time.Since(h.earnedAt) >= time.Second {
		h.earnedAt = time.Now()
		h.credit = min(maxHedgeCredit, h.credit+layer.ChunkSize+2*pageSize)
	}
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
			f.noteWin(first, second)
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

// noteWin gives a hedge's credit back if the store has been much quicker than a peer. So a slow peer costs each read one hedge.
func (f *fetcher) noteWin(first, second *fetch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if first.asksPeers && second.err == nil && !second.isRefunded && 2*time.Since(second.started) < time.Since(first.started) {
		second.isRefunded = true
		f.hedging.credit = min(maxHedgeCredit, f.hedging.credit+second.pages()*pageSize)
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
	if first.asksPeers {
		if w.priority != needed { // the hedges of a whole fleet would all go to one store
			return nil
		}
		f.hedging.earnByTime()
	}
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
