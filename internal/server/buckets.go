package server

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// AnswerProbe needs no shard. The node that gets it answers for its own buckets.
func (c calls) AnswerProbe(ctx context.Context, req *api.AnswerProbeRequest) (*api.AnswerProbeResponse, error) {
	answer, err := c.Buckets.AnswerProbe(ctx, req.Probe)
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return &api.AnswerProbeResponse{Value: answer.Value, InUse: answer.InUse, Stale: answer.Stale}, nil
}

// Witness needs no shard either.
func (c calls) Witness(ctx context.Context, req *api.WitnessRequest) (*api.WitnessResponse, error) {
	found, err := c.Buckets.Witness(ctx, store.Sought{Keys: req.Keys, Shard: ids.Shard(req.Shard), Record: req.Record})
	if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return &api.WitnessResponse{Found: found}, nil
}

// BucketPeers returns the nodes with which this one compares its buckets.
func (r *Router) BucketPeers() store.Peers { return bucketPeers{r} }

type bucketPeers struct{ router *Router }

func (p bucketPeers) Others() []string {
	isSelf := func(url string) bool { return url == p.router.config.URL }
	return slices.DeleteFunc(slices.Clone(p.router.engine.Nodes()), isSelf)
}

func (p bucketPeers) AnswerProbe(ctx context.Context, url, probe string) (store.ProbeAnswer, error) {
	reply, err := p.router.peer(url).AnswerProbe(ctx, &api.AnswerProbeRequest{Probe: probe})
	return store.ProbeAnswer{Value: reply.GetValue(), InUse: reply.GetInUse(), Stale: reply.GetStale()}, err
}

func (p bucketPeers) Witness(ctx context.Context, url string, sought store.Sought) (bool, error) {
	reply, err := p.router.peer(url).Witness(ctx, &api.WitnessRequest{Keys: sought.Keys, Shard: uint32(sought.Shard), Record: sought.Record})
	if api.ReasonOf(err) == api.Overloaded {
		return false, store.ErrBusy
	}
	return reply.GetFound(), err
}
