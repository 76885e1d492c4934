package route

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

func (r *Router) UndeleteSnapshot(ctx context.Context, req *api.UndeleteSnapshotRequest) (*api.UndeleteSnapshotResponse, error) {
	return call(ctx, r, shardOf(req.GetSnapshot()), (*mux.Client).UndeleteSnapshot, req)
}

func (r *Router) SetTrash(ctx context.Context, req *api.SetTrashRequest) (*api.SetTrashResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.SetTrash), req)
}
