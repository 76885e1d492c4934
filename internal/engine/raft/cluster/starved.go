package cluster

import (
	"slices"
	"time"
)

// A node's door keeps its commits quick however far its calls fall behind, so their delay does not show that
// something else has taken its cores. This file decides when the wait at the door counts too (journal/moving-leaders.md).

// Cores is what a node gets of its machine, in tenths of a core.
type Cores struct {
	Used int `json:",omitempty"`
	// Idle is how much more it could use.
	Idle int `json:",omitempty"`
}

// hasRoomFor reports whether a node has more idle than all that another can get.
func (c Cores) hasRoomFor(other Cores) bool { return c.Idle > other.Used+other.Idle }

// starves reports whether a node's calls wait for CPU, although most other nodes have more idle than it gets.
// In a cluster that is simply overloaded they have not, and a move would only cost time.
func (v View) starves(self string, measured Speed) bool {
	if measured.Backlog == 0 {
		return false
	}
	var roomy, others int
	for url, node := range v.Nodes {
		if url == self || !node.Live {
			continue
		}
		others++
		if node.Speed.Cores.hasRoomFor(measured.Cores) {
			roomy++
		}
	}
	return 2*roomy > others
}

// A BacklogHistory tells a lasting backlog from a burst. Its zero value is ready.
type BacklogHistory struct {
	// waits covers two seconds, so a shorter burst or stall moves no shard.
	waits [8]time.Duration
	next  int
}

// Observe takes the wait of the oldest call at the door, once in each delay.Period, and returns Speed.Backlog.
func (h *BacklogHistory) Observe(wait time.Duration) time.Duration {
	const noticeable = 100 * time.Millisecond
	h.waits[h.next] = wait
	h.next = (h.next + 1) % len(h.waits)
	if least := slices.Min(h.waits[:]); least >= noticeable {
		return least
	}
	return 0
}
