package shard_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/shard"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// hostsThrough lets a node's list of hosts reach whatever one of its shards can.
type hostsThrough struct {
	auth.Catalog
	shard *shard.Shard
}

func (h hostsThrough) ListHosts(ctx context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	return h.shard.Peers.ListHosts(ctx, req)
}

// emptyCopies are the peers while shard 0 is down, if no node has learnt any more from it.
type emptyCopies struct{ withoutShard0 }

func (emptyCopies) ListHosts(_ context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	if req.FromCopy {
		return &api.ListHostsResponse{}, nil
	}
	return nil, api.Errorf(api.Unavailable, "shard 0 is down")
}

func TestAHostThatHasJustRegisteredIsServedWithoutShard0(t *testing.T) {
	bug := knownbug.Open(t, "new-host-waits-for-shard-0")
	p := newPair(t)
	other := p.shards[1]
	list, following := auth.NewHostList(hostsThrough{shard: other})
	other.KnownHosts = list
	must(following.Step(t.Context()))
	late := p.register("late")
	other.Peers = emptyCopies{withoutShard0{pair: p}}
	must(other.AddLayers(t.Context(), p.request("")))

	p.holder = late
	_, err := other.AddLayers(t.Context(), p.request(""))
	if api.ReasonOf(shard.Explain(err)) == api.Unavailable {
		bug.Errorf("the new host got %v", err)
	} else if err != nil {
		t.Error(err)
	}
}
