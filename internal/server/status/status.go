// Package status answers an operator's questions about the whole cluster, by
// asking each node and shard for its part. It only reads.
package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// timeout is how long one node or shard may keep the others from being shown.
const timeout = 2 * time.Second

// A Cluster routes each call to its shard.
type Cluster interface {
	api.RepositoryServiceClient
	api.AdminServiceClient
	api.TenantServiceClient
	api.PeerServiceClient
}

// An Observer sees the cluster from one node.
type Observer struct {
	MasterFile string
	Cluster    Cluster
	Engine     engine.Engine
	URL        string
	// Replicas and Founders are that setting, and how many nodes founded the cluster. They are 0 with PostgreSQL.
	Replicas, Founders int
	// LacksStore reports whether this node cannot use its buckets, root keys or credential. It may be nil.
	LacksStore func() bool
	// Health has this node's problems.
	Health *health.Registry
	// Latency has this node's calls, by method.
	Latency *prometheus.HistogramVec
	// Ask has another node describe itself.
	Ask func(ctx context.Context, url string) (*api.NodeStatus, error)
}

// Status says how every node and shard is doing. It is needed most when some
// are down, so their errors are part of the answer.
func (o *Observer) Status(ctx context.Context) (*api.GetStatusResponse, error) {
	topology, err := o.Cluster.GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status := &api.GetStatusResponse{Repository: topology.Repository, Nodes: make([]*api.NodeStatus, len(topology.Nodes))}
	var wg sync.WaitGroup
	for i, url := range topology.Nodes {
		wg.Go(func() { status.Nodes[i] = o.node(ctx, url) })
	}
	for id, leader := range topology.Leaders {
		shard := &api.ShardStatus{Leader: leader}
		status.Shards = append(status.Shards, shard)
		wg.Go(func() {
			var err error
			shard.Collector, err = o.Cluster.GetCollector(ctx, &api.GetCollectorRequest{Shard: uint32(id)})
			if err != nil {
				shard.Error = inWords(err)
			}
		})
	}
	wg.Wait()
	view := o.view() // it knows the silent nodes too
	inService := 0
	for _, n := range status.Nodes {
		n.Zone = view.Nodes[n.Url].Zone
		n.Duty = string(view.Nodes[n.Url].NodeState)
		if n.Duty == "" {
			inService++
		}
	}
	status.Copies = uint32(min(o.Replicas, max(o.Founders, inService)))
	for id, shard := range status.Shards {
		shard.Voters = slices.Sorted(maps.Values(view.Members[ids.Shard(id)].Voters))
	}
	return status, nil
}

func (o *Observer) node(ctx context.Context, url string) *api.NodeStatus {
	if url == o.URL {
		return o.Describe()
	}
	node, err := o.Ask(ctx, url)
	if err != nil {
		return &api.NodeStatus{Url: url, Error: inWords(err)}
	}
	return node
}

// inWords returns an error's text for a person. It leaves out what is meant for a program:
// Connect's code, and the advice to retry.
func inWords(err error) string {
	if api.IsElsewhere(err) {
		return "it has no leader in reach"
	}
	if ce, ok := errors.AsType[*connect.Error](err); ok {
		return cmp.Or(ce.Message(), err.Error())
	}
	return err.Error()
}

// Suspects lists the silent holders, and how many bytes each keeps from being reclaimed.
func (o *Observer) Suspects(ctx context.Context) (*api.ListSuspectsResponse, error) {
	silent, err := o.Cluster.ReadHolders(ctx, &api.ReadHoldersRequest{Suspects: true})
	if len(silent.GetHolders()) == 0 {
		return &api.ListSuspectsResponse{}, err
	}
	count, err := o.Cluster.CountShards(ctx, &api.CountShardsRequest{})
	if err != nil {
		return nil, err
	}
	numbers := slices.Sorted(maps.Keys(silent.Holders))
	all := &api.ListSuspectsResponse{Count: silent.Suspects}
	for _, number := range numbers {
		all.Suspects = append(all.Suspects, &api.Suspect{Holder: silent.Holders[number]})
	}
	for shard, part := range o.weigh(ctx, count.Shards, numbers) {
		all.PinnedBytes += part.PinnedBytes
		for i, s := range part.Suspects {
			all.Suspects[i].Holds += s.Holds
			all.Suspects[i].PinnedBytes += s.PinnedBytes
		}
		if part.Incomplete != "" {
			all.Incomplete = fmt.Sprintf("shard %d: %s", shard, part.Incomplete)
		}
	}
	slices.SortStableFunc(all.Suspects, func(a, b *api.Suspect) int { return cmp.Compare(b.PinnedBytes, a.PinnedBytes) })
	return all, nil
}

func (o *Observer) weigh(ctx context.Context, shards uint32, numbers []uint32) []*api.ListSuspectsResponse {
	ctx, cancel := context.WithTimeout(ctx, 2*timeout)
	defer cancel()
	parts := make([]*api.ListSuspectsResponse, shards)
	var wg sync.WaitGroup
	for shard := range shards {
		wg.Go(func() {
			var err error
			parts[shard], err = o.Cluster.WeighHolders(ctx, &api.WeighHoldersRequest{Shard: shard, Numbers: numbers})
			if err != nil {
				parts[shard] = &api.ListSuspectsResponse{Incomplete: inWords(err)}
			}
		})
	}
	wg.Wait()
	return parts
}
