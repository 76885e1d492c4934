package route

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file spreads new chains, and the children of popular layers, over the shards. The request's token names
// the chosen shard, so the layers take one commit, and no shard has to record the choice (journal/named-shards.md).

const (
	// openShardsLast is how long a node's list of open shards is used. A request that names a dead shard has to wait for it.
	openShardsLast = 250 * time.Millisecond
	// Beyond mostPopular layers, all are forgotten. The next replies name those that still matter.
	mostPopular = 4096
)

type spreader struct {
	mu      sync.Mutex
	popular map[string]bool
	open    []uint32
	asked   time.Time
}

// chooseShard is the policy. It picks one of some shards, all of which take new layers.
func (r *Router) chooseShard(open []uint32) uint32 { return open[rand.N(len(open))] }

// NotePopular remembers that a reply has called a layer popular. The Router's own calls do this by themselves.
func (r *Router) NotePopular(layer string) {
	s := &r.spreader
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.popular == nil || len(s.popular) >= mostPopular {
		s.popular = map[string]bool{}
	}
	s.popular[layer] = true
}

// TokenToAdd returns a new token for an AddLayers with no `beside`. The parent is empty for a new chain.
// If the token names no shard, the layers go where the cluster puts them.
func (r *Router) TokenToAdd(ctx context.Context, parent string) ids.Token {
	if parent != "" && !r.spreader.isPopular(parent) {
		return ids.NewToken()
	}
	open := r.reachable(r.openShards(ctx))
	if len(open) == 0 {
		return ids.NewToken()
	}
	return ids.NewToken().For(ids.Shard(r.chooseShard(open)))
}

func (s *spreader) isPopular(layer string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.popular[layer]
}

// openShards returns none if no node answers. The call that follows will then say why.
func (r *Router) openShards(ctx context.Context) []uint32 {
	s := &r.spreader
	now := time.Now()
	s.mu.Lock()
	open, isFresh := s.open, now.Sub(s.asked) < openShardsLast
	s.mu.Unlock()
	if isFresh {
		return open
	}
	ctx, cancel := context.WithTimeout(ctx, openShardsLast)
	defer cancel()
	topology, _ := r.GetTopology(ctx, &api.GetTopologyRequest{Brief: true, ListOpenShards: true})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = topology.GetOpenShards()
	s.asked = time.Now()
	return s.open
}

// reachable leaves out the shards whose leaders this Router has found down.
func (r *Router) reachable(shards []uint32) []uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool {
		leader := r.leaders[int(shard)]
		return leader != nil && leader.down
	})
}
