package raft

import (
	"sync"
	"time"
)

const (
	// A node pulses once in this many beats to the followers of its sleeping leaders, and to the leaders
	// of its sleeping followers.
	beatsPerLeadersPulse   = 2
	beatsPerFollowersPulse = 8
)

// A pulse is what has been heard from another node in one of its generations. It is never heard again once
// that node has begun the next.
type pulse struct {
	url        string
	generation uint64

	mu    sync.Mutex
	at    time.Time
	leads bool // the node then led one of this node's replicas, and so pulsed quickly
	gaps  gaps
}

// last also returns the longest recent gap, as it would have been between heartbeats.
func (p *pulse) last() (at time.Time, longestGap time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at, p.gaps.longest - (beatsPerLeadersPulse-1)*beatEvery
}

// pulses has the latest pulse of each node.
type pulses struct{ byURL sync.Map }

// hear takes the first heartbeat of a frame, which is from the node itself.
func (ps *pulses) hear(now time.Time, url string, h heartbeat, bounds silenceBounds) *pulse {
	known, _ := ps.byURL.Load(url)
	p, _ := known.(*pulse)
	if p == nil || p.generation != h.term {
		p = &pulse{url: url, generation: h.term}
		ps.byURL.Store(url, p)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leads && h.fromLeader {
		p.gaps.note(now, now.Sub(p.at), bounds)
	}
	p.at, p.leads = now, h.fromLeader
	return p
}
