package server

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/shard"
)

// Settle returns what the shards have dropped, once they have finished.
func (c calls) Settle(ctx context.Context, _ *api.SettleRequest) (*api.SettleResponse, error) {
	shards, err := shard.SettledLosses(ctx, c.Peers(), task.SideBySide)
	if err != nil {
		return nil, err
	}
	reply := &api.SettleResponse{}
	if slices.ContainsFunc(shards, (*api.CountLossesResponse).GetMayLackHolds) {
		for _, losses := range shards {
			reply.Shards = append(reply.Shards, losses.Dropped)
		}
	}
	return reply, nil
}

func (c calls) CountLosses(ctx context.Context, req *api.CountLossesRequest) (*api.CountLossesResponse, error) {
	return via((*Local).CountLosses, (*peer).CountLosses).on(ctx, c, req.Shard, req)
}

func (c calls) DropDependents(ctx context.Context, req *api.DropDependentsRequest) (*api.DropDependentsResponse, error) {
	return via((*Local).DropDependents, (*peer).DropDependents).on(ctx, c, req.Shard, req)
}

func (c calls) FindLink(ctx context.Context, req *api.FindLinkRequest) (*api.FindLinkResponse, error) {
	return via((*Local).FindLink, (*peer).FindLink).on(ctx, c, req.Shard, req)
}

func (c calls) RepeatRequests(ctx context.Context, req *api.RepeatRequestsRequest) (*api.RepeatRequestsResponse, error) {
	return via((*Local).RepeatRequests, (*peer).RepeatRequests).on(ctx, c, req.Shard, req)
}

func (c calls) RecallHolder(ctx context.Context, req *api.RecallHolderRequest) (*api.RecallHolderResponse, error) {
	return via((*Local).RecallHolder, (*peer).RecallHolder).on(ctx, c, 0, req)
}
