package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

func (c calls) ListNamespaces(ctx context.Context, req *api.ListNamespacesRequest) (*api.ListNamespacesResponse, error) {
	if req.WithSnapshots && len(req.Namespaces) == 0 {
		return c.listNamespacesWithSnapshots(ctx, req)
	}
	return via((*Local).ListNamespaces, (*peer).ListNamespaces).on(ctx, c, 0, req)
}

func (c calls) ListShardNamespaces(ctx context.Context, req *api.ListShardNamespacesRequest) (*api.ListNamespacesResponse, error) {
	return via((*Local).ListShardNamespaces, (*peer).ListShardNamespaces).on(ctx, c, req.Shard, req)
}

func (c calls) GetNamespace(ctx context.Context, req *api.GetNamespaceRequest) (*api.GetNamespaceResponse, error) {
	if req.Fresh && !c.relayed(ctx) {
		if _, err := c.syncShards(ctx); err != nil {
			return nil, api.Errorf(api.Unavailable, "the usage has yet to come from %v", err)
		}
	}
	reply, err := via((*Local).GetNamespace, (*peer).GetNamespace).on(ctx, c, 0, req)
	if err != nil || !req.WithTime || c.relayed(ctx) {
		return reply, err
	}
	reply.NowUnixMs, err = c.retentionTime(ctx)
	return reply, shard.Explain(err)
}

// retentionTime returns the time that a rule would go by: one that two nodes' clocks and shard 0's horizon have reached.
func (c calls) retentionTime(ctx context.Context) (int64, error) {
	byClocks, err := c.Clocks().Now(ctx)
	if err != nil {
		return 0, err
	}
	state, err := c.Peers().ReadRetention(ctx, &api.ReadRetentionRequest{})
	return min(byClocks, state.GetNowUnixMs()), err
}

func (c calls) GetQuota(ctx context.Context, req *api.GetQuotaRequest) (*api.GetQuotaResponse, error) {
	return via((*Local).GetQuota, (*peer).GetQuota).on(ctx, c, 0, req)
}

func (c calls) SetQuota(ctx context.Context, req *api.SetQuotaRequest) (*api.SetQuotaResponse, error) {
	reply, err := via((*Local).SetQuota, (*peer).SetQuota).on(ctx, c, 0, req)
	if err != nil || c.relayed(ctx) {
		return reply, err
	}
	reply.PendingShards, err = c.syncShards(ctx)
	if err != nil && len(reply.PendingShards) == 0 {
		return nil, api.Errorf(api.Unavailable, "the quota is recorded, and has yet to reach %v", err)
	}
	return reply, nil
}

// SetRetention replies only once no shard will delete under the earlier rule.
func (c calls) SetRetention(ctx context.Context, req *api.SetRetentionRequest) (*api.SetRetentionResponse, error) {
	reply, err := via((*Local).SetRetention, (*peer).SetRetention).on(ctx, c, 0, req)
	if err != nil || c.relayed(ctx) {
		return reply, err
	}
	if _, err := c.syncShards(ctx); err != nil {
		return nil, api.Errorf(api.Unavailable, "the rule is recorded, and has yet to reach %v", err)
	}
	return reply, nil
}

func (c calls) SetExpiry(ctx context.Context, req *api.SetExpiryRequest) (*api.SetExpiryResponse, error) {
	return via((*Local).SetExpiry, (*peer).SetExpiry).byID(ctx, c, "snapshot", req.Snapshot, req)
}

func (c calls) BeginChange(ctx context.Context, req *api.BeginChangeRequest) (*api.BeginChangeResponse, error) {
	begin := via((*Local).BeginChange, (*peer).BeginChange)
	if req.ExpiryOf == "" {
		return begin.on(ctx, c, 0, req)
	}
	return begin.byID(ctx, c, "snapshot", req.ExpiryOf, req)
}

// The calls between shards.

func (c calls) ReportUsage(ctx context.Context, req *api.UsageReport) (*api.UsageReply, error) {
	return via((*Local).ReportUsage, (*peer).ReportUsage).on(ctx, c, 0, req)
}

func (c calls) SyncUsage(ctx context.Context, req *api.SyncUsageRequest) (*api.SyncUsageResponse, error) {
	return via((*Local).SyncUsage, (*peer).SyncUsage).on(ctx, c, req.Shard, req)
}

func (c calls) ReadRetention(ctx context.Context, req *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error) {
	return via((*Local).ReadRetention, (*peer).ReadRetention).on(ctx, c, 0, req)
}

func (c calls) CheckKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	return via((*Local).CheckKept, (*peer).CheckKept).on(ctx, c, req.Shard, req)
}

func (c calls) ConfirmSuccessors(ctx context.Context, req *api.ConfirmSuccessorsRequest) (*api.ConfirmSuccessorsResponse, error) {
	return via((*Local).ConfirmSuccessors, (*peer).ConfirmSuccessors).on(ctx, c, req.Shard, req)
}

func (c calls) DeleteDue(ctx context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	return via((*Local).DeleteDue, (*peer).DeleteDue).on(ctx, c, req.Shard, req)
}

func (c calls) ClearSnapshots(ctx context.Context, req *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error) {
	return via((*Local).ClearSnapshots, (*peer).ClearSnapshots).on(ctx, c, 0, req)
}

func (c calls) ReadClock(context.Context, *api.ReadClockRequest) (*api.ReadClockResponse, error) {
	return &api.ReadClockResponse{NowUnixMs: c.Clock.Wall().UnixMilli()}, nil
}

// Clocks returns the clocks from which retention tells the time.
func (r *Router) Clocks() retention.Clocks {
	return retention.Clocks{
		Self:  r.config.URL,
		Own:   func() int64 { return r.Clock.Wall().UnixMilli() },
		Nodes: r.engine.Nodes,
		Remote: func(ctx context.Context, url string) (int64, error) {
			reply, err := r.peer(url).ReadClock(ctx, &api.ReadClockRequest{})
			return reply.GetNowUnixMs(), err
		},
	}
}

// SyncUsage waits for the shard's next whole report, and until its copies of the settings are shipped (W1).
func (l *Local) SyncUsage(ctx context.Context, _ *api.SyncUsageRequest) (*api.SyncUsageResponse, error) {
	if err := l.Accountant.Sync(ctx); err != nil {
		return nil, err
	}
	return &api.SyncUsageResponse{}, l.AwaitRecord(ctx)
}

// GetNamespace reads a namespace. A fresh reading counts no name that has gone with its snapshot.
func (l *Local) GetNamespace(ctx context.Context, req *api.GetNamespaceRequest) (*api.GetNamespaceResponse, error) {
	if req.Fresh {
		if err := l.UnchargeGoneNames(ctx, req.Namespace); err != nil {
			return nil, err
		}
		if err := l.Accountant.Sync(ctx); err != nil { // Somebody else may have finished such a deletion since the last report.
			return nil, err
		}
	}
	return l.Jobs.GetNamespace(ctx, req)
}

// CheckKept fails while the store fails to send one of the shard's layers, for the same reason as
// ListShardSnapshots.
func (l *Local) CheckKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	if len(l.Scrubber.Problems()) > 0 {
		return nil, api.UnreadableLayers.Errorf(api.Unavailable, "shard %d has layers that cannot be read, so the newest snapshots may not be restorable", l.ID)
	}
	return l.Jobs.CheckKept(ctx, req)
}
