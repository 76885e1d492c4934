// Package recoverer makes the shards agree with each other again, after a restore or a forced start
// has taken some of them back in time (I12). The rules are in package catalog/recovery, and this
// package carries their messages. It starts no goroutine.
//
// In a pass, one shard repairs its rows a page at a time. After each page it resyncs: it repeats to
// the other shards the pins, names and fences that they may have forgotten. A round is one pass on
// every shard, and rounds are repeated until one changes nothing.
package recoverer

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// maxRounds is how many rounds may pass before an error is reported. The news of a loss takes three
// rounds to cross a link, and a chain has at most one link for each layer.
const maxRounds = 4 * schema.MaxDepth

// rounds asks every shard for one pass after another, until a whole round changes nothing. It is
// safe for several of them to run at once. Shard 0 goes last in each round, so that it passes on
// the fences that the others have reported, and says how many shards the next round must have.
type rounds struct {
	peers api.PeerServiceClient
	schema.Rounds
}

// step repairs one page. After an error it can be called again.
func (r *rounds) step(ctx context.Context) (done bool, err error) {
	reply, err := r.peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: r.Shard, Repair: true, From: []byte(r.Next)})
	if err != nil {
		return false, err
	}
	r.Next = string(reply.Next)
	if len(r.Next) > 0 {
		return false, nil
	}
	r.Round = slices.Insert(r.Round, 0, schema.PassEnd{Version: reply.Version, Recovering: reply.Recovering})
	if r.Shard > 0 {
		r.Shard--
		return false, nil
	}
	// A shard commits a new version with every change. So a change shows here even if its page was
	// repeated, or was asked for by another caller.
	same := slices.EqualFunc(r.Last, r.Round, func(a, b schema.PassEnd) bool { return a.Version == b.Version })
	r.Last = r.Round
	r.Round = nil
	r.Shard = reply.Shards - 1
	r.Count++
	if same && len(r.Last) == int(reply.Shards) {
		return r.finish(ctx)
	}
	if r.Count%maxRounds == 0 {
		err = api.Errorf(api.InvalidArgument, "the shards do not come to agree; check the nodes' clocks")
	}
	return false, err
}

// finish ends the recovery of each shard, unless the shard has changed since its last pass.
func (r *rounds) finish(ctx context.Context) (done bool, err error) {
	for shard, seen := range r.Last {
		if !seen.Recovering {
			continue
		}
		reply, err := r.peers.RecoverShard(ctx, &api.RecoverShardRequest{Shard: uint32(shard), FinishAt: seen.Version})
		if err != nil || reply.Recovering {
			return false, err
		}
	}
	return true, nil
}
