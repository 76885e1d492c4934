// Package recoverer makes the shards agree with each other again, after a restore
// or a forced start has taken some back in time (I12). The rules are in
// catalog/recovery; this package carries their messages. It starts no goroutine.
package recoverer

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A loss takes three rounds to cross a link, and a chain has few of those.
const maxRounds = 4 * schema.MaxDepth

// Result fails until every shard has recovered. It then returns what each has dropped,
// or nothing if no recovery is under way.
func Result(ctx context.Context, peers api.PeerServiceClient) ([]*api.Dropped, error) {
	shards, err := askAll(ctx, peers)
	if i := slices.IndexFunc(shards, (*api.RecoverShardResponse).GetRecovering); i >= 0 {
		err = api.Errorf(api.Unavailable, "shard %d is still settling, and needs the bucket and every other shard for that", i)
	}
	if err != nil || !slices.ContainsFunc(shards, (*api.RecoverShardResponse).GetUnderWay) {
		return nil, err
	}
	var dropped []*api.Dropped
	for _, shard := range shards {
		dropped = append(dropped, shard.Dropped)
	}
	return dropped, nil
}

func askAll(ctx context.Context, peers api.PeerServiceClient) (shards []*api.RecoverShardResponse, _ error) {
	for len(shards) == 0 || len(shards) < int(shards[0].Shards) {
		reply, err := peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: uint32(len(shards))})
		if err != nil {
			return nil, err
		}
		shards = append(shards, reply)
	}
	return shards, nil
}

// rounds has every shard make passes, until a whole round changes nothing. Any
// number may run at once. Shard 0 goes last, so that it passes on the others'
// fences, and says how many shards the next round must have.
type rounds struct {
	peers       api.PeerServiceClient
	last, round []*api.RecoverShardResponse // from the end of each shard's pass
	shard       uint32
	next        []byte
	count       int
}

// step repairs one page. After an error it can be called again.
func (r *rounds) step(ctx context.Context) (done bool, err error) {
	reply, err := r.peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: r.shard, Repair: true, From: r.next})
	if err != nil {
		return false, err
	}
	r.next = reply.Next
	if len(r.next) > 0 {
		return false, nil
	}
	r.round = slices.Insert(r.round, 0, reply)
	if r.shard > 0 {
		r.shard--
		return false, nil
	}
	// The stamps are durable, so a change shows even if its page was repeated, or was somebody else's.
	same := slices.EqualFunc(r.last, r.round, func(a, b *api.RecoverShardResponse) bool { return a.Version == b.Version })
	r.last = r.round
	r.round = nil
	r.shard = reply.Shards - 1
	r.count = r.count + 1
	if same && len(r.last) == int(reply.Shards) {
		return r.finish(ctx)
	} else if r.count%maxRounds == 0 {
		err = api.Errorf(api.InvalidArgument, "the shards do not come to agree; check the nodes' clocks")
	}
	return false, err
}

func (r *rounds) finish(ctx context.Context) (done bool, err error) {
	for shard, seen := range r.last {
		if !seen.Recovering {
			continue
		}
		reply, err := r.peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: uint32(shard), FinishAt: seen.Version})
		if err != nil || reply.Recovering { // it has changed since its pass
			return false, err
		}
	}
	return true, nil
}
