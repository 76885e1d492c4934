package raft

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A node is under strain for strainLasts after a commit that took slowCommit.
	slowCommit  = 10 * time.Millisecond
	strainLasts = 250 * time.Millisecond
	// Its rebuilds, in and out together, then get one page in strainRest: 12 MiB/s.
	strainRest = 20 * time.Millisecond
	// A rebuild gives way for this long only. Where commits are always slow, a
	// large one would otherwise outlast the log that it needs, and begin again.
	strainPatience = 5 * time.Minute
)

// A strain slows a node's rebuilds while its commits are slow, whether for want
// of cores or of disk. It never stops them, as their shards are a copy short.
type strain struct {
	felt    atomic.Pointer[time.Time]
	resting sync.Mutex
}

func (s *strain) note(commit time.Duration) {
	if commit > slowCommit {
		s.felt.Store(new(time.Now()))
	}
}

// giveWay is called for each page of a rebuild.
func (s *strain) giveWay(began time.Time) {
	if felt := s.felt.Load(); felt != nil && time.Since(*felt) < strainLasts && time.Since(began) < strainPatience {
		s.resting.Lock()
		defer s.resting.Unlock()
		time.Sleep(strainRest)
	}
}
