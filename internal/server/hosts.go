package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

// copyOfHosts answers ListHosts without shard 0. If another node is asking, it returns this node's
// copy. If this node itself is asking, it asks the other nodes and returns the longest of
// their copies.
func (c calls) copyOfHosts(ctx context.Context, req *api.ListHostsRequest) *api.ListHostsResponse {
	longest := &api.ListHostsResponse{}
	if c.inbound {
		if req.LearnHolder != 0 {
			_, _ = c.Hosts.Of(ctx, req.LearnHolder) // The page shows whether that has worked.
		}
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

// spreadTimeout is how long a registration waits for other nodes to learn of it.
const spreadTimeout = time.Second

// spreadHolder has other nodes learn of a holder before its host does, so that the other shards can serve it if shard 0 goes down.
// With this node, those that know are then one more than a shard has replicas. A node that does not answer learns of it later.
func (c calls) spreadHolder(ctx context.Context, id string) {
	holder, err := ids.ParseHolder(id)
	if err != nil || holder.Number <= c.spreadHolders.Load() {
		return
	}
	replicated, hasReplicas := c.engine.(interface{ View() cluster.View })
	if !hasReplicas || len(c.engine.Nodes()) <= c.config.Replicas { // All shards then go down together.
		return
	}
	var others []string
	for url, node := range replicated.View().Nodes {
		if node.Live && url != c.config.URL {
			others = append(others, url)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	req := &api.ListHostsRequest{FromCopy: true, AfterHolder: holder.Number - 1, LearnHolder: holder.Number}
	var missed atomic.Bool
	var wg sync.WaitGroup
	wg.Go(func() { _, _ = c.Hosts.Of(ctx, holder.Number) })
	for _, url := range others[:min(len(others), c.config.Replicas)] {
		wg.Go(func() {
			if page, _ := c.peer(url).ListHosts(ctx, req); len(page.GetHosts()) == 0 {
				missed.Store(true)
			}
		})
	}
	wg.Wait()
	if !missed.Load() {
		c.spreadHolders.Store(holder.Number)
	}
}

func (c calls) CloseHolder(ctx context.Context, req *api.CloseHolderRequest) (*api.CloseHolderResponse, error) {
	return via((*Local).CloseHolder, (*peer).CloseHolder).on(ctx, c, req.Shard, req)
}
