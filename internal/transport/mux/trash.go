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

func (c *Client) requireUpgrade(ctx context.Context, otherwise string) error {
	topology, err := c.GetTopology(ctx, &api.GetTopologyRequest{Brief: true})
	if err == nil && topology.Protocol == 0 {
		return api.Elsewhere("%s", otherwise)
	}
	return err
}
