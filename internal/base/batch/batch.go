// Package batch lets one goroutine advance many calls. Each call takes a step that does not wait,
// and leaves what is dear, such as a wake-up or a write to a socket, to the end of the batch, where
// it is done once for all of them. journal/batched-calls.md has the measurements.
package batch

import (
	"slices"
	"time"
)

// Size is how many steps one goroutine takes. They last for about a millisecond together, so
// larger work is spread over the cores.
const Size = 48

// largeSize takes its place under the longest beat, when warm caches matter more than a millisecond does.
const largeSize = 128

// A Step is the part of a call that follows a wait.
type Step interface {
	// Continue is given the outcome of the wait. It must neither block nor panic.
	Continue(b *Batch, err error)
}

// A Flusher has work that the calls of a batch share.
type Flusher interface{ Flush() }

// A Batch belongs to one goroutine. Its zero value is ready.
type Batch struct{ flushers []Flusher }

// AtEnd has End call f once, however many calls ask for that.
func (b *Batch) AtEnd(f Flusher) {
	if !slices.Contains(b.flushers, f) {
		b.flushers = append(b.flushers, f)
	}
}

// End flushes. It must be called before the goroutine waits for anything. The batch may then be used again.
func (b *Batch) End() {
	for _, f := range b.flushers {
		f.Flush()
	}
	clear(b.flushers)
	b.flushers = b.flushers[:0]
}

// Run continues some steps in other goroutines, and returns at once. It keeps the slice.
func Run[S Step](steps []S, err error) {
	size := Size
	if len(steps) > Size && NodeTempo.Beat(time.Now()) == LongestBeat {
		size = largeSize
	}
	for some := range slices.Chunk(steps, size) {
		go run(some, err)
	}
}

func run[S Step](steps []S, err error) {
	growStack(0)
	b := Batch{flushers: make([]Flusher, 0, len(steps))}
	for _, step := range steps {
		step.Continue(&b, err)
	}
	b.End()
}

// growStack enlarges a new goroutine's stack while it is empty. Otherwise it would be copied
// several times, each time with all the frames of a deep call.
//
//go:noinline
func growStack(i int) byte {
	var frame [12 << 10]byte
	return frame[i]
}
