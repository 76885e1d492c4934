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
	if _, err := c.syncShards(ctx); err != nil {
		return nil, api.Errorf(api.Unavailable, "the setting is recorded, and has yet to reach %v", err)
	}
	return reply, nil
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
