package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// This file says which shard decides each call about sandboxes.

// anchorOf returns the shard that resolves a sandbox's name, and the number of anchors. A node that has
// yet to learn that number first asks the shard that most likely has the sandbox, so as not to need shard 0.
func (r *Router) anchorOf(ctx context.Context, field, text string) (anchor, anchors uint32, _ error) {
	name, err := ids.ParseSandboxName(text)
	if err != nil {
		return 0, 0, api.Errorf(api.InvalidArgument, "%s: %v", field, err)
	}
	if r.anchors.Load() == 0 {
		likely := name.Anchor(r.countShardsInUse())
		count, err := r.Peers().CountAnchors(ctx, &api.CountAnchorsRequest{Shard: uint32(likely)})
		if err != nil && likely != 0 {
			count, err = r.Peers().CountAnchors(ctx, &api.CountAnchorsRequest{})
		}
		if err != nil {
			return 0, 0, err
		}
		r.anchors.Store(count.Shards)
	}
	anchors = r.anchors.Load()
	return uint32(name.Anchor(int(anchors))), anchors, nil
}

func (c calls) CreateSandbox(ctx context.Context, req *api.CreateSandboxRequest) (*api.SandboxResponse, error) {
	anchor, anchors, err := c.anchorOf(ctx, "name", req.Name)
	if err != nil {
		return nil, err
	}
	return c.withAnchors(c.PlaceSandbox(ctx, &api.PlaceSandboxRequest{Shard: anchor, Request: req, Anchors: anchors}))
}

func (c calls) openNew(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	anchor, anchors, err := c.anchorOf(ctx, "new_sandbox.name", req.GetNewSandbox().Name)
	if err != nil {
		return nil, err
	}
	return c.OpenNewSandbox(ctx, &api.OpenNewSandboxRequest{Shard: anchor, Request: req, Anchors: anchors})
}

// forShard returns a request as its shard gets it, if that takes no question to another node.
func (r *Router) forShard(request proto.Message) proto.Message {
	pin, _ := request.(*api.PinRequest)
	if pin.GetNewSandbox() == nil || r.anchors.Load() == 0 {
		return request
	}
	anchor, anchors, err := r.anchorOf(context.Background(), "new_sandbox.name", pin.GetNewSandbox().Name)
	if err != nil {
		return request
	}
	return &api.OpenNewSandboxRequest{Shard: anchor, Request: pin, Anchors: anchors}
}

func (c calls) GetSandbox(ctx context.Context, req *api.GetSandboxRequest) (*api.SandboxResponse, error) {
	if _, notAnID := ids.ParseSandbox(req.Sandbox); notAnID == nil {
		return via((*Local).GetSandbox, (*peer).GetSandbox).routed(ctx, c, req)
	}
	anchor, _, err := c.anchorOf(ctx, "sandbox", req.Sandbox)
	if err != nil {
		return nil, err
	}
	return c.withAnchors(c.FindSandbox(ctx, &api.FindSandboxRequest{Shard: anchor, Request: req}))
}

func (r *Router) withAnchors(reply *api.SandboxResponse, err error) (*api.SandboxResponse, error) {
	if err != nil {
		return nil, err
	}
	reply.Anchors = r.anchors.Load()
	return reply, nil
}

func (c calls) ListSandboxes(ctx context.Context, req *api.ListSandboxesRequest) (*api.ListSandboxesResponse, error) {
	most, err := shard.PageSize(req.PageSize)
	if err != nil {
		return nil, err
	}
	sandboxes, next, err := acrossShards(ctx, c.Router, most, req.PageToken, func(ctx context.Context, shard uint32, size int32, after string) ([]*api.Sandbox, string, error) {
		page, err := c.Peers().ListShardSandboxes(ctx, &api.ListShardSandboxesRequest{
			Shard: shard, Request: &api.ListSandboxesRequest{
				Namespace: req.Namespace, Deleted: req.Deleted, Host: req.Host, Caller: req.Caller, PageSize: size, PageToken: after,
				Labels: req.Labels, Parent: req.Parent,
			},
		})
		return page.GetSandboxes(), page.GetNextPageToken(), err
	})
	return &api.ListSandboxesResponse{Sandboxes: sandboxes, NextPageToken: next}, err
}

