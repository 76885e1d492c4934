package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/settle"
)

// Settle says what the shards have dropped, once they have settled (I12).
func (c calls) Settle(ctx context.Context, _ *api.SettleRequest) (*api.SettleResponse, error) {
	dropped, err := settle.Result(ctx, c.Peers())
	return &api.SettleResponse{Shards: dropped}, err
}

func (c calls) SettleShard(ctx context.Context, req *api.SettleShardRequest) (*api.SettleShardResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.SettleShardRequest) (*api.SettleShardResponse, error) {
		return l.Settler.SettleShard(ctx, req)
	}, (*peer).SettleShard).on(ctx, c, req.Shard, req)
}

func (c calls) Remind(ctx context.Context, req *api.RemindRequest) (*api.RemindResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.RemindRequest) (*api.RemindResponse, error) {
		return l.Settler.Remind(ctx, req)
	}, (*peer).Remind).on(ctx, c, req.Shard, req)
}

func (c calls) FindLinks(ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
		return l.Settler.FindLinks(ctx, req)
	}, (*peer).FindLinks).on(ctx, c, req.Shard, req)
}
