package raft

import (
	"math"
	"sync/atomic"
	"time"
)

// meterMemory is long enough that a stall or a burst does not move leaders.
const meterMemory = 10 * time.Second

// A meter averages how fast a replica's log grows, which stands for its shard's
// load. Followers keep one too, so that a new leader knows it at once.
type meter struct {
	rate atomic.Int64 // bytes a second

	// Only the method note uses the remaining fields.
	written uint64
	noted   time.Time
}

// note updates the rate from the log's size. It ignores growth while the replica is catching up,
// which does not reflect the load.
func (m *meter) note(now time.Time, written uint64, caughtUp bool) {
	if passed := now.Sub(m.noted); caughtUp && passed > 0 {
		kept := math.Exp(-float64(passed) / float64(meterMemory))
		m.rate.Store(int64(kept*float64(m.rate.Load()) + (1-kept)*float64(written-m.written)/passed.Seconds()))
	}
	m.written = written
	m.noted = now
}
