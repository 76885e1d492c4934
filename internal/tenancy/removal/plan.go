// Package removal deletes all that a namespace has, and works out what a deletion would free.
// It decides nothing itself, and only makes calls to the shards. See journal/deleting-a-tenant.md.
package removal

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Planner asks the shards what a deletion would free.
type Planner struct {
	Shards uint32
	Share  string
	Ask    func(context.Context, *api.PlanShardDeletionRequest) (*api.PlanShardDeletionResponse, error)
}

// A link is named by its shard and its parent.
type link struct {
	shard  uint32
	parent string
}

// Plan asks a shard again whenever another would end a link to one of its layers. So there are no more rounds than a chain has layers.
func (p Planner) Plan(ctx context.Context, req *api.PlanDeletionRequest) (*api.PlanDeletionResponse, error) {
	requests, due, err := p.split(req)
	if err != nil {
		return nil, err
	}
	replies := make([]*api.PlanShardDeletionResponse, p.Shards)
	ended := map[link]bool{}
	for len(due) > 0 {
		round := slices.Collect(maps.Keys(due))
		clear(due)
		err := forEach(round, func(shard uint32) (err error) {
			replies[shard], err = p.Ask(ctx, requests[shard])
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, shard := range round {
			for _, parent := range replies[shard].Unlinked {
				home, _ := ids.ShardOf(parent) // a shard has made the ID
				if l := (link{shard, parent}); !ended[l] && uint32(home) < p.Shards {
					ended[l] = true
					requests[home].Unlinked = append(requests[home].Unlinked, parent)
					due[uint32(home)] = true
				}
			}
		}
	}
	return sum(replies), nil
}

// split returns a request for each shard, and the shards that must be asked first.
func (p Planner) split(req *api.PlanDeletionRequest) (requests []*api.PlanShardDeletionRequest, due map[uint32]bool, _ error) {
	if len(req.Snapshots) > api.MaxPlanned {
		return nil, nil, api.Errorf(api.InvalidArgument, "snapshots: give at most %d", api.MaxPlanned)
	}
	if req.Everything && len(req.Snapshots) > 0 {
		return nil, nil, api.Errorf(api.InvalidArgument, "snapshots: give these or set everything, and not both")
	}
	due = map[uint32]bool{}
	for shard := range p.Shards {
		own := &api.PlanDeletionRequest{Namespace: req.Namespace, Everything: req.Everything}
		requests = append(requests, &api.PlanShardDeletionRequest{Shard: shard, Share: p.Share, Request: own})
		if req.Everything {
			due[shard] = true
		}
	}
	for _, text := range req.Snapshots {
		id, err := ids.ParseSnapshot(text)
		if err != nil {
			return nil, nil, api.Errorf(api.InvalidArgument, "snapshots: %v", err)
		}
		if shard := uint32(id.Shard); shard < p.Shards {
			own := requests[shard].Request
			own.Snapshots = append(own.Snapshots, text)
			due[shard] = true
		}
	}
	return requests, due, nil
}

func sum(replies []*api.PlanShardDeletionResponse) *api.PlanDeletionResponse {
	total := &api.PlanDeletionResponse{}
	for _, reply := range replies {
		plan := reply.GetPlan()
		total.FreedBytes += plan.GetFreedBytes()
		total.FreedLayers += plan.GetFreedLayers()
		total.Snapshots += plan.GetSnapshots()
		total.Sandboxes += plan.GetSandboxes()
		total.Incomplete = total.Incomplete || plan.GetIncomplete()
	}
	return total
}

// forEach makes a call for each item, side by side, and returns the first error.
func forEach[Item any](items []Item, call func(Item) error) error {
	errs := make([]error, len(items))
	calls := make([]func(), len(items))
	for i, item := range items {
		calls[i] = func() { errs[i] = call(item) }
	}
	task.SideBySide(calls)
	return cmp.Or(errs...)
}
