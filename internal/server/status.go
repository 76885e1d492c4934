package server

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// Whichever node gets one of these calls asks the others for the parts.

func (c calls) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return c.observer.Status(ctx)
}

func (c calls) ListSuspects(ctx context.Context, _ *api.ListSuspectsRequest) (*api.ListSuspectsResponse, error) {
	return c.observer.Suspects(ctx)
}

func (c calls) ExplainLayer(ctx context.Context, req *api.ExplainLayerRequest) (*api.ExplainLayerResponse, error) {
	return c.observer.Explain(ctx, req)
}

// These calls return the parts.

func (c calls) DescribeNode(context.Context, *api.DescribeNodeRequest) (*api.NodeStatus, error) {
	return c.observer.Describe(), nil
}

func (c calls) ListDeletions(ctx context.Context, req *api.ListDeletionsRequest) (*api.ListDeletionsResponse, error) {
	return via((*Local).ListDeletions, (*peer).ListDeletions).on(ctx, c, req.Shard, req)
}

func (c calls) ReadReferences(ctx context.Context, req *api.ReadReferencesRequest) (*api.ReadReferencesResponse, error) {
	return via((*Local).ReadReferences, (*peer).ReadReferences).on(ctx, c, req.Shard, req)
}

func (c calls) FindHolds(ctx context.Context, req *api.FindHoldsRequest) (*api.FindHoldsResponse, error) {
	return via((*Local).FindHolds, (*peer).FindHolds).on(ctx, c, req.Shard, req)
}

func (c calls) ReadHolders(ctx context.Context, req *api.ReadHoldersRequest) (*api.ReadHoldersResponse, error) {
	return via((*Local).ReadHolders, (*peer).ReadHolders).on(ctx, c, 0, req)
}

func (c calls) WeighHolders(ctx context.Context, req *api.WeighHoldersRequest) (*api.ListSuspectsResponse, error) {
	return via((*Local).WeighHolders, (*peer).WeighHolders).on(ctx, c, req.Shard, req)
}

func (r *Router) describe(ctx context.Context, url string) (*api.NodeStatus, error) {
	return r.peer(url).DescribeNode(ctx, &api.DescribeNodeRequest{})
}

func (r *Router) leads(shard ids.Shard) bool { return r.local[shard].Load() != nil }

// stallProblems says which of the shard's tasks keep failing.
func (l *Local) stallProblems() []*api.Problem {
	var jobs []string
	for _, stall := range l.Stalls.List() {
		jobs = append(jobs, fmt.Sprintf("the job %q has kept failing for %v: %v", stall.Job, stall.For, stall.Err))
	}
	if len(jobs) == 0 {
		return nil
	}
	return []*api.Problem{{
		Kind:   "job_stalled",
		What:   strings.Join(jobs, "; "),
		Advice: "mend what the error names; the job is repeated by itself, and meanwhile storage may not be reclaimed",
	}}
}
