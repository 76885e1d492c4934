package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
)

func (c calls) UndeleteSnapshot(ctx context.Context, req *api.UndeleteSnapshotRequest) (*api.UndeleteSnapshotResponse, error) {
	return via((*Local).UndeleteSnapshot, (*peer).UndeleteSnapshot).byID(ctx, c, "snapshot", req.Snapshot, req)
}

// SetTrash replies only once every shard keeps its trash for the new time.
func (c calls) SetTrash(ctx context.Context, req *api.SetTrashRequest) (*api.SetTrashResponse, error) {
	reply, err := via((*Local).SetTrash, (*peer).SetTrash).on(ctx, c, 0, req)
	if err != nil || c.relayed(ctx) {
		return reply, err
	}
	if err := c.requireTrashEverywhere(ctx); err != nil {
		return nil, err
	}
	if _, err := c.syncShards(ctx); err != nil {
		return nil, api.Errorf(api.Unavailable, "the setting is recorded, and has yet to reach %v", err)
	}
	return reply, nil
}

// requireTrashEverywhere returns an error unless each shard's leader has a trash.
func (c calls) requireTrashEverywhere(ctx context.Context) error {
	check := via(
		func(*Local, context.Context, *struct{}) (*struct{}, error) { return nil, nil },
		func(p *peer, ctx context.Context, _ *struct{}) (*struct{}, error) { return nil, p.RequireTrash(ctx) },
	)
	shards, err := c.countShards(ctx)
	for shard := uint32(0); shard < shards && err == nil; shard++ {
		_, err = check.on(ctx, calls{Router: c.Router}, shard, nil)
	}
	return err
}

// The calls between shards.

func (c calls) DeleteNamedSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return via((*Local).DeleteNamedSnapshot, (*peer).DeleteNamedSnapshot).on(ctx, c, 0, req)
}

func (c calls) DeleteUnnamedSnapshot(ctx context.Context, req *api.DeleteUnnamedSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return via((*Local).DeleteUnnamedSnapshot, (*peer).DeleteUnnamedSnapshot).byID(ctx, c, "snapshot", req.Request.GetSnapshot(), req)
}

func (c calls) GiveNameBack(ctx context.Context, req *api.SetNameRequest) (*api.SetNameResponse, error) {
	return via((*Local).GiveNameBack, (*peer).GiveNameBack).on(ctx, c, 0, req)
}
