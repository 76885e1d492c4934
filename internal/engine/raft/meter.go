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

	// The rest belongs to note.
	written uint64
	noted   time.Time
}

// note takes the log's size. While a replica catches up, its growth says nothing.
func (m *meter) note(now time.Time, written uint64, caughtUp bool) {
	if passed := now.Sub(m.noted); caughtUp && passed > 0 {
		kept := math.Exp(-float64(passed) / float64(meterMemory))
		m.rate.Store(int64(kept*float64(m.rate.Load()) + (1-kept)*float64(written-m.written)/passed.Seconds()))
	}
	m.written = written
	m.noted = now
}
