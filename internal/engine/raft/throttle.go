package raft

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node is under throttle for throttleLasts after a commit that took slowCommit.
	slowCommit    = 10 * time.Millisecond
	throttleLasts = 250 * time.Millisecond
	// Its rebuilds, in and out together, then get one page in throttleInterval: 12 MiB/s.
	throttleInterval = 20 * time.Millisecond
	// A rebuild gives way for this long only. Where commits are always slow, a
	// large one would otherwise outlast the log that it needs, and begin again.
	throttleTimeout = 5 * time.Minute
)

// A throttle slows a node's rebuilds while its commits are slow, whether for want
// of cores or of disk. It never stops them, as their shards are a copy short.
type throttle struct {
	felt    atomic.Pointer[time.Time]
	pausing sync.Mutex
}

func (s *throttle) note(commit time.Duration) {
	if commit > slowCommit {
		s.felt.Store(new(time.Now()))
	}
}

// giveWay is called for each page of a rebuild.
func (s *throttle) giveWay(began time.Time) {
	if felt := s.felt.Load(); felt != nil && time.Since(*felt) < throttleLasts && time.Since(began) < throttleTimeout {
		s.pausing.Lock()
		defer s.pausing.Unlock()
		time.Sleep(throttleInterval)
	}
}
