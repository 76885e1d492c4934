package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/backup"
)

// Admin returns the way for this node to make an operator's calls.
func (r *Router) Admin() api.AdminServiceClient { return calls{Router: r} }

func (c calls) BackUpShard(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
		return l.Backup.BackUpShard(ctx, req)
	}, (*peer).BackUpShard).on(ctx, c, req.Shard, req)
}

// Settle runs on a node, so that no caller can leave a step out (I12).
func (c calls) Settle(ctx context.Context, _ *api.SettleRequest) (*api.SettleResponse, error) {
	dropped, err := backup.Settle(ctx, c.Peers())
	return &api.SettleResponse{Shards: dropped}, err
}

func (c calls) SettleShard(ctx context.Context, req *api.SettleShardRequest) (*api.SettleShardResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.SettleShardRequest) (*api.SettleShardResponse, error) {
		return l.Backup.SettleShard(ctx, req)
	}, (*peer).SettleShard).on(ctx, c, req.Shard, req)
}
