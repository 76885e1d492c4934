package server

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
)

// Settle returns what the shards have dropped, once they have recovered (I12).
func (c calls) Settle(ctx context.Context, _ *api.SettleRequest) (*api.SettleResponse, error) {
	shards, err := recoveryProgress(ctx, c.Peers())
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(shards, (*api.RecoverShardResponse).GetRecovering); i >= 0 {
		return nil, api.Errorf(api.Unavailable, "shard %d is still settling, and needs the bucket and every other shard for that", i)
	}
	reply := &api.SettleResponse{}
	if slices.ContainsFunc(shards, (*api.RecoverShardResponse).GetUnderWay) {
		for _, shard := range shards {
			reply.Shards = append(reply.Shards, shard.Dropped)
		}
	}
	return reply, nil
}

// recoveryProgress asks shard 0, and then all the others side by side, because each answer may wait for the bucket (W1).
func recoveryProgress(ctx context.Context, peers api.PeerServiceClient) ([]*api.RecoverShardResponse, error) {
	first, err := peers.RecoverShard(ctx, &api.RecoverShardRequest{})
	if err != nil {
		return nil, err
	}
	shards := make([]*api.RecoverShardResponse, max(first.Shards, 1))
	shards[0] = first
	var asking errgroup.Group
	for i := 1; i < len(shards); i++ {
		asking.Go(func() (err error) {
			shards[i], err = peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: uint32(i)})
			return err
		})
	}
	return shards, asking.Wait()
}

func (c calls) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	return via((*Local).RecoverShard, (*peer).RecoverShard).on(ctx, c, req.Shard, req)
}

// RecoverShard takes one step of the shard's recovery.
func (l *Local) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	return l.Recoverer.RecoverShard(ctx, req)
}

func (c calls) Resync(ctx context.Context, req *api.ResyncRequest) (*api.ResyncResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.ResyncRequest) (*api.ResyncResponse, error) {
		return l.Recoverer.Resync(ctx, req)
	}, (*peer).Resync).on(ctx, c, req.Shard, req)
}

func (c calls) FindLinks(ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
	return via(func(l *Local, ctx context.Context, req *api.FindLinksRequest) (*api.FindLinksResponse, error) {
		return l.Recoverer.FindLinks(ctx, req)
	}, (*peer).FindLinks).on(ctx, c, req.Shard, req)
}
