package raft

import (
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/cluster"
)

// timing times the commits of all shards that the node leads.
type timing struct {
	total, commits atomic.Int64 // since judged

	commitTime atomic.Int64
	slow       atomic.Bool

	judged time.Time
	judge  cluster.Pace
}

func (p *timing) committed(began time.Time) {
	p.total.Add(int64(time.Since(began)))
	p.commits.Add(1)
}

func (e *Engine) measurePace() {
	p, now := &e.timing, time.Now()
	if now.Sub(p.judged) < time.Second {
		return
	}
	mean := time.Duration(p.total.Swap(0) / max(p.commits.Swap(0), 1))
	p.commitTime.Store(int64(mean))
	p.judged = now
	if slow := p.judge.Slow(e.peers.View(), e.self.URL, mean, now); p.slow.Swap(slow) != slow {
		if slow {
			e.opts.Log.Warn("this node is much slower than the others, and will lead no shard for a while", "commits_take", mean)
		}
		e.peers.Announce()
	}
}
