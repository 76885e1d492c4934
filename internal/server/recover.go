package server

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/recoverer"
)

// Settle returns what the shards have dropped, once they have recovered (I12).
func (c calls) Settle(ctx context.Context, _ *api.SettleRequest) (*api.SettleResponse, error) {
	dropped, err := recoverer.Result(ctx, c.Peers())
	return &api.SettleResponse{Shards: dropped}, err
}

func (c calls) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	return via((*Local).RecoverShard, (*peer).RecoverShard).on(ctx, c, req.Shard, req)
}

// RecoverShard adds to the shard's answer what the agents report, which only the failure detector knows.
func (l *Local) RecoverShard(ctx context.Context, req *api.RecoverShardRequest) (*api.RecoverShardResponse, error) {
	reply, err := l.Recoverer.RecoverShard(ctx, req)
	if err == nil && l.Detector != nil {
		reply.VolumesAtRisk, err = l.Detector.VolumesAtRisk()
	}
	if err == nil && l.Detector != nil && len(req.RollCallAfter) > 0 {
		reply.UncheckedHosts, err = l.Detector.UncheckedHosts(req.RollCallAfter)
	}
	return reply, err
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
