package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/recoverer"
)

// Settle returns what the shards have dropped, once they have recovered (I12).
func (c calls) Settle(ctx context.Context, _ *api.SettleRequest) (*api.SettleResponse, error) {
	dropped, err := recoverer.Result(ctx, c.Peers())
	return &api.SettleResponse{Shards: dropped}, err
}

func (c calls) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
		return l.Recoverer.RecoverShard(ctx, req)
	}, (*peer).RecoverShard).on(ctx, c, req.Shard, req)
}

func (c calls) Resync(ctx context.Context, req *api.ResyncRequest) (*api.ResyncResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.ResyncRequest) (*api.ResyncResponse, error) {
		return l.Recoverer.Resync(ctx, req)
	}, (*peer).Resync).on(ctx, c, req.Shard, req)
}

func (c calls) FindLinks(ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
		return l.Recoverer.FindLinks(ctx, req)
	}, (*peer).FindLinks).on(ctx, c, req.Shard, req)
}
