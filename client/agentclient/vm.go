package agentclient

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// AttachVm looks the volume's ID up if the request has none.
func (c *Client) AttachVm(ctx context.Context, req *api.AttachVmRequest) (*api.AttachVmResponse, error) {
	req = proto.CloneOf(req)
	if err := c.identify(ctx, req.Name, &req.Id); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.AttachVm(ctx, req)
}

// SetVmPaused looks the volume's ID up if the request has none.
func (c *Client) SetVmPaused(ctx context.Context, req *api.SetVmPausedRequest) (*api.SetVmPausedResponse, error) {
	req = proto.CloneOf(req)
	if err := c.identify(ctx, req.Name, &req.Id); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.SetVmPaused(ctx, req)
}
