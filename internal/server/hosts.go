package server

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// copyOfHosts answers ListHosts without shard 0. Another node is given this node's
// copy, and this node's own guard the longest of the others'.
func (c calls) copyOfHosts(ctx context.Context, req *api.ListHostsRequest) *api.ListHostsResponse {
	longest := &api.ListHostsResponse{}
	if c.guard == nil {
		return longest
	}
	if c.inbound {
		return c.guard.KnownHosts(req.AfterHolder)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	nodes := c.engine.Nodes()
	pages := make([]*api.ListHostsResponse, len(nodes))
	var wg sync.WaitGroup
	for i, url := range nodes {
		if url != c.config.URL {
			wg.Go(func() { pages[i], _ = c.peer(url).ListHosts(ctx, req) }) // some are down
		}
	}
	wg.Wait()
	for _, page := range pages {
		if len(page.GetHosts()) > len(longest.Hosts) {
			longest = page
		}
	}
	return longest
}
