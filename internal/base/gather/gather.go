// Package gather puts the questions of many calls into batches, so that they share their messages.
package gather

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/batch"
)

const (
	// Spacing is the least time from one batch to the next, while questions come faster than they are answered.
	// It is small beside the wait for the bucket's log, which callers have at such rates anyway (P2).
	Spacing = 10 * time.Millisecond
	// MaxBatch is the most items in one batch. Further ones get batches of their own, at the same time.
	MaxBatch = 256

	// These bound what Batcher.Usual adds to a wait.
	mostDoublings, mostDoubled = 6, 4 * time.Second
)

// A Batcher passes items to a function in batches. An item that comes alone does not wait, and no batch waits
// for an earlier one to end. A batch begins after all its items were added, so it gives them no stale answer.
type Batcher[T any] struct {
	// Run gets each batch, in a goroutine of its own.
	Run func([]T)
	// Every, if set, takes the place of Spacing, and holds even for an item that comes alone. It is for items that nobody waits for.
	Every time.Duration
	// Spacing takes the place of the usual spacing, unless it is nil.
	Spacing func() time.Duration
	// Wait returns for how much longer a batch that is due must wait, even if it has a single item. It may be nil.
	Wait func() time.Duration
	// IsDear says that a batch costs the same whatever its size. The spacing then always holds, and MaxBatch does not.
	IsDear bool
	// InStep, if it returns true, has batches that follow each other begin at multiples of the spacing on the wall
	// clock. Whoever waits for the batches of several machines then waits no longer than for one's. It may be nil.
	InStep func() bool
	// Usual, if set, is how many batches may be in progress before each further one doubles the spacing. Batches that
	// are held up then become larger and fewer, in place of piling up. It suits only dear batches: others would come in bursts.
	Usual int

	mu      sync.Mutex
	waiting []T
	running int
	crowded bool      // the last batch had several items
	began   time.Time // of the last batch
}

// Add puts an item into the next batch. It does not block. The caller bounds the items that are under way.
func (b *Batcher[T]) Add(item T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, item)
	switch {
	case len(b.waiting) > 1:
	case b.running > 0, b.crowded, b.Every > 0, b.IsDear:
		b.beginAfterSpacing()
	default:
		go b.begin()
	}
}

// beginAfterSpacing needs mu to be locked. Like clock.Sleep, it sets no timer that is already due.
func (b *Batcher[T]) beginAfterSpacing() {
	spacing := cmp.Or(b.Every, max(Spacing, 2*batch.NodeTempo.Beat(time.Now())))
	if b.Spacing != nil {
		spacing = b.Spacing()
	}
	if b.Usual > 0 && b.running > b.Usual {
		spacing = max(spacing, min(spacing<<min(b.running-b.Usual, mostDoublings), mostDoubled))
	}
	now := time.Now()
	wait := spacing - now.Sub(b.began)
	if wait > -spacing && b.InStep != nil && b.InStep() {
		wait = batch.UntilNext(spacing, now)
	}
	if wait > 0 {
		time.AfterFunc(wait, b.begin)
	} else {
		go b.begin()
	}
}

func (b *Batcher[T]) begin() {
	if b.Wait != nil {
		time.Sleep(b.Wait())
	}
	b.mu.Lock()
	batches := [][]T{b.waiting}
	if !b.IsDear {
		batches = slices.Collect(slices.Chunk(b.waiting, MaxBatch))
	}
	b.crowded = len(b.waiting) > 1
	b.waiting = nil
	b.began = time.Now()
	b.running += len(batches)
	b.mu.Unlock()
	for _, items := range batches[1:] {
		go b.run(items)
	}
	b.run(batches[0])
}

func (b *Batcher[T]) run(items []T) {
	b.Run(items)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running--
}
