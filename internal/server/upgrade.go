package server

import (
	"context"
	"slices"
	"sync"
	"time"
)

// upgradedNodes remembers which nodes have said that they accept a holder's ID that has a tag.
type upgradedNodes struct {
	mu    sync.Mutex
	asked time.Time
	urls  sync.Map
}

func (u *upgradedNodes) has(url string) bool {
	_, found := u.urls.Load(url)
	return found
}

// AllAcceptHolderTags reports whether every node has said that it accepts holders that have tags. One that
// is silent may be of an earlier version. Every few seconds it asks those that have not yet said so.
func (r *Router) AllAcceptHolderTags(ctx context.Context) bool {
	const interval, timeout = 5 * time.Second, 500 * time.Millisecond
	u := &r.upgraded
	u.mu.Lock()
	defer u.mu.Unlock()
	doubtful := slices.DeleteFunc(r.BucketPeers().Others(), u.has)
	if time.Since(u.asked) > interval {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		var asking sync.WaitGroup
		for _, url := range doubtful {
			asking.Go(func() {
				answer, err := r.describe(ctx, url)
				if err == nil && answer.AcceptsHolderTags {
					u.urls.Store(url, true)
				}
			})
		}
		asking.Wait()
		u.asked = time.Now()
	}
	return len(slices.DeleteFunc(doubtful, u.has)) == 0
}
