package raft

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A stopping node waits this long for the others' reports, and then this long
	// for them to take over its shards.
	leaveTimeout  = 800 * time.Millisecond
	resignTimeout = 800 * time.Millisecond
	// If the nodes that have answered are no majority, it waits this long for the slow ones.
	slowPeerTimeout = 8 * time.Second
	handOverStep    = 25 * time.Millisecond
	// It then relays calls for a moment, which tells its callers of the new leaders.
	linger = 100 * time.Millisecond
)

// Leave implements engine.Engine. The node marks itself as stopping before it polls the others. So
// if two nodes stop at once, at least one knows of the other.
func (e *Engine) Leave(ctx context.Context) []ids.Shard {
	e.stopping.Store(true)
	e.peers.Announce()
	view, timedOut := e.pollWithin(ctx, e.tuning.leaveTimeout)
	// The others may all be stopping too, and each take the rest for gone. Nobody would then write a final record.
	if timedOut && view.LacksMajority(e.self.URL) {
		view, _ = e.pollWithin(ctx, slowPeerTimeout)
	}
	lost := view.StoppedBy(e.self.URL)
	e.handOverAll(ctx, lost)
	return lost
}

func (e *Engine) pollWithin(ctx context.Context, limit time.Duration) (_ cluster.View, timedOut bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	view := e.peers.Poll(ctx)
	return view, ctx.Err() != nil
}

// handOverAll gives away the shards that can go on without this node. The others
// stay, because a new leader would grant again after their final ownership record.
//
// They go one at a time, so that each choice of a successor sees the earlier ones and
// they do not all go to the same node. When half of the time is up, the rest go at once.
func (e *Engine) handOverAll(ctx context.Context, lost []ids.Shard) {
	ctx, cancel := context.WithTimeout(ctx, resignTimeout)
	defer cancel()
	began := time.Now()
	resigning := e.resign(1, lost)
	if !resigning {
		return
	}
	for limit := 1; clock.Sleep(ctx, handOverStep); {
		resigning = e.resign(limit, lost)
		if !resigning {
			break
		}
		if time.Since(began) > resignTimeout/2 {
			limit = ids.MaxShards
		}
	}
	clock.Sleep(ctx, linger)
}

// resign asks up to limit of this node's leaders to step down, and reports whether any has a successor.
func (e *Engine) resign(limit int, except []ids.Shard) bool {
	view := e.peers.View()
	asked := 0
	for shard, status := range view.Nodes[e.self.URL].Hosted {
		r := e.running(shard)
		if r == nil || !status.Leads || slices.Contains(except, shard) || asked == limit {
			continue
		}
		if to := view.Successor(shard, e.self.URL); to != "" && !view.Nodes[to].Stopping {
			r.resign.Store(status.Term)
			r.nudge()
			asked++
		}
	}
	return asked > 0
}
