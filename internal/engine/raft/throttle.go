package raft

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node throttles its rebuilds for throttleLasts after a commit that took slowCommit or
	// longer.
	slowCommit    = 10 * time.Millisecond
	throttleLasts = 250 * time.Millisecond
	// Its rebuilds, in and out together, then get one page in throttleInterval: 12 MiB/s.
	throttleInterval = 20 * time.Millisecond
	// A rebuild is throttled for only this long. Where commits are always slow, a large one would
	// otherwise outlast the log that it needs, and have to begin again.
	throttleTimeout = 5 * time.Minute
)

// A throttle slows a node's rebuilds while its commits are slow, whether because of the CPU or the
// disk. It never stops them, because their shards are missing a replica.
type throttle struct {
	felt    atomic.Pointer[time.Time]
	pausing sync.Mutex
}

func (s *throttle) note(commit time.Duration) {
	if commit > slowCommit {
		s.felt.Store(new(time.Now()))
	}
}

// giveWay is called for each page of a rebuild, and pauses if the node is throttling.
func (s *throttle) giveWay(began time.Time) {
	if felt := s.felt.Load(); felt != nil && time.Since(*felt) < throttleLasts && time.Since(began) < throttleTimeout {
		s.pausing.Lock()
		defer s.pausing.Unlock()
		time.Sleep(throttleInterval)
	}
}
