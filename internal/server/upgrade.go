package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// olderNodes remembers which nodes would refuse a holder's ID that has a tag.
type olderNodes struct {
	mu      sync.Mutex
	asked   time.Time
	isOlder map[string]bool // by URL, for each node that has answered
}

// AllAcceptHolderTags reports whether no node is known to run a version from before holders had tags.
// Every few seconds it asks those that have not yet said that they accept them.
func (r *Router) AllAcceptHolderTags(ctx context.Context) bool {
	const interval, timeout = 5 * time.Second, 500 * time.Millisecond
	o := &r.olderNodes
	o.mu.Lock()
	defer o.mu.Unlock()
	urls := r.BucketPeers().Others()
	if time.Since(o.asked) > interval {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		o.isOlder = r.askForVersions(ctx, urls, o.isOlder)
		o.asked = time.Now()
	}
	return !slices.ContainsFunc(urls, func(url string) bool { return o.isOlder[url] })
}

func (r *Router) askForVersions(ctx context.Context, urls []string, known map[string]bool) map[string]bool {
	answers := make([]*api.NodeStatus, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		if isOlder, answered := known[url]; isOlder || !answered {
			asking.Go(func() { answers[i], _ = r.describe(ctx, url) }) // A silent node is asked again.
		}
	}
	asking.Wait()
	isOlder := map[string]bool{}
	maps.Copy(isOlder, known)
	for i, answer := range answers {
		if answer != nil {
			isOlder[urls[i]] = !answer.AcceptsHolderTags
		}
	}
	return isOlder
}
