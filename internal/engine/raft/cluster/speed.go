package cluster

import (
	"slices"
	"time"
)

// This file decides which nodes are slow. A node that leads nothing is measured all the same, by
// how late it acknowledges what its leaders send. So we can tell whether it has recovered without
// giving it a shard (journal/slow-machines.md).
const (
	// Callers begin to notice a leader with this delay.
	noticeableDelay = 5 * time.Millisecond
	// Calls begin to queue for a node's cores once it uses this percentage of them.
	busyCPU = 60
	// A node is slow if its delay is over slowDelay, and also over slowFactor times the typical
	// delay.
	slowDelay  = 10 * time.Millisecond
	slowFactor = 3
	// If even the typical delay is over slowDelay, the cluster may be overloaded, and moving shards
	// would make that worse. Then strictFactor applies instead of slowFactor, but see delayLimit.
	strictFactor = 10
	// A node whose delay is less than 1.5 times its limit counts as slow only after this long.
	mildTimeout = 2 * time.Second
	// Where nodes often stall, one must stay late for this many of the longest stalls. The next leader would stall too.
	jittersToBeSlow = 8
	// A late node counts as overloaded rather than slow if its share of the load is more than
	// overload times its average over about the last shareMemory observations. That lasts for at
	// most longestExcuse.
	overload      = 1.15
	shareMemory   = 20
	longestExcuse = time.Minute
	// Some nodes are slow only while they lead. So a node that was slow as a leader is on probation
	// afterwards, and for twice as long whenever that happens again.
	firstProbation   = 30 * time.Second
	longestProbation = 16 * time.Minute
	// longestTenure is the most that the function Tenure returns.
	longestTenure = 20 * time.Second
)

// IdleLoad is the Load below which nobody waits for a shard, so that it is not measured.
const IdleLoad = 4 << 10

// Speed is what a node has measured, and what it concludes about itself.
type Speed struct {
	// Acks is how late each node acknowledges the entries that this one sends it.
	Acks map[string]time.Duration `json:",omitempty"`
	// Own is how much longer its commits take than its quickest follower takes to acknowledge them.
	Own time.Duration `json:",omitempty"`

	// Saturated says that the node's own work has lately kept all its cores busy.
	Saturated bool `json:",omitempty"`
	// CPU is the percentage of its cores that it has used, over about the time for which Load is averaged.
	CPU   int   `json:",omitempty"`
	Cores Cores `json:",omitzero"`
	// Backlog is how long its calls have to wait at its door, if that has lasted.
	Backlog time.Duration `json:",omitempty"`

	// Starved says that the Backlog counts, because other nodes have more room.
	Starved bool `json:",omitempty"`
	// Delay is what the node adds to a commit, by Own or by the others' Acks, or to a call if it is Starved.
	Delay       time.Duration `json:",omitempty"`
	Slow        bool          `json:",omitempty"`
	OnProbation bool          `json:",omitempty"`
	// Stays says that the node keeps its shards even if it is slow, because an operator wants that.
	Stays bool `json:",omitempty"`
}

// A SpeedHistory turns a node's regular measurements into its Speed. Its zero value is ready.
type SpeedHistory struct {
	// Jitter is how long healthy nodes have lately stalled. The caller keeps it up to date.
	Jitter time.Duration

	slow      bool
	blamed    bool // it has led a shard that was in use, since it last became slow
	probation time.Duration
	until     time.Time

	share        float64 // its average share of the load, while it was not late
	lateSince    time.Time
	doubtedSince time.Time // when it became late with no overload to explain that
}

// Observe completes the Speed of the node self, whose measurements and Stays are given.
func (h *SpeedHistory) Observe(now time.Time, v View, self string, measured Speed) Speed {
	acks := v.ackDelay(self)
	if acks == 0 {
		acks = v.leastDelay(measured.Acks)
	}
	measured.Delay = max(measured.Own, acks)
	measured.Starved = v.starves(self, measured)
	if measured.Starved {
		measured.Delay = max(measured.Delay, measured.Backlog)
	}
	limit := v.delayLimit(self)
	if h.slow {
		limit = limit * 2 / 3 // so that a node near the limit does not go back and forth
	}
	// A cluster of one node has nobody to compare it with, and nobody to hand a shard to.
	late := measured.Delay > limit && len(v.Nodes) > 1
	share := v.share(self)
	if !late {
		h.lateSince = now
		h.share += (share - h.share) / shareMemory
	}
	// Overload is no excuse for a node with only one shard, because balancing cannot take any of
	// its load away.
	excused := h.overloaded(now, share) && v.leadsInUse(self) > 1
	// But work that fills one node's cores would fill the next one's too.
	if measured.Saturated && !measured.Starved && now.Sub(h.lateSince) < longestExcuse {
		excused = true
	}
	if excused || !late {
		h.doubtedSince = now
	}
	// A node that is only a little late is often just warming its cache.
	timeout := mildTimeout
	if measured.Delay > limit*3/2 {
		timeout = 0
	}
	timeout = max(timeout, jittersToBeSlow*h.Jitter)
	h.slow = late && (h.slow || now.Sub(h.doubtedSince) > timeout)
	if h.slow && !h.blamed && v.leadsInUse(self) > 0 {
		if now.Sub(h.until) > longestProbation {
			h.probation = 0
		}
		h.probation = min(max(firstProbation, 2*h.probation), longestProbation)
		h.blamed = true
	}
	if h.blamed {
		h.until = now.Add(h.probation)
		h.blamed = h.slow
	}
	measured.Slow = h.slow
	measured.OnProbation = now.Before(h.until) && !measured.Stays
	return measured
}

