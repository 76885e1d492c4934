package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/tenancy/removal"
)

func (c calls) DeleteNamespace(ctx context.Context, req *api.DeleteNamespaceRequest) (*api.DeleteNamespaceResponse, error) {
	reply, err := removal.Delete(ctx, calls{Router: c.Router}, req)
	return reply, shard.Explain(err)
}

func (c calls) PlanDeletion(ctx context.Context, req *api.PlanDeletionRequest) (*api.PlanDeletionResponse, error) {
	shards, err := c.countShards(ctx)
	if err != nil {
		return nil, err
	}
	return removal.Planner{Shards: shards, Share: auth.ShareOf(ctx), Ask: c.Peers().PlanShardDeletion}.Plan(ctx, req)
}

func (c calls) PlanShardDeletion(ctx context.Context, req *api.PlanShardDeletionRequest) (*api.PlanShardDeletionResponse, error) {
	return via((*Local).PlanShardDeletion, (*peer).PlanShardDeletion).on(ctx, c, req.Shard, req)
}
