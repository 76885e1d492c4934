package cache

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/layer"
)

// A guess fetches bytes that nobody has asked for: those around a read, or ahead of it. On a host with room to spare it costs
// nothing that anybody would miss. While the link, the cores or the disk are full, guesses must pay for themselves
// by being used. See journal/guesses-must-pay.md.

const (
	// Each guessed byte costs one of credit. Using it earns usedReward, so guesses go on if two thirds of them are used.
	usedReward = 1.5
	// Each byte that a reader waits for earns missReward, so that guessing is tried again.
	missReward = 0.25
	// If only the cores are full, a request that a reader waits for earns requestWorth too. With its fault it takes about half as much CPU as guessing that many bytes.
	requestWorth = requestSize
	// A layer with a crowd of other readers is guessed at only on credit too. They have most of it a millisecond away, and each guess costs two hosts.
	crowd = 2
	// With a throng of them, a host guesses at that layer only ahead of a disk's streams, and around what it relays. There one guess serves all.
	throng = 8
	// maxCredit bounds the credit, and the debt.
	maxCredit = 4 << 20
	// maxRemembered is how many windows with unused guesses are remembered, at least. That is 2 GiB.
	maxRemembered = 8 << 10
	// guessPatience is how long a guess waits for its turn. After that its reader has moved on.
	guessPatience = time.Second
	// roomInterval is how often background work looks whether there is room for it.
	roomInterval = 250 * time.Millisecond
)

type windowID struct {
	object objectID
	number int64
}

// guesses keeps the account of a whole Cache.
type guesses struct {
	mu     sync.Mutex
	credit int64
	// unused has a bit for each page that was guessed and has not been read. When it is full, it replaces older.
	unused, older map[windowID]uint64
}

func newGuesses() *guesses { return &guesses{credit: maxCredit, unused: map[windowID]uint64{}} }

func (g *guesses) hasCredit() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.credit > 0
}

func (g *guesses) earn(bytes float64) {
	g.credit = min(max(g.credit+int64(bytes), -maxCredit), maxCredit)
}

// missed takes a read that must wait for a request, on a host that is short only of cores.
func (g *guesses) missed() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.earn(requestWorth)
}

// fetching takes the pages of a request, of which a reader is waiting for those that overlap awaited.
func (g *guesses) fetching(object objectID, pages, awaited span) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.unused) > maxRemembered {
		g.older, g.unused = g.unused, map[windowID]uint64{}
	}
	awaited = awaited.widened(pageSize, pages.end)
	for at := pages.start; at < pages.end; at += pageSize {
		if at >= awaited.start && at < awaited.end {
			g.earn(missReward * pageSize)
			continue
		}
		g.earn(-pageSize)
		g.unused[windowID{object, at / window}] |= 1 << (at % window / pageSize)
	}
}

// reading takes a span that is about to be read.
func (g *guesses) reading(object objectID, s span) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for number := s.start / window; number*window < s.end; number++ {
		id := windowID{object, number}
		part := s.overlap(span{number * window, (number + 1) * window})
		pages := (uint64(1)<<part.pages() - 1) << (part.start % window / pageSize)
		for _, generation := range []map[windowID]uint64{g.unused, g.older} {
			if used := generation[id] & pages; used != 0 {
				g.earn(usedReward * pageSize * float64(bits.OnesCount64(used)))
				generation[id] &^= used
			}
		}
	}
}

// isStrained reports whether a guess would take something that readers need.
func (f *fetcher) isStrained() bool { return f.lacksRoom() || f.isBusy() }

func (f *fetcher) lacksRoom() bool { return f.link.isTight() || f.disk.isCrowded() }

func (f *fetcher) mayGuess() bool { return f.guesses.hasCredit() || !f.isStrained() }

// afford narrows a want to the guess that the host can pay for. It fails if nothing is left.
func (f *fetcher) afford(w *want, readers int) error {
	if readers >= throng && w.priority == needed {
		w.around = span{}
	}
	lacksRoom := readers >= crowd || f.lacksRoom()
	if !lacksRoom && !f.isBusy() {
		return nil
	}
	w.earnsRequest = !lacksRoom && w.priority == needed
	hasCredit := f.guesses.hasCredit() || w.earnsRequest
	if w.priority != needed && !hasCredit {
		return errNoGuess
	}
	if w.priority != needed || !hasCredit {
		w.around = span{}
	}
	return nil
}

// guess starts to fetch some bytes, for as long as the host can afford that. It does not wait for them, and
// ignores failures, because a read that needs the bytes will fetch them itself.
func (c *Cache) guess(ctx context.Context, wants []want) (isWhole bool) {
	ctx, cancel := context.WithTimeout(ctx, guessPatience)
	defer cancel()
	for _, w := range wants {
		w.guessed = true
		if _, err := c.fetcher.begin(ctx, w, nil); err != nil {
			return false
		}
	}
	return true
}

// A range of a VM's memory points to small pieces of many files in its disk image, and the next ranges point to their
// neighbours. So on a host that is not strained, Guess fetches whole units of aroundSize. See journal/crowds-and-herds.md.
const aroundSize = 2 << 20

// mostWidened bounds the megabytes that one Guess fetches whole. In the page cache of a database, each page may point to another one.
const mostWidened = 32

// Guess starts to fetch a range of a file that a reader may soon want, unless the host is strained and its earlier
// guesses have gone unused. It waits for no request, and reports whether it has asked for all of the range.
func (c *Chain) Guess(ctx context.Context, name string, r layer.Extent) (isWhole bool) {
	f := c.files[name]
	if f == nil || !c.cache.fetcher.mayGuess() {
		return false
	}
	wants := c.outsideThrongs(ctx, c.plan(f, []layer.Extent{r}, Soon))
	if !c.IsStrained() {
		c.widen(wants)
	}
	return c.cache.guess(ctx, wants)
}

// outsideThrongs drops the wants for layers that a throng reads. A sandbox's own layers are still a round trip to the store away.
func (c *Chain) outsideThrongs(ctx context.Context, wants []want) []want {
	return slices.DeleteFunc(wants, func(w want) bool {
		return c.cache.options.Peers.Readers(ctx, c.Source, w.object.place, false) >= throng
	})
}

// widen makes some wants fetch whole units of aroundSize, up to mostWidened.
func (c *Chain) widen(wants []want) {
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
}

// AwaitRoom returns once the link has had room for a while and the disk has room, or when ctx ends.
// Work that nobody waits for should call it before each step.
func (c *Chain) AwaitRoom(ctx context.Context) {
	for ctx.Err() == nil && c.cache.fetcher.lacksRoom() {
		clock.Sleep(ctx, roomInterval)
	}
}

// IsStrained reports whether the host's link, cores or cache are full, or the chain is being fetched in a
// crowd, so that work on a guess would delay readers.
func (c *Chain) IsStrained() bool {
	crowdedAt := c.crowdedAt.Load()
	return crowdedAt != nil && time.Since(*crowdedAt) < longestTight || c.cache.fetcher.isStrained()
}

// HasCrowd reports whether several other hosts read one of the chain's layers.
func (c *Chain) HasCrowd(ctx context.Context) bool {
	return slices.ContainsFunc(c.objects, func(o object) bool { return c.cache.options.Peers.Readers(ctx, c.Source, o.place, false) >= crowd })
}
