package cache

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/layer"
)

// prefetchStreams is how many requests one prefetch waits for at once. It is high because hot pages
// that many checkpoints have rewritten lie in many small ranges, which must not take many round
// trips. Large requests are limited by the cache's slots instead.
var prefetchStreams = [...]int{Soon: 256, Background: 32}

// Prefetch returns once the stored bytes of some ranges of a file have been
// fetched. It neither decodes nor verifies them. Earlier ranges are asked for
// first, and neighbours in a layer share a request. It waits through faults of the
// store as a read does. If the disk can keep nothing, a Background prefetch does nothing.
func (c *Chain) Prefetch(ctx context.Context, name string, ranges []layer.Extent, priority Priority) error {
	wants, err := c.plan(name, ranges, priority)
	if err != nil {
		return err
	}
	return c.prefetch(ctx, wants, priority)
}

// mostWidened bounds the megabytes that one PrefetchAround fetches whole. In the page cache of a
// database, each page may point to another one.
const mostWidened = 32

// aroundSize is the unit in which it fetches them. See journal/crowds-and-herds.md.
const aroundSize = 2 << 20

// PrefetchAround is a Prefetch with priority Soon that fetches whole units of aroundSize. A range of a VM's
// memory points to small pieces of many files in its disk image, and the next ranges point to their neighbours.
func (c *Chain) PrefetchAround(ctx context.Context, name string, r layer.Extent) error {
	wants, err := c.plan(name, []layer.Extent{r}, Soon)
	if err != nil {
		return err
	}
	widened := map[pageID]bool{} // by their first pages
	for i, w := range wants {
		around := w.widened(aroundSize, w.object.size)
		first := pageID{w.object.id, around.firstPage()}
		hasRoom := widened[first] || len(widened)*aroundSize < mostWidened<<20
		if hasRoom && slices.ContainsFunc(c.cache.disk.read(w.object.id, w.span, nil), isMissing) {
			widened[first] = true
			wants[i].around, wants[i].longest = around, aroundSize
		}
	}
	return c.prefetch(ctx, wants, Soon)
}

// plan returns the requests for some ranges of a file, the most urgent first.
func (c *Chain) plan(name string, ranges []layer.Extent, priority Priority) ([]want, error) {
	f, err := c.find(name)
	if err != nil {
		return nil, err
	}
	order := map[*layer.Chunk]int{}
	for _, r := range ranges {
		for piece := range f.image.Pieces(r.Offset, r.Length) {
			if piece.Chunk != nil && order[piece.Chunk] == 0 {
				order[piece.Chunk] = len(order) + 1
			}
		}
	}
	type rankedWant struct {
		want
		rank int
	}
	var ranked []rankedWant
	longest := priority.requestSize() - 2*pageSize // as for maxRun
	for run := range layer.Runs(layer.SortChunks(slices.Collect(maps.Keys(order))), longest, layer.SmallGap) {
		first := slices.MinFunc(run, func(a, b *layer.Chunk) int { return cmp.Compare(order[a], order[b]) })
		ranked = append(ranked, rankedWant{c.wantRun(run, priority), order[first]})
	}
	slices.SortFunc(ranked, func(a, b rankedWant) int { return cmp.Compare(a.rank, b.rank) })
	var wants []want
	for _, r := range ranked {
		wants = append(wants, r.want)
	}
	return wants, nil
}

// PrefetchSums is Prefetch for the sums of all the chain's blocks, which are 0.4%
// of their size. A layer can then be built on the chain without a request.
func (c *Chain) PrefetchSums(ctx context.Context, priority Priority) error {
	var wants []want
	for i, l := range c.hold.Chain() {
		sums, tail := layer.Sections(l.Spec)
		end := l.Spec.Size - tail
		for at := end - sums; at < end; at += maxRun {
			wants = append(wants, c.want(i, span{at, min(end, at+maxRun)}, priority))
		}
	}
	return c.prefetch(ctx, wants, priority)
}

// hiddenBytes is enough for the hidden files of a layer, such as the list of a working set.
const hiddenBytes = 64 << 10

// RequestHidden starts to fetch the beginning of each layer, where its hidden files are stored, and does not
// wait for that. If it is called before OpenChain, reading those files takes no round trip of its own.
func (c *Cache) RequestHidden(ctx context.Context, hold layer.Source) {
	s := c.newSource(hold)
	for i, o := range s.objects {
		// A smaller layer comes whole with its index.
		if o.size > window {
			_, _ = c.fetcher.begin(ctx, s.want(i, span{0, hiddenBytes}, Soon), nil) // a read fetches what is missing
		}
	}
}

func (c *Chain) prefetch(ctx context.Context, wants []want, priority Priority) error {
	group, fetching := errgroup.WithContext(ctx)
	group.SetLimit(prefetchStreams[priority])
	for _, w := range wants {
		if fetching.Err() != nil || priority == Background && !c.cache.disk.usable() {
			break
		}
		group.Go(func() error { return c.cache.getWithRetries(fetching, w, nil, nil) })
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// AwaitWrites waits for the disk to keep or refuse what has been fetched. Prefetch does not wait for that.
func (c *Chain) AwaitWrites() { c.cache.fetcher.awaitWrites() }

// Missing returns about how many bytes a Prefetch of the same ranges would fetch.
func (c *Chain) Missing(name string, ranges []layer.Extent) int64 {
	f := c.files[name]
	if f == nil {
		return 0
	}
	var chunks []*layer.Chunk
	for _, r := range ranges {
		for piece := range f.image.Pieces(r.Offset, r.Length) {
			if piece.Chunk != nil {
				chunks = append(chunks, piece.Chunk)
			}
		}
	}
	var missing int64
	for run := range layer.Runs(layer.SortChunks(chunks), maxRun, layer.SmallGap) {
		w := c.wantRun(run, Background)
		for _, mark := range c.cache.disk.read(w.object.id, w.span, nil) {
			if isMissing(mark) {
				missing += pageSize
			}
		}
	}
	return missing
}
