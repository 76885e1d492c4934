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
	// pinnedShardsLast is the same for pins. It is about the time that a failover takes.
	pinnedShardsLast = time.Second
	// A shard that has saved something for this Router within provenFor is as good as one on that list, which has no fresher news.
	// Only one choice in askEvery looks beyond those shards, so that a host need not ask before each call.
	provenFor = 3 * time.Second
	askEvery  = 16
	// Beyond mostPopular layers, all are forgotten. The next replies name those that still matter.
	mostPopular = 4096
)

type spreader struct {
	mu      sync.Mutex
	popular map[string]bool
	open    []uint32
	asked   time.Time
	asking  bool // in the background
	saved   map[uint32]time.Time
	choices int
}

// chooseShard picks one of some shards that take new layers. It prefers those whose leaders the Router calls
// directly, which saves the add, the publish and the release a relay each. Hosts prefer different nodes, so a fleet's layers still spread.
func (r *Router) chooseShard(shards []uint32) (_ uint32, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var direct, relayed []uint32
	for _, shard := range shards {
		switch leader := r.leaders[int(shard)]; {
		case leader != nil && leader.down:
			r.probeIfDown(leader, time.Now()) // No call would find that it is back.
		case leader != nil && leader.preferred:
			direct = append(direct, shard)
		default:
			relayed = append(relayed, shard)
		}
	}
	if len(direct) == 0 || len(r.nodes) <= preferredNodes { // A small cluster has no relays, but the Router may not know all leaders.
		direct = append(direct, relayed...)
	}
	if len(direct) == 0 {
		return 0, false
	}
	return direct[rand.N(len(direct))], true
}

// noteSaved remembers that a shard has just sealed or published a layer.
func (s *spreader) noteSaved(shard int, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saved == nil {
		s.saved = map[uint32]time.Time{}
	}
	s.saved[uint32(shard)] = now
}

// proven returns the shards of the last list that have saved something lately. It returns none if the list is fresh, or is to be renewed.
func (s *spreader) proven(now time.Time) (shards []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.choices++
	if now.Sub(s.asked) < openShardsLast || s.choices%askEvery == 0 {
		return nil
	}
	for _, shard := range s.open {
		if now.Sub(s.saved[shard]) < provenFor {
			shards = append(shards, shard)
		}
	}
	return shards
}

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
// If the token names no shard, the layers go where the cluster puts them. Cited are the holds that the request cites.
func (r *Router) TokenToAdd(ctx context.Context, parent string, cited ...string) ids.Token {
	if parent == "" {
		return r.tokenForRoot(ctx)
	}
	if !r.spreader.isPopular(parent) {
		return ids.NewToken()
	}
	if borrower, found := r.borrowerOf(ctx, parent, cited); found {
		return ids.NewToken().For(borrower)
	}
	shard, found := r.chooseShard(r.spreader.proven(time.Now()))
	if !found {
		shard, found = r.chooseShard(r.openShards(ctx))
	}
	if !found {
		return ids.NewToken()
	}
	return ids.NewToken().For(ids.Shard(shard))
}

// borrowerOf returns the shard of the first cited hold, if that is well and is not the parent's. A child there needs
// no question about the hold. It needs no new link either, if the hold is a borrowed pin of the parent.
func (r *Router) borrowerOf(ctx context.Context, parent string, cited []string) (_ ids.Shard, found bool) {
	if len(cited) == 0 {
		return 0, false
	}
	shard, isID := ids.ShardOf(cited[0])
	if !isID || int(shard) == shardOf(parent).shard {
		return 0, false
	}
	return shard, slices.Contains(r.openShards(ctx), uint32(shard))
}

// tokenForRoot has no preference among the shards that are well. A root's descendants mostly stay on its shard, and one
// machine may build all of a fleet's templates. If it preferred its own nodes, two or three shards would get all their pins.
func (r *Router) tokenForRoot(ctx context.Context) ids.Token {
	open := r.openShards(ctx)
	for _, i := range rand.Perm(len(open)) {
		if shard, isUp := r.chooseShard(open[i : i+1]); isUp {
			return ids.NewToken().For(ids.Shard(shard))
		}
	}
	return ids.NewToken()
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
	return r.askForOpenShards(ctx)
}

// openShardsToPin is openShards for a scheduler, which needs them all the time. It renews the list in the background, so that no pin waits for that.
func (r *Router) openShardsToPin(ctx context.Context) []uint32 {
	s := &r.spreader
	s.mu.Lock()
	open, age := s.open, time.Since(s.asked)
	isUsable := age < pinnedShardsLast
	if isUsable && age >= pinnedShardsLast/2 && !s.asking {
		s.asking = true
		go func() {
			r.askForOpenShards(r.life)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.asking = false
		}()
	}
	s.mu.Unlock()
	if isUsable && len(open) > 0 {
		return open
	}
	return r.openShards(ctx)
}

func (r *Router) askForOpenShards(ctx context.Context) []uint32 {
	s := &r.spreader
	ctx, cancel := context.WithTimeout(ctx, openShardsLast)
	defer cancel()
	topology, _ := r.GetTopology(ctx, &api.GetTopologyRequest{Brief: true, ListOpenShards: true})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = topology.GetOpenShards()
	s.asked = time.Now()
	return s.open
}
