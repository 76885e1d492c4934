package cluster

import (
	"slices"
	"time"
)

// A node is slow when its commits take this long, and this many times as long
// as most nodes', so many times in a row.
const (
	slowCommit  = 10 * time.Millisecond
	slowFactor  = 2.5
	slowStrikes = 3

	// A node that leads nothing cannot tell whether it is still slow. So it tries
	// again after a rest, which doubles each time that it soon fails again.
	firstRest, longestRest = time.Minute, 16 * time.Minute
)

// A Pace decides when a node is too slow to lead. A slow follower is outvoted,
// but every call on a shard waits for its leader (journal/slow-machines.md).
type Pace struct {
	strikes int
	rest    time.Duration
	until   time.Time
}

// Slow takes how long a node's commits have lately taken, about once a second.
// At most a third of the nodes step aside, since the others get their work.
func (p *Pace) Slow(v View, self string, commit time.Duration, now time.Time) bool {
	if now.Before(p.until) {
		return true
	}
	var others []time.Duration
	live, slow := 1, 1
	for url, node := range v.Nodes {
		if url == self || !node.Live {
			continue
		}
		if live++; node.Slow {
			slow++
		} else if node.CommitTime > 0 {
			others = append(others, node.CommitTime)
		}
	}
	slices.Sort(others)
	if p.strikes++; len(others) == 0 || commit < max(slowCommit, time.Duration(slowFactor*float64(others[len(others)/2]))) {
		p.strikes = 0
	}
	if p.strikes < slowStrikes || 3*slow > live {
		return false
	}
	if p.rest = min(2*p.rest, longestRest); now.Sub(p.until) > p.rest {
		p.rest = firstRest
	}
	p.strikes, p.until = 0, now.Add(p.rest)
	return true
}
