package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

// Admin returns a client with which this node makes admin calls itself.
func (r *Router) Admin() api.AdminServiceClient { return calls{Router: r} }

func (c calls) BackUpShard(ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.BackUpShardRequest) (*api.BackUpShardResponse, error) {
		return l.Backup.BackUpShard(ctx, req)
	}, (*peer).BackUpShard).on(ctx, c, req.Shard, req)
}
