package shard

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// Shard 0 sends its log of fences to the other shards in rounds, one round at a time. A round sends each shard all that it
// lacks, so fences that come together share their calls. Any caller that waits may run the next round.
// The model "fences" checks this, and journal/a-log-of-fences.md has the reasons.

const (
	// fencesPerCall bounds how long another shard's grants wait behind fences.
	fencesPerCall = 2048
	// deliveryTimeout bounds how long a shard that hangs keeps the next round from the others.
	deliveryTimeout = 10 * time.Second
)

// A fenceDelivery is what shard 0's leader knows of the other shards' positions. A new leader knows
// nothing, and sends the whole log again. So no stored position can outlive the log to which it refers.
type fenceDelivery struct {
	mu        sync.Mutex
	delivered uint64      // every shard has the fences up to this position
	round     *fenceRound // the one that is under way, or nil

	// confirmed has each shard's position. Only the round that is under way uses it.
	confirmed []uint64
}

// A fenceRound's results are set when it ends, under the lock of its fenceDelivery.
type fenceRound struct {
	ended chan struct{}
	upTo  uint64
	err   error
}

// awaitDelivery returns nil once every shard has the fences up to a position.
func (fs Fences) awaitDelivery(ctx context.Context, position uint64) error {
	var last *fenceRound
	for {
		if known, err := fs.s.fences.outcome(position, last); known {
			return err
		}
		round, isOurs := fs.s.fences.join()
		if isOurs {
			return fs.runRound(ctx, round)
		}
		if err := fs.await(ctx, round.ended); err != nil {
			return fmt.Errorf("the fence is recorded, and has yet to reach every shard: %w", err)
		}
		last = round
	}
}

// await waits for a channel to be closed, in a way that the simulation can schedule.
func (fs Fences) await(ctx context.Context, closed <-chan struct{}) error {
	if fs.s.Owner != nil {
		return fs.s.Owner.Await(ctx, closed)
	}
	<-closed
	return nil
}

// outcome reports whether a position has been delivered, or a round has just failed to deliver it. The round may be nil.
func (d *fenceDelivery) outcome(position uint64, round *fenceRound) (known bool, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if position <= d.delivered {
		return true, nil
	}
	if round != nil && position <= round.upTo {
		return true, round.err
	}
	return false, nil
}

// join returns the round that is under way, or else a new one, which the caller must run.
func (d *fenceDelivery) join() (_ *fenceRound, isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	isNew = d.round == nil
	if isNew {
		d.round = &fenceRound{ended: make(chan struct{})}
	}
	return d.round, isNew
}

func (d *fenceDelivery) endRound() {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.round.ended)
	d.round = nil
}

// runRound delivers every fence that was recorded before it began.
func (fs Fences) runRound(ctx context.Context, round *fenceRound) error {
	d := &fs.s.fences
	defer d.endRound()
	upTo, err := fs.sendLogToAll(ctx)
	if err != nil && ctx.Err() != nil { // This caller has given up, which is no cause for the others to fail.
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	round.upTo, round.err = upTo, err
	if err == nil {
		d.delivered = upTo
	}
	return err
}

func (fs Fences) sendLogToAll(ctx context.Context) (upTo uint64, _ error) {
	type goal struct {
		position uint64
		shards   int
	}
	// This waits until those fences are shipped (W1). A shard that is listed later copies them as it joins.
	g, err := decide(ctx, fs.s, func(tx *catalog.Tx) (goal, error) { return goal{tx.LastFence(), tx.State.Shards}, nil })
	if err != nil {
		return 0, err
	}
	for len(fs.s.fences.confirmed) < g.shards {
		fs.s.fences.confirmed = append(fs.s.fences.confirmed, 0)
	}
	errs := make([]error, g.shards)
	var calls []func()
	for to := ids.Shard(1); int(to) < g.shards; to++ {
		calls = append(calls, func() { errs[to] = fs.sendLog(ctx, to, g.position) })
	}
	fs.s.SideBySide.Run(calls)
	if err := cmp.Or(errs...); err != nil {
		return g.position, err
	}
	return g.position, fs.s.do(ctx, func(tx *catalog.Tx) {
		tx.AllowEarly() // If this is lost, the fences are only delivered again.
		tx.TrimFences(g.position, fencesPerCall)
	})
}

// sendLog brings one shard up to a position.
func (fs Fences) sendLog(ctx context.Context, to ids.Shard, upTo uint64) error {
	confirmed := &fs.s.fences.confirmed[to]
	for *confirmed < upTo {
		view := fs.s.Arbiter.Committed()
		page := view.LoggedFences(*confirmed, upTo, fencesPerCall)
		if len(page) == 0 || view.Err() != nil {
			return view.Err()
		}
		holders := make([]uint32, len(page))
		for i, fence := range page {
			holders[i] = fence.Holder
		}
		if err := fs.sendFences(ctx, to, holders); err != nil {
			return fmt.Errorf("the fence is recorded, and has yet to reach shard %d: %v", to, err)
		}
		*confirmed = page[len(page)-1].Position
	}
	return nil
}

func (fs Fences) sendFences(ctx context.Context, to ids.Shard, holders []uint32) error {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	_, err := fs.s.Peers.RefuseHolder(ctx, &api.RefuseHolderRequest{Shard: uint32(to), Holder: holders[0], More: holders[1:]})
	return err
}

// deliverAllFences finishes the fences whose callers have gone, and trims what their rounds have left in the log.
func (fs Fences) deliverAllFences(ctx context.Context) (time.Duration, error) {
	view := fs.s.Arbiter.Committed()
	if len(view.LoggedFences(0, view.LastFence(), 1)) == 0 {
		return time.Second, view.Err()
	}
	round, isOurs := fs.s.fences.join()
	if !isOurs {
		return time.Second, nil
	}
	return time.Second, fs.runRound(ctx, round)
}
