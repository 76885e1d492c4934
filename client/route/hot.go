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

// This file spreads the pins of a hot snapshot over the shards, by tokens that name them (journal/hot-snapshots.md).

const (
	// A snapshot counts as hot for about this long. Its pins then go to its own shard again, which says whether it still is.
	hotFor = time.Minute
	// A scheduler sees no reply that would say so. It asks about a snapshot that it grants twice within a second or two,
	// once in askAgainAfter at most. It need not ask if it grants manyTokens a second by itself.
	askAgainAfter = 5 * time.Second
	manyTokens    = 100
	// Other schedulers may grant the snapshot too. All choose among the same few shards, so that their links are shared.
	fewShards = 8
)

type hotSnapshots struct {
	mu             sync.Mutex
	until          map[string]time.Time
	counted        time.Time
	tokens, before map[string]int // since then, and in the second before
	asked          map[string]question
	// granted has when each shard last granted a pin.
	granted map[uint32]time.Time
}

// A question is a Router's last one about a snapshot. Its tokens are the Router's rate at that time.
type question struct {
	at     time.Time
	tokens int
}

func (h *hotSnapshots) notePinned(shard int, snapshot string, isHot bool, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.granted == nil {
		h.granted = map[uint32]time.Time{}
	}
	h.granted[uint32(shard)] = now
	if isHot {
		h.noteHot(snapshot, now)
	}
}

// noteHot needs mu to be locked.
func (h *hotSnapshots) noteHot(snapshot string, now time.Time) {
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

// countToken returns how many tokens this Router has made for a snapshot in this second or the last, whichever had more.
func (h *hotSnapshots) countToken(snapshot string, now time.Time) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if passed := now.Sub(h.counted); passed >= time.Second {
		h.counted, h.tokens, h.before = now, map[string]int{}, h.tokens
		if passed >= 2*time.Second {
			h.before = nil
		}
	}
	h.tokens[snapshot]++
	return max(h.tokens[snapshot], h.before[snapshot])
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

// takeTurnToAsk reports whether it is time to ask about a snapshot. An answer stands for longer unless the Router's own rate has doubled.
func (h *hotSnapshots) takeTurnToAsk(snapshot string, tokens int, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.asked[snapshot]
	age, hasDoubled := now.Sub(last.at), tokens >= 2*last.tokens
	if age < askAgainAfter || age < hotFor/2 && !hasDoubled {
		return false
	}
	if h.asked == nil || len(h.asked) >= mostPopular {
		h.asked = map[string]question{}
	}
	h.asked[snapshot] = question{now, tokens}
	return true
}

func (r *Router) askWhetherHot(snapshot string) {
	ctx, cancel := context.WithTimeout(r.life, askAgainAfter)
	defer cancel()
	if reply, _ := r.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: snapshot}); reply.GetHot() {
		r.hot.mu.Lock()
		defer r.hot.mu.Unlock()
		r.hot.noteHot(snapshot, time.Now())
	}
}

// TokenToGrant returns a new token for another host's pin of a snapshot. If that is hot, the token names a shard that is well.
func (r *Router) TokenToGrant(ctx context.Context, snapshot string) ids.Token {
	now := time.Now()
	tokens := r.hot.countToken(snapshot, now)
	if tokens < manyTokens && !r.hot.isHot(snapshot, now) {
		if tokens > 1 && r.hot.takeTurnToAsk(snapshot, tokens, now) {
			go r.askWhetherHot(snapshot)
		}
		return ids.NewToken()
	}
	open := r.openShardsToPin(ctx)
	if len(open) == 0 {
		return ids.NewToken()
	}
	among := fewShards
	if tokens >= manyTokens {
		among = len(open)
	}
	first := 0
	for _, b := range []byte(snapshot) { // as in the other SDKs
		first += int(b)
	}
	return ids.NewToken().For(ids.Shard(open[(first+rand.N(among))%len(open)]))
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
	if tokens := r.hot.countToken(snapshot, now); tokens >= manyTokens || !found {
		shard, found = r.chooseShard(r.openShardsToPin(ctx))
	}
	if !found {
		return ids.NewToken()
	}
	return ids.NewToken().For(ids.Shard(shard))
}
