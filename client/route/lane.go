package route

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// laneWidth bounds the calls that have a turn at one target. Each may take a
// connection, so without it a short stall would use up the host's ports. The
// bound is not for each node, because then one shard could hold up the others.
const laneWidth = 512

// A lane keeps a shard's calls of one sort from waiting behind the others.
type lane int

const (
	mostCalls  lane = iota
	storeCalls      // they wait for the store
	fences          // they wait for every shard, and must get through an overload
	heartbeats      // a host whose heartbeats wait may be fenced
	renewals        // they are answered even while the other calls wait for their shard
)

func (r *Router) lane(to target) *semaphore.Weighted {
	lane, found := r.lanes.Load(to)
	if !found {
		lane, _ = r.lanes.LoadOrStore(to, semaphore.NewWeighted(laneWidth))
	}
	return lane.(*semaphore.Weighted)
}

// A place is one call's room in a lane, which it may or may not have.
type place struct {
	lane  *semaphore.Weighted
	taken bool
}

func (p *place) take(ctx context.Context) (err error) {
	if !p.taken {
		err = p.lane.Acquire(ctx, 1)
		p.taken = err == nil
	}
	return err
}

func (p *place) leave() {
	if p.taken {
		p.lane.Release(1)
		p.taken = false
	}
}
