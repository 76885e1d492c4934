package resume

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/layer"
	"github.com/tidemark/tidemark/volume/cache"
)

// Warmed says what Warm did, in stored bytes. Both numbers are estimates.
type Warmed struct {
	Fetched int64
	LeftOut int64
}

// Warm fetches a chain into the cache, and returns when that is done. It fetches at most FillLimit. The working set
// of the named memory file comes first, and then the files, the smallest first. If brief, it leaves out the large files.
func (p *Prefetcher) Warm(ctx context.Context, chain *cache.Chain, memory string, brief bool) (Warmed, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * fillSteps)
	var warmed Warmed
	type request struct {
		name    string
		ranges  []layer.Extent
		missing int64
	}
	var requests []request
	fetch := func(name string, ranges []layer.Extent, priority cache.Priority) {
		missing := chain.Missing(name, ranges)
		if warmed.Fetched+missing > p.o.FillLimit {
			warmed.LeftOut += missing
			return
		}
		warmed.Fetched += missing
		requests = append(requests, request{name, ranges, missing})
		if missing > 0 {
			group.Go(func() error { return chain.Prefetch(ctx, name, ranges, priority) })
		}
	}
	if image := chain.Layers().Image(memory); image != nil {
		set, err := readWorkingSet(ctx, chain, image.Size)
		if err != nil {
			return warmed, err
		}
		fetch(memory, runsOf(set), cache.Soon)
	}
	files := slices.SortedFunc(slices.Values(chain.Layers().Images()), func(a, b *layer.Image) int { return cmp.Compare(a.Size, b.Size) })
	for _, file := range files {
		if brief && file.Size > smallFile {
			break
		}
		for _, area := range areasOf(file.Size, nil) {
			if ctx.Err() != nil {
				return warmed, cmp.Or(group.Wait(), ctx.Err())
			}
			fetch(file.Name, []layer.Extent{area}, cache.Background)
		}
	}
	if err := group.Wait(); err != nil {
		return warmed, err
	}
	// The cache keeps nothing for which its disk has no room, and later ranges may have pushed earlier ones out.
	chain.AwaitWrites()
	for _, r := range requests {
		notKept := chain.Missing(r.name, r.ranges)
		warmed.Fetched -= min(notKept, r.missing)
		warmed.LeftOut += notKept
	}
	return warmed, nil
}
