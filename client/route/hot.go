package route

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

// This file spreads the pins of a hot snapshot over the shards, by tokens that name them (journal/hot-snapshots.md).

const (
	// A snapshot counts as hot for about this long. Its pins then go to its own shard again, which says whether it still is.
	hotFor = time.Minute
	// A scheduler sees no reply that would say so. It goes by whether it grants this many pins of the snapshot a second.
	manyTokens = 100
)

type hotSnapshots struct {
	mu             sync.Mutex
	until          map[string]time.Time
	counted        time.Time
	tokens, before map[string]int // since then, and in the second before
	// granted has when each shard last granted a pin.
	granted map[uint32]time.Time
}

func (h *hotSnapshots) notePinned(shard int, snapshot string, isHot bool, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.granted == nil {
		h.granted = map[uint32]time.Time{}
	}
	h.granted[uint32(shard)] = now
	if !isHot {
		return
	}
	if h.until == nil || len(h.until) >= mostPopular {
		h.until = map[string]time.Time{}
	}
	h.until[snapshot] = now.Add(hotFor/2 + rand.N(hotFor))
}

func (h *hotSnapshots) isHot(snapshot string, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Before(h.until[snapshot])
}

// countToken reports whether this Router has made manyTokens for a snapshot, in this second or the last.
func (h *hotSnapshots) countToken(snapshot string, now time.Time) (many bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if passed := now.Sub(h.counted); passed >= time.Second {
		h.counted, h.tokens, h.before = now, map[string]int{}, h.tokens
		if passed >= 2*time.Second {
			h.before = nil
		}
	}
	h.tokens[snapshot]++
	return max(h.tokens[snapshot], h.before[snapshot]) >= manyTokens
}

// proven returns the shards that have granted a pin lately.
func (h *hotSnapshots) proven(now time.Time) (shards []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for shard, at := range h.granted {
		if now.Sub(at) < provenFor {
			shards = append(shards, shard)
		}
	}
	return shards
}

// TokenToGrant returns a new token for another host's pin of a snapshot. If that is hot, the token names any shard that is well.
func (r *Router) TokenToGrant(ctx context.Context, snapshot string) ids.Token {
	if many := r.hot.countToken(snapshot, time.Now()); !many {
		return ids.NewToken()
	}
	open := r.openShards(ctx)
	if len(open) == 0 {
		return ids.NewToken()
	}
	return ids.NewToken().For(ids.Shard(open[rand.N(len(open))]))
}

// TokenToPin returns a new token for the Router's own pin of a snapshot. If that is hot, the token names a shard that
// needs no relay, if it can. A host that seldom calls stays with a shard that has answered it, and so need not ask which are well.
func (r *Router) TokenToPin(ctx context.Context, snapshot string) ids.Token {
	now := time.Now()
	if !r.hot.isHot(snapshot, now) {
		return ids.NewToken()
	}
	home := uint32(shardOf(snapshot).shard)
	shard, found := r.chooseShard(slices.DeleteFunc(r.hot.proven(now), func(shard uint32) bool { return shard == home }))
	if many := r.hot.countToken(snapshot, now); many || !found {
		shard, found = r.chooseShard(r.openShards(ctx))
	}
	if !found {
		return ids.NewToken()
	}
	return ids.NewToken().For(ids.Shard(shard))
}
