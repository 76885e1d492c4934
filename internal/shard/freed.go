package shard

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/ids"
)

// maxEnded bounds the snapshots and sandboxes that one plan reads.
const maxEnded = 1_000_000

// PlanShardDeletion says what a deletion would free on this shard.
func (s Inspection) PlanShardDeletion(ctx context.Context, req *api.PlanShardDeletionRequest) (*api.PlanShardDeletionResponse, error) {
	f := newForm("plan")
	namespace := f.namespace(req.Request.GetNamespace())
	var snapshots []uint64
	for _, id := range req.Request.GetSnapshots() {
		snapshots = append(snapshots, field(f, "snapshots", id, ids.ParseSnapshot).Serial)
	}
	slices.Sort(snapshots)
	var ending inspect.Ending
	for _, id := range req.Unlinked { // Each link has one hold here (I10).
		ending.Kept = append(ending.Kept, field(f, "unlinked", id, ids.ParseLayer).Serial)
	}
	if f.err != nil {
		return nil, f.err
	}
	return look(ctx, s, func(view catalog.Committed) (*api.PlanShardDeletionResponse, error) {
		var freed inspect.Freed
		err := s.admission.listInTurn(ctx, req.Share, func() {
			if req.Request.GetEverything() {
				ending.AddNamespace(view.View, namespace, maxEnded)
			}
			for _, serial := range slices.Compact(snapshots) {
				ending.AddSnapshot(view.View, namespace, serial)
			}
			freed = ending.Free(view.View)
		})
		reply := &api.PlanShardDeletionResponse{Plan: &api.PlanDeletionResponse{
			FreedBytes: freed.Bytes, FreedLayers: freed.Layers, Snapshots: ending.Snapshots, Sandboxes: ending.Sandboxes, Incomplete: ending.Cut,
		}}
		for _, parent := range freed.Unlinked {
			reply.Unlinked = append(reply.Unlinked, parent.String())
		}
		return reply, cmp.Or(err, ctx.Err())
	})
}
