package mux

import (
	"cmp"
	"context"

	"github.com/tidemark/tidemark/api"
)

// requireSandboxes is RequireTrash for sandboxes. A node of the first protocol would
// add a checkpoint's layers on any shard, and publish them there as a plain snapshot.
func (c *Client) requireSandboxes(ctx context.Context) error {
	return c.requireUpgrade(ctx, "a node has no sandboxes; finish upgrading the nodes")
}

// explainRefusedOpen keeps such a node's refusal of an open from being final. Asking first would cost each open a round trip.
func (c *Client) explainRefusedOpen(ctx context.Context, req *api.PinRequest, err error) error {
	if req.GetSandbox() == "" || api.ReasonOf(err) != api.InvalidArgument {
		return err
	}
	return cmp.Or(c.requireSandboxes(ctx), err)
}
