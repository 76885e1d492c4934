package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// Publish seals a head and makes it a snapshot.
func (s *Shard) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	f := newForm("publish")
	publish := catalog.Publish{
		Head:      field(f, "head", req.Head, ids.ParseLayer),
		Namespace: f.namespace(req.Namespace),
		Labels:    f.labels(req.Labels),
		Request:   f.request(req.Token, req.Holder),
	}
	if f.err != nil {
		return nil, f.err
	}
	snapshot, err := sealing(ctx, s, publish.Head, func(tx *catalog.Tx, verdicts catalog.Verdicts) (catalog.Snapshot, error) {
		return tx.Publish(publish, verdicts)
	})
	if err != nil {
		return nil, err
	}
	return &api.PublishResponse{Snapshot: snapshotReply(snapshot)}, nil
}

// DeleteSnapshot drops a head.
func (s *Shard) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	f := newForm("delete")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	return &api.DeleteSnapshotResponse{}, s.do(ctx, func(tx *catalog.Tx) { tx.DeleteSnapshot(id) })
}

// GetSnapshot reads a snapshot and its chain in one decision.
func (s *Shard) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	f := newForm("get")
	id := field(f, "snapshot", req.Snapshot, ids.ParseSnapshot)
	if f.err != nil {
		return nil, f.err
	}
	type whole struct {
		snapshot catalog.Snapshot
		chain    []catalog.Entry
	}
	w, err := decide(ctx, s, func(tx *catalog.Tx) (w whole, err error) {
		if w.snapshot, err = tx.Snapshot(id); err == nil {
			w.chain = tx.Chain(w.snapshot.Head)
		}
		return w, err
	})
	if err != nil {
		return nil, err
	}
	return &api.GetSnapshotResponse{Snapshot: snapshotReply(w.snapshot), Chain: s.layersReply(sealedLayers(w.chain))}, nil
}

// ListShardSnapshots lists a namespace's snapshots on this shard.
func (s *Shard) ListShardSnapshots(ctx context.Context, shardReq *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	f, req := newForm("list"), shardReq.Request
	namespace := f.namespace(req.GetNamespace())
	after := optional(f, "page_token", req.GetPageToken(), ids.ParseSnapshot)
	size := f.pageSize(req.GetPageSize())
	if f.err != nil {
		return nil, f.err
	}
	snapshots, err := decide(ctx, s, func(tx *catalog.Tx) ([]catalog.Snapshot, error) {
		return tx.Snapshots(namespace, after.Serial, size+1), nil
	})
	reply := &api.ListSnapshotsResponse{}
	if len(snapshots) > size {
		snapshots, reply.NextPageToken = snapshots[:size], snapshots[size-1].ID.String()
	}
	for _, snapshot := range snapshots {
		reply.Snapshots = append(reply.Snapshots, snapshotReply(snapshot))
	}
	return reply, err
}
