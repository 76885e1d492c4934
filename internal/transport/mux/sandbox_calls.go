package mux

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// This file has the calls of a sandbox's life, and those that shards make to each other for them.

// plainly returns the plain form of a call. A host's Client has no client of SandboxService until then, to save memory.
func plainly[Req, Reply any](c *Client, method func(api.SandboxServiceClient, context.Context, *Req) (*Reply, error)) func(context.Context, *Req) (*Reply, error) {
	return func(ctx context.Context, req *Req) (*Reply, error) { return method(c.Sandboxes(), ctx, req) }
}

func (c *Client) CreateSandbox(ctx context.Context, req *api.CreateSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, c, createSandbox, req, plainly(c, api.SandboxServiceClient.CreateSandbox))
}

func (c *Client) GetSandbox(ctx context.Context, req *api.GetSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, c, getSandbox, req, plainly(c, api.SandboxServiceClient.GetSandbox))
}

func (c *Client) ConfirmSandbox(ctx context.Context, req *api.ConfirmSandboxRequest) (*api.ConfirmSandboxResponse, error) {
	return call(ctx, c, confirmSandbox, req, plainly(c, api.SandboxServiceClient.ConfirmSandbox))
}

func (c *Client) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	return call(ctx, c, closeSandbox, req, plainly(c, api.SandboxServiceClient.CloseSandbox))
}

func (c *Client) DeleteSandbox(ctx context.Context, req *api.DeleteSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, c, deleteSandbox, req, plainly(c, api.SandboxServiceClient.DeleteSandbox))
}

func (c *Client) PlaceSandbox(ctx context.Context, req *api.PlaceSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, c, placeSandbox, req, c.PeerServiceClient.PlaceSandbox)
}

func (c *Client) FindSandbox(ctx context.Context, req *api.FindSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, c, findSandbox, req, c.PeerServiceClient.FindSandbox)
}

func (c *Client) LookUpSource(ctx context.Context, req *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	return call(ctx, c, lookUpSource, req, c.PeerServiceClient.LookUpSource)
}

func (c *Client) LookUpHold(ctx context.Context, req *api.LookUpHoldRequest) (*api.LookUpHoldResponse, error) {
	return call(ctx, c, lookUpHold, req, c.PeerServiceClient.LookUpHold)
}

func (c *Client) LookUpAge(ctx context.Context, req *api.LookUpAgeRequest) (*api.Snapshot, error) {
	return call(ctx, c, lookUpAge, req, c.PeerServiceClient.LookUpAge)
}

func (c *Client) OpenNewSandbox(ctx context.Context, req *api.OpenNewSandboxRequest) (*api.PinResponse, error) {
	return call(ctx, c, openNewSandbox, req, c.PeerServiceClient.OpenNewSandbox)
}
