package server

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/cluster"
)

var duties = map[api.Duty]cluster.Duty{
	api.Duty_DUTY_IN_SERVICE: cluster.InService,
	api.Duty_DUTY_DRAINING:   cluster.Draining,
	api.Duty_DUTY_REMOVED:    cluster.Removed,
}

// SetNodeDuty needs no shard, so it works while one is down.
func (c calls) SetNodeDuty(ctx context.Context, req *api.SetNodeDutyRequest) (*api.SetNodeDutyResponse, error) {
	duty, known := duties[req.Duty]
	if !known {
		return nil, api.Errorf(api.InvalidArgument, "duty: name one")
	}
	shards, err := c.engine.SetDuty(ctx, req.Node, duty)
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
