// Package score keeps what the benchmark's workers saw in each second, and decides whether
// the cluster sustained a rate. It does no I/O.
package score

import (
	"time"

	"github.com/tidemark/tidemark/lab/latency"
)

// A Counter names one of a Tally's counts.
type Counter int

// Unless it says otherwise, a count goes to the second in which its request
// was meant to be sent. Result files store counts by number: add new ones last.
const (
	Offered    Counter = iota // arrivals
	Settled                   // arrivals that have ended, well or badly
	References                // acknowledged pins and publishes, in the second of the answer
	Requests                  // calls of every sort to the catalog
	Misses                    // timeouts, wrongful refusals, and arrivals that were shed
	Raced                     // rightful refusals: pins that lost a race with a delete
	Violations                // broken promises

	Holds            // holds that were granted
	ChainsRead       // holds that read and verified their whole chain
	Deletes          // snapshots deleted, old and new
	DeletedWhileHeld // those of them that were held at the time
	Doomed           // new snapshots deleted
	DoomedLifeMillis // the sum of their ages
	Replays          // requests sent again
	SpreadPins       // pins of a snapshot drawn evenly from all
	SpreadDepth      // the sum of their depths

	// These two are estimates from the sample of objects that is watched.
	Dropped // checkpoints that lost their last reference
	Gone    // checkpoints whose objects left the store, in the second that was seen
	// NeverGone counts watched objects that were still there when the run ended.
	NeverGone
	Checkpoints // publishes that moved the head of a sandbox, in the second of the answer
	Forks       // likewise
	Opens       // likewise

	counters
)

// A Timer names one of a Tally's histograms.
type Timer int

// The first three run from the arrival's intended time.
const (
	Pin      Timer = iota
	Add            // until AddLayers has answered
	Publish        // until the layers are added, uploaded and published
	Reclaim        // from dropping the last reference until the store has no object
	Lateness       // until the generator really began the request

	// These are for sandboxes. An open's hold counts under Pin too, and a checkpoint under Add and Publish.
	Fork
	Open       // from its intended time, or the end of its fork, until its place is promised
	Start      // a fork and its open
	Checkpoint // as Publish
	Upload     // a checkpoint's
	Seal       // a checkpoint's last call, which seals and publishes it
	OpenHold   // as Open, until its hold is granted

	timers
)

// A Tally is what happened in some time.
type Tally struct {
	Counts [counters]int64
	Times  [timers]latency.Histogram
	// Slowest has each shard's slowest pin, which is how long the shard stalled.
	// An add may be forwarded, and so says less about any one shard.
	Slowest []time.Duration `json:",omitempty"`
}

// Pinned notes how long a pin on a shard took.
func (t *Tally) Pinned(shard int, took time.Duration) {
	for len(t.Slowest) <= shard {
		t.Slowest = append(t.Slowest, 0)
	}
	t.Slowest[shard] = max(t.Slowest[shard], took)
}

func (t *Tally) slowestMillis() (millis []float64) {
	for _, took := range t.Slowest {
		millis = append(millis, round(took.Seconds()*1e3))
	}
	return millis
}

// Merge adds another tally.
func (t *Tally) Merge(other *Tally) {
	for c, n := range other.Counts {
		t.Counts[c] += n
	}
	for i, h := range other.Times {
		t.Times[i].Merge(h)
	}
	for shard, took := range other.Slowest {
		t.Pinned(shard, took)
	}
}

// A Timeline has a tally for each second since the run began.
type Timeline map[int]*Tally

// At returns the tally of a second, making it if need be.
func (l Timeline) At(second int) *Tally {
	if l[second] == nil {
		l[second] = new(Tally)
	}
	return l[second]
}

// Merge adds another timeline that has the same beginning.
func (l Timeline) Merge(other Timeline) {
	for second, t := range other {
		l.At(second).Merge(t)
	}
}

// A Span is the seconds from From up to, but not including, To.
type Span struct{ From, To int }

// Seconds returns its length.
func (s Span) Seconds() float64 { return float64(s.To - s.From) }

// Sum returns the tally of a span.
func (l Timeline) Sum(s Span) *Tally {
	sum := new(Tally)
	for second := s.From; second < s.To; second++ {
		if t := l[second]; t != nil {
			sum.Merge(t)
		}
	}
	return sum
}

// Count returns one count of a span.
func (l Timeline) Count(c Counter, s Span) (n int64) {
	for second, t := range l {
		if s.From <= second && second < s.To {
			n += t.Counts[c]
		}
	}
	return n
}
