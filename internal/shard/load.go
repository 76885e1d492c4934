package shard

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// CompareLoads records some shards' loads, and returns the loads of all shards. It runs on shard 0.
func (s Loads) CompareLoads(ctx context.Context, req *api.ShardLoad) (*api.CompareLoadsResponse, error) {
	var reported []*api.ShardLoad
	if !req.OnlyAsks {
		reported = append(reported, req)
	}
	for _, l := range req.Others {
		reported = append(reported, &api.ShardLoad{Shard: l.Shard, Layers: l.Layers, Backlog: l.Backlog})
	}
	for _, l := range reported {
		if err := checkListable(l.Shard); err != nil {
			return nil, err
		}
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.CompareLoadsResponse, error) {
		tx.Housekeeping()
		for _, l := range reported {
			registry.ListShard(tx, ids.Shard(l.Shard)) // in case a salvage has lost the record of its joining
			policy.HearLoad(&tx.Tx, parseLoad(l))
		}
		reply := &api.CompareLoadsResponse{Shards: uint32(tx.State.Shards), ShardsInUse: uint32(policy.ShardsInUse(&tx.Tx))}
		for _, l := range policy.Loads(&tx.Tx) {
			reply.Loads = append(reply.Loads, loadMessage(l))
		}
		return reply, nil
	})
}

// compareLoadsWhileAwake returns a step that leaves the exchange to the node while the shard sleeps. The two overlap by one turn.
func (s Loads) compareLoadsWhileAwake() func(context.Context) (time.Duration, error) {
	var reportedAsleep bool
	return func(ctx context.Context) (time.Duration, error) {
		asleep := s.rest.Resting()
		if asleep && reportedAsleep {
			return task.Idle(ctx, time.Millisecond), nil
		}
		reportedAsleep = asleep
		return s.compareLoads(ctx)
	}
}

// takesForwards reports whether other shards may send their new layers here. A stalled shard commits little, so its backlog would attract them.
func (s Loads) takesForwards() bool {
	healthy := s.healthy == nil || s.healthy()
	return healthy && !s.Owner.Stalled()
}

// IdleLoad returns the load of a shard that sleeps.
func (s Loads) IdleLoad() *api.ShardLoad {
	if !s.takesForwards() {
		return loadMessage(policy.Unwell(s.ID))
	}
	return &api.ShardLoad{Shard: uint32(s.ID), Layers: s.Arbiter.Committed().State().Counts.Layers}
}

// compareLoads exchanges loads with shard 0. That tells this shard where it may forward to: which
// shards have joined after it, and how busy each is.
func (s Loads) compareLoads(ctx context.Context) (time.Duration, error) {
	type report struct {
		load    schema.ShardLoad
		waiting bool
	}
	interval := time.Second
	own, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (report, error) {
		tx.Housekeeping()
		return report{policy.OwnLoad(&tx.Tx), policy.AwaitsLoads(&tx.Tx)}, nil
	})
	if err != nil {
		return interval, err
	}
	if own.waiting { // a new leader forwards nothing until it knows the loads
		interval = 200 * time.Millisecond
	}
	if !s.takesForwards() {
		own.load = policy.Unwell(s.ID)
	}
	all, err := s.Peers.CompareLoads(ctx, loadMessage(own.load))
	// Shard 0 must not record its own reply, or old loads would stay fresh for ever.
	if err != nil || s.ID == 0 {
		return interval, err
	}
	return interval, arbiter.Housekeep(ctx, s.Arbiter, func(tx *catalog.Tx) { HearLoads(tx, all, 0) })
}

// HearLoads notes a reply that shard 0 gave some time ago.
func HearLoads(tx *catalog.Tx, all *api.CompareLoadsResponse, age time.Duration) {
	registry.LearnShards(tx, int(all.Shards))
	for _, l := range all.Loads {
		load := parseLoad(l)
		load.Age += age.Milliseconds()
		policy.HearLoad(&tx.Tx, load)
	}
}

// OpenShards returns the shards that take new layers, by a reply that shard 0 gave some time ago.
func OpenShards(all *api.CompareLoadsResponse, age time.Duration) (open []uint32) {
	for _, l := range all.Loads {
		load := parseLoad(l)
		load.Age += age.Milliseconds()
		if l.Shard < all.ShardsInUse && policy.TakesLayers(load) {
			open = append(open, l.Shard)
		}
	}
	return open
}

func parseLoad(l *api.ShardLoad) schema.ShardLoad {
	return schema.ShardLoad{Shard: ids.Shard(l.Shard), Layers: l.Layers, Backlog: l.Backlog, Age: l.AgeMs}
}

func loadMessage(l schema.ShardLoad) *api.ShardLoad {
	return &api.ShardLoad{Shard: uint32(l.Shard), Layers: l.Layers, Backlog: l.Backlog, AgeMs: l.Age}
}
