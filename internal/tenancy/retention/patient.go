package retention

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// A call is repeated until it has failed for retryFor.
	retryFor   = 3 * time.Second
	retryEvery = 250 * time.Millisecond
)

// A patientCluster repeats the calls of one pass over the rules. A pass deletes nothing unless about ten calls in a row
// succeed, and each may wait for the bucket. So a store that loses some replies would otherwise end nearly every pass.
//
// All these calls are safe to repeat. A shard that keeps failing is waited for only once, or it would hold up every namespace.
type patientCluster struct {
	cluster Cluster
	down    sync.Map // its keys are shards
}

func newPatientCluster(cluster Cluster) *patientCluster {
	return &patientCluster{cluster: cluster}
}

func repeat[Req, Reply any](ctx context.Context, c *patientCluster, shard uint32,
	method func(context.Context, *Req) (*Reply, error), req *Req,
) (*Reply, error) {
	reply, err := method(ctx, req)
	for failed := time.Now(); err != nil && api.ReasonOf(err).Retryable(); reply, err = method(ctx, req) {
		_, isDown := c.down.Load(shard)
		if isDown || time.Since(failed) > retryFor || !clock.Sleep(ctx, retryEvery) {
			c.down.Store(shard, true)
			break
		}
	}
	return reply, err
}

func (c *patientCluster) ReadRetention(ctx context.Context, req *api.ReadRetentionRequest) (*api.ReadRetentionResponse, error) {
	return repeat(ctx, c, 0, c.cluster.ReadRetention, req)
}

func (c *patientCluster) ClearSnapshots(ctx context.Context, req *api.ClearSnapshotsRequest) (*api.ClearSnapshotsResponse, error) {
	return repeat(ctx, c, 0, c.cluster.ClearSnapshots, req)
}

func (c *patientCluster) ListShardSnapshots(ctx context.Context, req *api.ListShardSnapshotsRequest) (*api.ListSnapshotsResponse, error) {
	return repeat(ctx, c, req.Shard, c.cluster.ListShardSnapshots, req)
}

func (c *patientCluster) CheckKept(ctx context.Context, req *api.CheckKeptRequest) (*api.CheckKeptResponse, error) {
	return repeat(ctx, c, req.Shard, c.cluster.CheckKept, req)
}

func (c *patientCluster) DeleteDue(ctx context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
	var unread error // The shard has tried again itself, and is not down.
	reply, err := repeat(ctx, c, req.Shard, func(ctx context.Context, req *api.DeleteDueRequest) (*api.DeleteDueResponse, error) {
		reply, err := c.cluster.DeleteDue(ctx, req)
		if leftSomeUnread(req, err) {
			unread = err
			return reply, nil
		}
		return reply, err
	}, req)
	return reply, cmp.Or(err, unread)
}
