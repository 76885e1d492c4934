package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

const (
	// syncTimeout bounds the wait for one shard to report its usage and copy the policies.
	syncTimeout = 5 * time.Second
	// syncSpacing is the least time between the starts of two rounds on one node.
	syncSpacing = 100 * time.Millisecond
)

// A syncRound has every shard report to shard 0. It costs a call to each shard, and any tenant can
// trigger one, so callers that ask at about the same time share one round.
type syncRound struct {
	done    chan struct{}
	pending []uint32
	err     error
}

type syncRounds struct {
	mu        sync.Mutex
	next      *syncRound // it has not begun, so it can still be joined
	lastBegan time.Time
}

// syncShards waits for a round that begins after the call. It returns the shards that have
// not reported, and the first reason.
func (r *Router) syncShards(ctx context.Context) (pending []uint32, err error) {
	round := r.syncs.join(r.runSyncRound)
	select {
	case <-round.done:
		return round.pending, round.err
	case <-ctx.Done():
		return nil, fmt.Errorf("every shard: %w", ctx.Err())
	}
}

func (s *syncRounds) join(run func() ([]uint32, error)) *syncRound {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		return s.next
	}
	round := &syncRound{done: make(chan struct{})}
	s.next = round
	time.AfterFunc(time.Until(s.lastBegan.Add(syncSpacing)), func() {
		s.mu.Lock()
		s.next = nil
		s.lastBegan = time.Now()
		s.mu.Unlock()
		round.pending, round.err = run()
		close(round.done)
	})
	return round
}

func (r *Router) runSyncRound() (pending []uint32, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), mux.CallTimeout)
	defer cancel()
	shards, err := r.countShards(ctx)
	if err != nil {
		return nil, fmt.Errorf("the shards, which shard 0 has not counted: %v", err)
	}
	ctx, cancel = context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	failures := make([]error, shards)
	var group errgroup.Group
	for id := range shards {
		group.Go(func() error {
			_, failures[id] = r.Peers().SyncUsage(ctx, &api.SyncUsageRequest{Shard: id})
			if failures[id] != nil {
				return fmt.Errorf("shard %d: %v", id, failures[id])
			}
			return nil
		})
	}
	err = group.Wait()
	for id, failure := range failures {
		if failure != nil {
			pending = append(pending, uint32(id))
		}
	}
	return pending, err
}
