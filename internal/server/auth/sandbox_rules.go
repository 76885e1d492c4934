package auth

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// needsNoGrant is for the calls about sandboxes that a scheduler makes for its hosts, where there is one.
func (g *Guard) needsNoGrant(_ context.Context, who *certs.Identity, _ any) error {
	return g.Grants.WithoutGrant(callerOf(who))
}

// createsSandbox checks the new name. The shard checks that the user may read the source.
func (*Guard) createsSandbox(_ context.Context, who *certs.Identity, req *api.CreateSandboxRequest) error {
	name, err := ids.ParseSandboxName(req.Name)
	if err != nil {
		return api.Errorf(api.InvalidArgument, "name: %v", err)
	}
	return inScope(who, writable(who), name.Namespace)
}

// createsSandboxes refuses the whole call if it would refuse any of its names.
func (g *Guard) createsSandboxes(ctx context.Context, who *certs.Identity, req *api.CreateSandboxesRequest) error {
	for _, name := range req.Names {
		if err := g.createsSandbox(ctx, who, &api.CreateSandboxRequest{Name: name}); err != nil {
			return err
		}
	}
	return nil
}

// listsSandboxes lets a listing of a host's sandboxes name no namespace. The shards then leave out those that the user may not read.
func (g *Guard) listsSandboxes(ctx context.Context, who *certs.Identity, req *api.ListSandboxesRequest) error {
	if req.Host != "" && req.Namespace == "" {
		return nil
	}
	return g.readsNamespace(ctx, who, req)
}

// setSandboxCaller is setCaller for the requests of SandboxService.
func setSandboxCaller(request any, who *certs.Identity) {
	switch req := request.(type) {
	case *api.CreateSandboxRequest:
		req.Caller = callerOf(who)
	case *api.CreateSandboxesRequest:
		req.Caller = callerOf(who)
	case *api.DeleteSandboxesRequest:
		req.Caller = callerOf(who)
	case *api.GetSandboxRequest:
		req.Caller = callerOf(who)
	case *api.ListSandboxesRequest:
		req.Caller = callerOf(who)
	case *api.ListCheckpointsRequest:
		req.Caller = callerOf(who)
	case *api.RollBackSandboxRequest:
		req.Caller = callerOf(who)
	case *api.SetSandboxExpiryRequest:
		req.Caller = callerOf(who)
	case *api.DeleteSandboxRequest:
		req.Caller = callerOf(who)
	case *api.UndeleteSandboxRequest:
		req.Caller = callerOf(who)
	}
}
