package server

import (
	"cmp"
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

// This file has the calls that run a rule once, on the node that receives them.

const (
	// Each lists a whole namespace. After listFor it goes on with what it has, which
	// is before the server would give up on the reply.
	listFor  = 40 * time.Second
	maxPlans = 8
)

func (c calls) PlanRetention(ctx context.Context, req *api.PlanRetentionRequest) (*api.PlanRetentionResponse, error) {
	if err := shard.CheckRule(req.Rule); err != nil {
		return nil, err
	}
	return runRule(ctx, c, req.Namespace, c.Clocks().Now, func(scope retention.Scope) (*api.PlanRetentionResponse, error) {
		return retention.Plan(ctx, c.peersFor(ctx), retention.DefaultSizes, req, scope)
	})
}

func (c calls) Prune(ctx context.Context, req *api.PruneRequest) (*api.PruneResponse, error) {
	req.Rule = cmp.Or(req.Rule, &api.RetentionRule{})
	if err := shard.CheckPrune(req); err != nil {
		return nil, err
	}
	return runRule(ctx, c, req.Namespace, c.retentionTime, func(scope retention.Scope) (*api.PruneResponse, error) {
		scope.Now = min(scope.Now, cmp.Or(req.NowUnixMs, scope.Now))
		return retention.Prune(ctx, pruner{c.peersFor(ctx), calls{Router: c.Router}}, retention.DefaultSizes, req, scope)
	})
}

// runRule admits one run for each namespace, and a few for the node.
func runRule[Reply any](ctx context.Context, c calls, namespace string, clock func(context.Context) (int64, error),
	run func(retention.Scope) (*Reply, error),
) (*Reply, error) {
	namespace = cmp.Or(namespace, tenants.DefaultNamespace)
	_, running := c.planning.LoadOrStore(namespace, true)
	if running {
		return nil, api.Errorf(api.Overloaded, "this node is busy with another dry run or prune for this namespace; back off and retry")
	}
	defer c.planning.Delete(namespace)
	plans := c.plans.Add(1)
	defer c.plans.Add(-1)
	if plans > maxPlans {
		return nil, api.Errorf(api.Overloaded, "this node is busy with other dry runs or prunes; back off and retry")
	}
	shards, err := c.countShards(ctx)
	if err != nil {
		return nil, err
	}
	now, err := clock(ctx)
	if err != nil {
		return nil, shard.Explain(err)
	}
	reply, err := run(retention.Scope{Shards: int(shards), Now: now, Until: time.Now().Add(listFor), SideBySide: task.SideBySide, Runs: &c.prunes})
	return reply, shard.Explain(err)
}

// A pruner lists within its caller's share, and deletes by this node's own calls.
type pruner struct {
	sharedPeers
	own calls
}

func (p pruner) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	return p.own.GetSnapshot(ctx, req)
}

func (p pruner) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return p.own.DeleteSnapshot(ctx, req)
}
