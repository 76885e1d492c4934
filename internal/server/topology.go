package server

import (
	"context"
	"hash/fnv"
	"strconv"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func (c calls) GetTopology(_ context.Context, req *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	now := time.Now()
	if c.Buckets != nil { // a writer begins at this time, and its host may have the same clock as this node
		now = c.Buckets.EarliestTime()
	}
	topology := &api.GetTopologyResponse{Repository: string(c.repository), NowUnixMs: now.UnixMilli(), Protocol: api.Protocol}
	topology.IssuesTickets = true
	if req.GetListOpenShards() {
		topology.OpenShards = c.openShards()
	}
	if !req.GetBrief() {
		nodes, leaders := c.engine.Nodes(), make([]string, c.engine.Shards())
		for id := range leaders {
			leaders[id] = c.engine.Leader(ids.Shard(id))
		}
		topology.Version = topologyVersion(nodes, leaders)
		if topology.Version != req.GetKnownVersion() {
			topology.Nodes, topology.Leaders = nodes, leaders
			return topology, nil
		}
	}
	topology.LeaderOf = map[uint32]string{}
	for _, shard := range req.Shards {
		if shard >= ids.MaxShards {
			continue
		}
		if leader := c.engine.Leader(ids.Shard(shard)); leader != "" {
			topology.LeaderOf[shard] = leader
		}
	}
	return topology, nil
}

// topologyVersion is a hash, so that all nodes which know the same give the same version.
func topologyVersion(nodes, leaders []string) string {
	hash := fnv.New64a()
	hash.Write([]byte(strings.Join(nodes, " ") + "\n" + strings.Join(leaders, " ")))
	return strconv.FormatUint(hash.Sum64(), 36)
}
