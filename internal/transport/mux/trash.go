package mux

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// RequireTrash returns an error unless the node has a trash. One of the first protocol ignores what a request says about
// that, and deletes for good. Each node that has one checks again before it relays, so the leader has one too.
func (c *Client) RequireTrash(ctx context.Context) error {
	return c.requireUpgrade(ctx, "a node has no trash, and would delete for good; finish upgrading the nodes, or delete with --now")
}

// SetRetention sends a rule whose first deletions are meant for the trash only to a node that has one.
func (c *Client) SetRetention(ctx context.Context, req *api.SetRetentionRequest) (*api.SetRetentionResponse, error) {
	if req.GetRule() != nil && !req.SkipTrash {
		if err := c.RequireTrash(ctx); err != nil {
			return nil, err
		}
	}
	return c.Tenants().SetRetention(ctx, req)
}

func (c *Client) requireUpgrade(ctx context.Context, otherwise string) error {
	topology, err := c.GetTopology(ctx, &api.GetTopologyRequest{Brief: true})
	if err == nil && topology.Protocol == 0 {
		return api.Elsewhere("%s", otherwise)
	}
	return err
}
