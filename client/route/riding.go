package route

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
)

type hurryKey struct{}

// Unhurried lets the releases of a context share the packets of other calls, until hurry is closed.
func Unhurried(ctx context.Context, hurry <-chan struct{}) context.Context {
	return context.WithValue(ctx, hurryKey{}, hurry)
}

// releaseRiding makes one try at an unhurried release. It returns nil unless the shard's present group has confirmed it.
func (r *Router) releaseRiding(ctx context.Context, to target, req *api.ReleaseRequest) *api.ReleaseResponse {
	hurry, unhurried := ctx.Value(hurryKey{}).(<-chan struct{})
	if !unhurried || ctx.Value(abandonedKey{}) != nil {
		return nil
	}
	// The watchdog is not told of this attempt, which is slow on purpose.
	a := &attempt{Context: ctx, target: to}
	r.mu.Lock()
	a.client = r.choose(r.leaders[to.shard], nil, time.Now()).client
	r.mu.Unlock()
	if a.client == nil {
		return nil
	}
	reply := a.client.ReleaseRiding(a, req, hurry)
	if deposed := r.learnGroups(a); deposed {
		return nil
	}
	return reply
}
