package raft

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
)

// pulseEvery is how often a node pulses to those with which it shares a sleeping shard. It can take that much longer
// to notice that such a shard's leader is frozen or cut off.
const pulseEvery = 2 * clock.Grid

// A pulse is what has been heard from another node in one of its generations. It is never heard again once
// that node has begun the next.
type pulse struct {
	url        string
	generation uint64

	mu    sync.Mutex
	at    time.Time
	leads bool // the node then led one of this node's replicas, and so owed the next pulse
	gaps  gaps // of the times by which pulses were late
}

func (p *pulse) last() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at
}

// overdue returns how late the next pulse is, and the latest that one has recently been.
func (p *pulse) overdue(now time.Time) (by, longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.at) - pulseEvery, p.gaps.longest
}

// pulses has the latest pulse of each node.
type pulses struct{ byURL sync.Map }

// hear takes the first heartbeat of a frame, which is from the node itself.
func (ps *pulses) hear(now time.Time, url string, h heartbeat, bounds silenceBounds, jitter *jitter) *pulse {
	known, _ := ps.byURL.Load(url)
	p, _ := known.(*pulse)
	if p == nil || p.generation != h.term {
		p = &pulse{url: url, generation: h.term}
		ps.byURL.Store(url, p)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leads && h.fromLeader {
		late := now.Sub(p.at) - pulseEvery
		p.gaps.note(now, late, bounds)
		jitter.note(now, late)
	}
	p.at, p.leads = now, h.fromLeader
	return p
}
