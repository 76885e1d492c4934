package raft

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/delay"
	"github.com/tidemark/tidemark/internal/base/threads"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A node is saturated for this long after it has used this share of its cores.
const (
	saturatedFor   = 3 * time.Second
	saturatedShare = 0.9
)

// measureSpeed keeps the node's cluster.Speed up to date until ctx ends.
func (e *Engine) measureSpeed(ctx context.Context) {
	var history cluster.SpeedHistory
	var last cluster.Speed
	var saturatedUntil time.Time
	var averageUse float64
	cpu := delay.NewCPUMeter(threads.Most())
	machine := newCoreMeter()
	var backlog cluster.BacklogHistory
	for clock.SleepUntilNext(ctx, delay.Period) {
		now := time.Now()
		view := e.peers.View()
		use := cpu.Read(now)
		averageUse += (use - averageUse) * float64(delay.Period) / float64(meterMemory)
		if use >= saturatedShare {
			saturatedUntil = now.Add(saturatedFor)
		}
		measured := e.measure(now, view, last)
		measured.Saturated = now.Before(saturatedUntil)
		history.Jitter = e.jitter.allowance()
		measured.CPU = int(100 * averageUse)
		measured.Cores = machine.read(now)
		if e.opts.DoorWait != nil {
			measured.Backlog = backlog.Observe(e.opts.DoorWait())
		}
		speed := history.Observe(now, view, e.self.URL, measured)
		e.mu.Lock()
		e.speed = speed
		e.mu.Unlock()
		if speed.Slow != last.Slow {
			e.opts.Log.Warn("this node's speed has changed", "slow", speed.Slow, "delay", speed.Delay, "own_commits", speed.Own, "starved", speed.Starved)
			e.peers.Announce()
		}
		e.reportSpeed(speed)
		last = speed
	}
}

// measure reads the stopwatches of the shards that the node leads, and returns the next averages.
func (e *Engine) measure(now time.Time, view cluster.View, last cluster.Speed) cluster.Speed {
	acks := map[string]delay.Rounds{}
	var own []time.Duration
	for shard, status := range view.Nodes[e.self.URL].Hosted {
		r := e.running(shard)
		if r == nil {
			continue
		}
		commits, followers := r.readStopwatches(now)
		if !status.Leads || status.Load < cluster.IdleLoad {
			continue
		}
		var quickest time.Duration
		for url, rounds := range followers {
			if met := rounds.Met(); met > 0 && (quickest == 0 || met < quickest) {
				quickest = met
			}
			rounds.Merge(acks[url])
			acks[url] = rounds
		}
		if commits.Met() > 0 {
			own = append(own, max(0, commits.Met()-quickest))
		}
	}
	// Take the least, because a delay that affects only one of the node's shards is not the node's
	// fault.
	var least time.Duration
	if len(own) > 0 {
		least = slices.Min(own)
	}
	next := cluster.Speed{Own: time.Duration(delay.Average(last.Own).Next(least)), Acks: map[string]time.Duration{}, Stays: !e.opts.Config.ShedWhenSlow}
	for url, rounds := range acks {
		if view.Nodes[url].Live {
			// With no measurement of its own yet, a new leader starts from the delay that the
			// follower reports.
			average, found := last.Acks[url]
			if !found {
				average = view.Nodes[url].Speed.Delay
			}
			next.Acks[url] = time.Duration(delay.Average(average).Next(rounds.Met()))
		}
	}
	return next
}

// readStopwatches returns the rounds of the replica's commits, and of each voter's acknowledgements.
func (r *replica) readStopwatches(now time.Time) (commits delay.Rounds, followers map[string]delay.Rounds) {
	followers = map[string]delay.Rounds{}
	for id, url := range r.k.members().Voters {
		if id != r.id {
			followers[url] = r.progress(id).acks.Read(now)
		}
	}
	if s := r.leading.Load(); s != nil {
		commits = s.commits.Read(now)
	}
	return commits, followers
}

// leaderChanges remembers when a replica saw its shard get a new leader.
type leaderChanges struct {
	mu    sync.Mutex
	terms map[uint64]time.Time
}

func (c *leaderChanges) note(now time.Time, term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.terms == nil {
		c.terms = map[uint64]time.Time{}
	}
	c.forget(now)
	c.terms[term] = now
}

// recent returns how many leaders the shard has had in the last cluster.TenureWindow.
func (c *leaderChanges) recent(now time.Time) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(now)
	return max(len(c.terms), 1)
}

func (c *leaderChanges) forget(now time.Time) {
	maps.DeleteFunc(c.terms, func(_ uint64, at time.Time) bool { return now.Sub(at) > cluster.TenureWindow })
}
