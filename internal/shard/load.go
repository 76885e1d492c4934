package shard

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
)

// CompareLoads notes one shard's load, and returns all. It runs on shard 0.
func (s *Shard) CompareLoads(ctx context.Context, req *api.ShardLoad) (*api.CompareLoadsResponse, error) {
	if err := checkListable(req.Shard); err != nil {
		return nil, err
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.CompareLoadsResponse, error) {
		tx.ListShard(ids.Shard(req.Shard)) // in case a forced start has lost its joining
		tx.HearLoad(parseLoad(req))
		reply := &api.CompareLoadsResponse{Shards: uint32(tx.State.Shards)}
		for _, l := range tx.Loads() {
			reply.Loads = append(reply.Loads, loadMessage(l))
		}
		return reply, nil
	})
}

// compareLoads tells this shard where it may forward to: which shards have
// joined after it, and how each is doing.
func (s *Shard) compareLoads(ctx context.Context) (time.Duration, error) {
	type report struct {
		load    catalog.ShardLoad
		waiting bool
	}
	rest := time.Second
	own, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (report, error) {
		return report{tx.OwnLoad(), tx.AwaitsLoads()}, nil
	})
	if err != nil {
		return rest, err
	}
	if own.waiting { // a new leader forwards nothing until it has heard
		rest = 200 * time.Millisecond
	}
	if s.Well != nil && !s.Well() {
		own.load = catalog.Unwell(s.ID)
	}
	all, err := s.Peers.CompareLoads(ctx, loadMessage(own.load))
	if err != nil || s.ID == 0 { // hearing them again would keep old loads fresh for ever
		return rest, err
	}
	return rest, s.Arbiter.Do(ctx, arbiter.Background, func(tx *catalog.Tx) {
		tx.LearnShards(int(all.Shards))
		for _, l := range all.Loads {
			tx.HearLoad(parseLoad(l))
		}
	})
}

func parseLoad(l *api.ShardLoad) catalog.ShardLoad {
	return catalog.ShardLoad{Shard: ids.Shard(l.Shard), Layers: l.Layers, Backlog: l.Backlog, Age: l.AgeMs}
}

func loadMessage(l catalog.ShardLoad) *api.ShardLoad {
	return &api.ShardLoad{Shard: uint32(l.Shard), Layers: l.Layers, Backlog: l.Backlog, AgeMs: l.Age}
}
