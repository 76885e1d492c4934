package raft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// Stalls of these lengths are jitter. No failover could cure a shorter one, and a longer one is a failure.
	shortestStall, longestStall = 100 * time.Millisecond, 1500 * time.Millisecond
	// A node remembers the longest stall in each of stallSlots periods. One stall shows on several connections, and must count once.
	stallPeriod = 2 * time.Second
	stallSlots  = 60
	// Stalls must have come in this many periods. So a node that has frozen once or twice slows no later failover.
	stallsForJitter = 4
)

// A jitter has the recent stalls of this node and of those that it follows. Where machines or the network often stall, a silence
// says less, and an election or a handover would only add work. So each timeout that judges a node allows for it (journal/lateness.md).
type jitter struct {
	allowed atomic.Int64

	mu     sync.Mutex
	period int64
	stalls [stallSlots]time.Duration
}

// allowance is how long a healthy node may be silent. It is 0 in a steady cluster.
func (j *jitter) allowance() time.Duration { return time.Duration(j.allowed.Load()) }

// note takes the time by which something was late. It is called at each beat, so old stalls are forgotten.
func (j *jitter) note(now time.Time, late time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	period := clock.Periods(now, stallPeriod)
	changed := period > j.period
	for p := max(j.period, period-stallSlots) + 1; p <= period; p++ {
		j.stalls[p%stallSlots] = 0
	}
	j.period = max(j.period, period)
	slot := &j.stalls[j.period%stallSlots]
	if late >= shortestStall && late <= longestStall && late > *slot {
		*slot = late
		changed = true
	}
	if changed {
		sorted := j.stalls
		slices.Sort(sorted[:])
		j.allowed.Store(int64(min(3*sorted[stallSlots-stallsForJitter], longestStall)))
	}
}

// quorumTimeout is how long a leader leads without a majority. It outlasts its followers' patience with it.
func (e *Engine) quorumTimeout() time.Duration {
	return max(e.tuning.quorumTimeout, e.jitter.allowance()*5/4)
}
