package route

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

var _ api.TenantServiceClient = (*Router)(nil)

// tenant adapts a method of TenantService, as admin does for AdminService.
func tenant[Req, Resp any](m func(api.TenantServiceClient, context.Context, *Req) (*Resp, error)) method[Req, Resp] {
	return func(c *mux.Client, ctx context.Context, req *Req) (*Resp, error) { return m(c.Tenants(), ctx, req) }
}

// allShards is the target of a call that waits for every shard. If such a call is slow, that does
// not show that its node is at fault.
var allShards = target{shard: anyShard.shard, long: true}

func (r *Router) ListNamespaces(ctx context.Context, req *api.ListNamespacesRequest) (*api.ListNamespacesResponse, error) {
	return call(ctx, r, firstShard, tenant(api.TenantServiceClient.ListNamespaces), req)
}

func (r *Router) GetNamespace(ctx context.Context, req *api.GetNamespaceRequest) (*api.GetNamespaceResponse, error) {
	if req.GetFresh() {
		return call(ctx, r, allShards, tenant(api.TenantServiceClient.GetNamespace), req)
	}
	return call(ctx, r, firstShard, tenant(api.TenantServiceClient.GetNamespace), req)
}

func (r *Router) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.ListEvents), req)
}

func (r *Router) GetQuota(ctx context.Context, req *api.GetQuotaRequest) (*api.GetQuotaResponse, error) {
	return call(ctx, r, firstShard, tenant(api.TenantServiceClient.GetQuota), req)
}

func (r *Router) SetQuota(ctx context.Context, req *api.SetQuotaRequest) (*api.SetQuotaResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.SetQuota), req)
}

func (r *Router) SetRetention(ctx context.Context, req *api.SetRetentionRequest) (*api.SetRetentionResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.SetRetention), req)
}

func (r *Router) PlanRetention(ctx context.Context, req *api.PlanRetentionRequest) (*api.PlanRetentionResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.PlanRetention), req)
}

func (r *Router) Prune(ctx context.Context, req *api.PruneRequest) (*api.PruneResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.Prune), req)
}

func (r *Router) PlanDeletion(ctx context.Context, req *api.PlanDeletionRequest) (*api.PlanDeletionResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.PlanDeletion), req)
}

func (r *Router) DeleteNamespace(ctx context.Context, req *api.DeleteNamespaceRequest) (*api.DeleteNamespaceResponse, error) {
	return call(ctx, r, allShards, tenant(api.TenantServiceClient.DeleteNamespace), req)
}

func (r *Router) SetExpiry(ctx context.Context, req *api.SetExpiryRequest) (*api.SetExpiryResponse, error) {
	return call(ctx, r, shardOf(req.GetSnapshot()), tenant(api.TenantServiceClient.SetExpiry), req)
}

func (r *Router) BeginChange(ctx context.Context, req *api.BeginChangeRequest) (*api.BeginChangeResponse, error) {
	to := firstShard
	if req.GetExpiryOf() != "" {
		to = shardOf(req.GetExpiryOf())
	}
	return call(ctx, r, to, tenant(api.TenantServiceClient.BeginChange), req)
}
