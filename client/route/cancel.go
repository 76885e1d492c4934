package route

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

func (r *Router) CancelPins(ctx context.Context, req *api.CancelPinsRequest) (*api.CancelPinsResponse, error) {
	to := target{shard: int(req.GetShard()), lane: cancels}
	return call(ctx, r, to, (*mux.Client).CancelPins, req)
}
