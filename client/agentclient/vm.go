package agentclient

import (
	"cmp"
	"context"
	"crypto/rand"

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

// StartVm looks the volume's ID up if the request has none.
func (c *Client) StartVm(ctx context.Context, req *api.StartVmRequest) (*api.StartVmResponse, error) {
	req = proto.CloneOf(req)
	if err := c.identify(ctx, req.Name, &req.Id); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.StartVm(ctx, req)
}

// StopVm looks the volume's ID up if the request has none.
func (c *Client) StopVm(ctx context.Context, req *api.StopVmRequest) (*api.StopVmResponse, error) {
	req = proto.CloneOf(req)
	if err := c.identify(ctx, req.Name, &req.Id); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.StopVm(ctx, req)
}

// AskVm sends a new token if the request has none, so that the repeats of this call ask once. It also looks the volume's ID up.
func (c *Client) AskVm(ctx context.Context, req *api.AskVmRequest) (*api.AskVmResponse, error) {
	req = proto.CloneOf(req)
	req.Token = cmp.Or(req.Token, rand.Text())
	if err := c.identify(ctx, req.Name, &req.Id); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.AskVm(ctx, req)
}
