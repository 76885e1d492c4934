package route

import (
	"context"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// CancelPins fails with api.NotFound on a node that is too old to know the call. That node must not count as down.
func (r *Router) CancelPins(ctx context.Context, req *api.CancelPinsRequest) (*api.CancelPinsResponse, error) {
	to := target{shard: int(req.GetShard()), lane: cancels}
	return call(ctx, r, to, func(c *mux.Client, ctx context.Context, req *api.CancelPinsRequest) (*api.CancelPinsResponse, error) {
		reply, err := c.CancelPins(ctx, req)
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return nil, api.Errorf(api.NotFound, "this node does not know CancelPins; repeat each pin instead")
		}
		return reply, err
	}, req)
}
