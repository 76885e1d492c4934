package server

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

var nodeStates = map[api.Duty]cluster.NodeState{
	api.Duty_DUTY_IN_SERVICE: cluster.InService,
	api.Duty_DUTY_DRAINING:   cluster.Draining,
	api.Duty_DUTY_REMOVED:    cluster.Removed,
}

// SetNodeDuty needs no shard, so it works while one is down.
func (c calls) SetNodeDuty(ctx context.Context, req *api.SetNodeDutyRequest) (*api.SetNodeDutyResponse, error) {
	nodeState, known := nodeStates[req.Duty]
	if !known {
		return nil, api.Errorf(api.InvalidArgument, "duty: name one")
	}
	shards, err := c.engine.SetNodeState(ctx, req.Node, nodeState)
	if errors.Is(err, cluster.ErrRefused) {
		return nil, api.Errorf(api.InvalidArgument, "%v", err)
	} else if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	reply := &api.SetNodeDutyResponse{}
	for _, shard := range shards {
		reply.Shards = append(reply.Shards, uint32(shard))
	}
	return reply, nil
}
