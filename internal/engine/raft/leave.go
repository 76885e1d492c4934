package raft

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/clock"
	"github.com/tidemark/tidemark/internal/ids"
)

const (
	// A stopping node waits this long for the others' reports, and then this long
	// for them to take over its shards.
	leavePatience    = 800 * time.Millisecond
	handOverPatience = 800 * time.Millisecond
	// It then relays calls for a moment, which tells its callers of the new leaders.
	linger = 100 * time.Millisecond
)

// Leave implements engine.Engine. The node asks the others only after it has marked
// itself, so of two that stop at once, at least one knows of the other.
func (e *Engine) Leave(ctx context.Context) []ids.Shard {
	e.stopping.Store(true)
	e.peers.Announce()
	poll, cancel := context.WithTimeout(ctx, leavePatience)
	defer cancel()
	lost := e.peers.Poll(poll).StoppedBy(e.self.URL)
	e.handOverAll(ctx, lost)
	return lost
}

// handOverAll gives away the shards that can go on without this node. The others
// stay, because a new leader would grant again after their final ownership record.
func (e *Engine) handOverAll(ctx context.Context, lost []ids.Shard) {
	ctx, cancel := context.WithTimeout(ctx, handOverPatience)
	defer cancel()
	if !e.resignAll(lost) {
		return
	}
	for clock.Sleep(ctx, 10*time.Millisecond) && e.resignAll(lost) {
	}
	clock.Sleep(ctx, linger)
}

// resignAll asks this node's leaders to step down, and reports whether any has a successor.
func (e *Engine) resignAll(except []ids.Shard) (asked bool) {
	view := e.peers.View()
	for shard, status := range view.Nodes[e.self.URL].Hosted {
		r := e.running(shard)
		if r == nil || !status.Leads || slices.Contains(except, shard) {
			continue
		}
		if to := view.Successor(shard, e.self.URL); to != "" && !view.Nodes[to].Stopping {
			r.resign.Store(status.Term)
			r.nudge()
			asked = true
		}
	}
	return asked
}
