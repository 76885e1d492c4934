package agent

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/resume"
	"github.com/tidemark/tidemark/volume/cache"
)

func (a *agent) WarmSnapshot(ctx context.Context, req *api.WarmSnapshotRequest) (*api.WarmSnapshotResponse, error) {
	if req.Snapshot == "" && req.Grant == "" {
		return nil, api.Errorf(api.InvalidArgument, "give the snapshot to fetch")
	}
	if err := a.awaitReady(ctx); err != nil {
		return nil, err
	}
	if err := a.checkLife(); err != nil {
		return nil, err
	}
	memory := defaultMemory
	if req.Memory != nil {
		memory = *req.Memory
	}
	var warmed resume.Warmed
	err := a.manager.Visit(ctx, req.Snapshot, req.Grant, func(ctx context.Context, chain *cache.Chain) (err error) {
		warmed, err = a.prefetcher.Warm(ctx, chain, memory, req.WorkingSetOnly)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &api.WarmSnapshotResponse{FetchedBytes: warmed.Fetched, LeftOutBytes: warmed.LeftOut}, nil
}