func (c calls) ListCheckpoints(ctx context.Context, req *api.ListCheckpointsRequest) (*api.ListSnapshotsResponse, error) {
	return via((*Local).ListCheckpoints, (*peer).ListCheckpoints).byID(ctx, c, "sandbox", req.Sandbox, req)
}

func (c calls) ConfirmSandbox(ctx context.Context, req *api.ConfirmSandboxRequest) (*api.ConfirmSandboxResponse, error) {
	return via((*Local).ConfirmSandbox, (*peer).ConfirmSandbox).routed(ctx, c, req)
}

func (c calls) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	return via((*Local).CloseSandbox, (*peer).CloseSandbox).routed(ctx, c, req)
}

func (c calls) RollBackSandbox(ctx context.Context, req *api.RollBackSandboxRequest) (*api.SandboxResponse, error) {
	return via((*Local).RollBackSandbox, (*peer).RollBackSandbox).byID(ctx, c, "sandbox", req.Sandbox, req)
}

func (c calls) SetSandboxExpiry(ctx context.Context, req *api.SetSandboxExpiryRequest) (*api.SandboxResponse, error) {
	return via((*Local).SetSandboxExpiry, (*peer).SetSandboxExpiry).byID(ctx, c, "sandbox", req.Sandbox, req)
}

func (c calls) DeleteSandbox(ctx context.Context, req *api.DeleteSandboxRequest) (*api.SandboxResponse, error) {
	return via((*Local).DeleteSandbox, (*peer).DeleteSandbox).routed(ctx, c, req)
}

func (c calls) UndeleteSandbox(ctx context.Context, req *api.UndeleteSandboxRequest) (*api.SandboxResponse, error) {
	return via((*Local).UndeleteSandbox, (*peer).UndeleteSandbox).byID(ctx, c, "sandbox", req.Sandbox, req)
}

// The calls between shards.

func (c calls) CountAnchors(ctx context.Context, req *api.CountAnchorsRequest) (*api.CountShardsResponse, error) {
	return via((*Local).CountAnchors, (*peer).CountAnchors).on(ctx, c, req.Shard, req)
}

func (c calls) PlaceSandbox(ctx context.Context, req *api.PlaceSandboxRequest) (*api.SandboxResponse, error) {
	return via((*Local).PlaceSandbox, (*peer).PlaceSandbox).on(ctx, c, req.Shard, req)
}

func (c calls) OpenNewSandbox(ctx context.Context, req *api.OpenNewSandboxRequest) (*api.PinResponse, error) {
	return via((*Local).OpenNewSandbox, (*peer).OpenNewSandbox).routed(ctx, c, req)
}

func (c calls) FindSandbox(ctx context.Context, req *api.FindSandboxRequest) (*api.SandboxResponse, error) {
	return via((*Local).FindSandbox, (*peer).FindSandbox).on(ctx, c, req.Shard, req)
}

func (c calls) FindVacantNames(ctx context.Context, req *api.FindVacantNamesRequest) (*api.FindVacantNamesResponse, error) {
	return via((*Local).FindVacantNames, (*peer).FindVacantNames).on(ctx, c, req.Shard, req)
}

func (c calls) ListShardSandboxes(ctx context.Context, req *api.ListShardSandboxesRequest) (*api.ListSandboxesResponse, error) {
	return via((*Local).ListShardSandboxes, (*peer).ListShardSandboxes).on(ctx, c, req.Shard, req)
}

type sourceQuestion struct {
	source             string
	forPin, authorised bool
}

func (c calls) LookUpSource(ctx context.Context, req *api.LookUpSourceRequest) (*api.SandboxSource, error) {
	ask := func(ctx context.Context) (*api.SandboxSource, error) {
		return via((*Local).LookUpSource, (*peer).LookUpSource).routed(ctx, c, req)
	}
	if c.inbound || req.Uses > 0 { // A node renews each lease only once at a time.
		return ask(ctx)
	}
	return c.sources.read(ctx, sourceQuestion{req.Source, req.ForPin, req.Authorised}, ask)
}

func (c calls) PinBase(ctx context.Context, req *api.PinBaseRequest) (*api.PinResponse, error) {
	return via((*Local).PinBase, (*peer).PinBase).byID(ctx, c, "layer", req.Layer, req)
}
