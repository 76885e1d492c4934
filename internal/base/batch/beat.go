package batch

import (
	"sync"
	"time"
)

// A commit costs its three nodes about a millisecond of CPU whatever its size, and each batch begins
// with cold caches. So the more packets a node gets, the longer it gathers work (journal/fewer-packets.md).
const (
	ShortestBeat, LongestBeat = 2 * time.Millisecond, 8 * time.Millisecond

	// The beat doubles at each of these rates, in packets a second.
	busyRate, veryBusyRate = 1000, 10_000
	rateMemory             = 250 * time.Millisecond
)

// A Tempo chooses a beat from the rate of callers' packets. It is safe for concurrent use.
type Tempo struct {
	mu    sync.Mutex
	rate  float64
	noted time.Time
}

// NodeTempo is that of this process.
var NodeTempo Tempo

// Note counts the packets that have come since the last call.
func (t *Tempo) Note(packets int, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	passed := now.Sub(t.noted).Seconds()
	span := max(passed, rateMemory.Seconds())
	t.rate = (t.rate*(span-passed) + float64(packets)) / span
	t.noted = now
}

// Beat returns for how long work should be gathered.
func (t *Tempo) Beat(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case now.Sub(t.noted) > rateMemory, t.rate < busyRate:
		return ShortestBeat
	case t.rate < veryBusyRate:
		return 2 * ShortestBeat
	}
	return LongestBeat
}

// UntilNext returns the time until the wall clock next shows a multiple of a beat. So all of a node's work wakes it together.
func UntilNext(beat time.Duration, now time.Time) time.Duration {
	return now.Truncate(beat).Add(beat).Sub(now)
}
