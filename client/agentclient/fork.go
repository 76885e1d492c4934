package agentclient

import (
	"cmp"
	"context"
	"crypto/rand"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// ForkVolume sends a token and looks the volume's ID up, as CaptureVolume does.
func (c *Client) ForkVolume(ctx context.Context, req *api.ForkVolumeRequest) (*api.ForkVolumeResponse, error) {
	req = proto.CloneOf(req)
	if err := c.completeCapture(ctx, req.Checkpoint); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.ForkVolume(ctx, req)
}

// RollBackVolume sends a token and looks the volume's ID up, so that a repeat goes back only once.
func (c *Client) RollBackVolume(ctx context.Context, req *api.RollBackVolumeRequest) (*api.RollBackVolumeResponse, error) {
	req = proto.CloneOf(req)
	req.Token = cmp.Or(req.Token, rand.Text())
	volume := &api.CheckpointVolumeRequest{Name: req.Name, Id: req.Id}
	if err := c.identifyIn(ctx, volume); err != nil {
		return nil, err
	}
	req.Id = volume.Id
	return c.AgentServiceClient.RollBackVolume(ctx, req)
}
