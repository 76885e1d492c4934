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
	f, err := c.find(name)
	if err != nil {
		return err
	}
	return c.prefetch(ctx, c.plan(f, ranges, priority), priority)
}

// plan returns the requests for some ranges of a file, the most urgent first.
func (c *Chain) plan(f *file, ranges []layer.Extent, priority Priority) []want {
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
	return wants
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

// hiddenLayers is of how many layers they are fetched. The last version of a list is seldom deeper, and finding it there takes one more round trip.
const hiddenLayers = 8

// RequestHidden starts to fetch the beginning of the top layers, where their hidden files are stored, and does not
// wait for that. If it is called before OpenChain, reading those files takes no round trip of its own.
func (c *Cache) RequestHidden(ctx context.Context, hold layer.Source) {
	s := c.newSource(hold)
	for i, left := len(s.objects)-1, hiddenLayers; i >= 0 && left > 0; i-- {
		// A smaller layer comes whole with its index.
		if s.objects[i].size > window {
			left--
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
