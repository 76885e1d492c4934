package server

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// copyOfHosts answers ListHosts without shard 0. If another node is asking, it returns this node's
// copy. If this node itself is asking, it asks the other nodes and returns the longest of
// their copies.
func (c calls) copyOfHosts(ctx context.Context, req *api.ListHostsRequest) *api.ListHostsResponse {
	longest := &api.ListHostsResponse{}
	if c.inbound {
		return c.Hosts.Page(req.AfterHolder)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	nodes := c.engine.Nodes()
	pages := make([]*api.ListHostsResponse, len(nodes))
	var wg sync.WaitGroup
	for i, url := range nodes {
		if url != c.config.URL {
			wg.Go(func() { pages[i], _ = c.peer(url).ListHosts(ctx, req) }) // nodes that are down are ignored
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
