package route

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

var _ api.SandboxServiceClient = (*Router)(nil)

// sandbox adapts a method of SandboxService, as admin does for AdminService.
func sandbox[Req, Resp any](m func(api.SandboxServiceClient, context.Context, *Req) (*Resp, error)) method[Req, Resp] {
	return func(c *mux.Client, ctx context.Context, req *Req) (*Resp, error) { return m(c.Sandboxes(), ctx, req) }
}

// anchorOf returns the shard that resolves a sandbox's name, once a node has said how many do.
func (r *Router) anchorOf(text string) target {
	name, malformed := ids.ParseSandboxName(text)
	anchors := r.anchors.Load()
	if malformed != nil || anchors == 0 {
		return anyShard
	}
	return target{shard: int(name.Anchor(int(anchors)))}
}

// learnAnchors notes what a reply says about them. Their number never changes.
func (r *Router) learnAnchors(anchors uint32) {
	if anchors != 0 {
		r.anchors.Store(anchors)
	}
}

func (r *Router) GetSandbox(ctx context.Context, req *api.GetSandboxRequest) (*api.SandboxResponse, error) {
	to := shardOf(req.GetSandbox())
	if ids.IsSandboxName(req.GetSandbox()) {
		to = r.anchorOf(req.GetSandbox())
	}
	reply, err := call(ctx, r, to, (*mux.Client).GetSandbox, req)
	r.learnAnchors(reply.GetAnchors())
	return reply, err
}

func (r *Router) CreateSandbox(ctx context.Context, req *api.CreateSandboxRequest) (*api.SandboxResponse, error) {
	reply, err := call(ctx, r, r.anchorOf(req.GetName()), (*mux.Client).CreateSandbox, req)
	r.learnAnchors(reply.GetAnchors())
	return reply, err
}

func (r *Router) ListSandboxes(ctx context.Context, req *api.ListSandboxesRequest) (*api.ListSandboxesResponse, error) {
	return call(ctx, r, anyShard, sandbox(api.SandboxServiceClient.ListSandboxes), req)
}

func (r *Router) ListCheckpoints(ctx context.Context, req *api.ListCheckpointsRequest) (*api.ListSnapshotsResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()), sandbox(api.SandboxServiceClient.ListCheckpoints), req)
}

func (r *Router) ConfirmSandbox(ctx context.Context, req *api.ConfirmSandboxRequest) (*api.ConfirmSandboxResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()).in(storeCalls), (*mux.Client).ConfirmSandbox, req)
}

func (r *Router) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()), (*mux.Client).CloseSandbox, req)
}

func (r *Router) RollBackSandbox(ctx context.Context, req *api.RollBackSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()), sandbox(api.SandboxServiceClient.RollBackSandbox), req)
}

func (r *Router) SetSandboxExpiry(ctx context.Context, req *api.SetSandboxExpiryRequest) (*api.SandboxResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()), sandbox(api.SandboxServiceClient.SetSandboxExpiry), req)
}

func (r *Router) DeleteSandbox(ctx context.Context, req *api.DeleteSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()), (*mux.Client).DeleteSandbox, req)
}

func (r *Router) UndeleteSandbox(ctx context.Context, req *api.UndeleteSandboxRequest) (*api.SandboxResponse, error) {
	return call(ctx, r, shardOf(req.GetSandbox()), sandbox(api.SandboxServiceClient.UndeleteSandbox), req)
}

// manySandboxes is the target of a call whose parts go to all shards. The node bounds its time.
var manySandboxes = target{shard: anyShard.shard, long: true}

func (r *Router) CreateSandboxes(ctx context.Context, req *api.CreateSandboxesRequest) (*api.SandboxesResponse, error) {
	return call(ctx, r, manySandboxes, sandbox(api.SandboxServiceClient.CreateSandboxes), req)
}

func (r *Router) DeleteSandboxes(ctx context.Context, req *api.DeleteSandboxesRequest) (*api.SandboxesResponse, error) {
	return call(ctx, r, manySandboxes, sandbox(api.SandboxServiceClient.DeleteSandboxes), req)
}
