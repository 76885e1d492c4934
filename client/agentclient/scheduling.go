package agentclient

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// ScheduleCheckpoints looks the volume's ID up if the request has none.
func (c *Client) ScheduleCheckpoints(ctx context.Context, req *api.ScheduleCheckpointsRequest) (*api.ScheduleCheckpointsResponse, error) {
	req = proto.CloneOf(req)
	if err := c.identifyIn(ctx, req.Checkpoint); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.ScheduleCheckpoints(ctx, req)
}

// SuspendVolume looks the volume's ID up if the request has none.
func (c *Client) SuspendVolume(ctx context.Context, req *api.SuspendVolumeRequest) (*api.SuspendVolumeResponse, error) {
	req = proto.CloneOf(req)
	if err := c.identifyIn(ctx, req.Checkpoint); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.SuspendVolume(ctx, req)
}

func (c *Client) identifyIn(ctx context.Context, req *api.CheckpointVolumeRequest) error {
	if req == nil {
		return nil // the agent refuses that
	}
	return c.identify(ctx, req.Name, &req.Id)
}