// delayLimit returns the delay above which a node is late.
//
// A sound cluster may stay a little over slowDelay for good. So for the only node that stands out, the factor
// grows gradually with the typical delay. That starts no cascade, since a second node gets strictFactor (journal/run-at-scale.md).
func (v View) delayLimit(self string) time.Duration {
	typical := v.typicalDelay(self)
	if typical <= slowDelay {
		return max(slowDelay, slowFactor*typical)
	}
	factor := min(slowFactor*float64(typical)/float64(slowDelay), strictFactor)
	limit := time.Duration(factor * float64(typical))
	for url, node := range v.Nodes {
		if url == self || !node.Live {
			continue
		}
		if node.Speed.OnProbation || node.Speed.Delay > limit {
			return strictFactor * typical
		}
	}
	return limit
}

// overloaded reports whether the node has been given more work than it was carrying. If that makes
// it late, balancing takes only the excess away. If it counted as slow and gave up all its shards,
// it would overload the nodes that took them, and so on in a cascade.
func (h *SpeedHistory) overloaded(now time.Time, share float64) bool {
	return share > max(h.share, 1)*overload && now.Sub(h.lateSince) < longestExcuse
}

// share is the load of the shards that a node leads, as a multiple of the mean.
func (v View) share(url string) float64 {
	var own, total, nodes int
	for at, node := range v.Nodes {
		if !node.Live {
			continue
		}
		nodes++
		for _, r := range node.Hosted {
			if r.Leads {
				total += r.Load
			}
			if r.Leads && at == url {
				own += r.Load
			}
		}
	}
	return float64(own*nodes) / float64(max(total, 1))
}

// ackDelay is how late a node acknowledges. A slow leader finds all its followers late, so this
// takes the median over the leaders that have measured it.
func (v View) ackDelay(url string) time.Duration {
	var delays []time.Duration
	for _, node := range v.Nodes {
		if delay, found := node.Speed.Acks[url]; found && node.Live {
			delays = append(delays, delay)
		}
	}
	return lowerMedian(delays)
}

// leastDelay returns the delay of a leader's quickest follower, or 0 if it has fewer than two. It
// stands in for the ackDelay of a node that leads every shard, and which nobody therefore measures.
// If all its followers seem late, it may well be the cause, and must not look quicker than they do.
func (v View) leastDelay(followers map[string]time.Duration) time.Duration {
	if len(followers) < 2 {
		return 0
	}
	var delays []time.Duration
	for url := range followers {
		delays = append(delays, v.Nodes[url].Speed.Delay)
	}
	return slices.Min(delays)
}

// typicalDelay returns the median delay of the other nodes that have been measured.
func (v View) typicalDelay(except string) time.Duration {
	var delays []time.Duration
	for url, node := range v.Nodes {
		if url != except && node.Live && node.Speed.Delay > 0 {
			delays = append(delays, node.Speed.Delay)
		}
	}
	return lowerMedian(delays)
}

func lowerMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// leadsInUse counts the shards that a node leads and somebody uses.
func (v View) leadsInUse(url string) (count int) {
	for _, r := range v.Nodes[url].Hosted {
		if r.Leads && r.Load >= IdleLoad {
			count++
		}
	}
	return count
}

// outpaces reports whether a node is clearly faster than another whose delay callers notice. We
// take that to mean that it has spare capacity, since a node with none acknowledges late.
func (s Speed) outpaces(other Speed) bool {
	if other.Starved && !s.Cores.hasRoomFor(other.Cores) {
		return false
	}
	return other.Delay > noticeableDelay && 2*s.Delay < other.Delay
}

// shortOfCPU reports whether callers wait for a node because of its own work.
func (s Speed) shortOfCPU() bool { return s.Delay > noticeableDelay && s.CPU >= busyCPU }

// mayRelieve reports whether a node may be given another's shard for the sake of balance.
func (s Speed) mayRelieve(other Speed) bool {
	if s.Saturated {
		return false
	}
	return s.outpaces(other) || !s.OnProbation && s.Delay <= max(other.Delay, noticeableDelay)
}

// Tenure returns how long a slow leader keeps a shard before it hands over, given how many leaders
// the shard has had in the last TenureWindow. Without it, a shard that makes any node slow would
// keep moving from node to node, and find a cold cache each time.
func Tenure(leaders int) time.Duration {
	return min(time.Duration((leaders-1)*(leaders-1))*2*time.Second, longestTenure)
}

// TenureWindow is how long a change of leader is remembered.
const TenureWindow = 2 * time.Minute
