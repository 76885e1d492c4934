package shard

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// RetireHolder runs on shard 0, for a holder whose last command has ended. If a listing has found no holds,
// it tries to fence the holder without ending any. In any case it finishes an earlier try.
func (fs Fences) RetireHolder(ctx context.Context, holder ids.Holder, seemsEmpty bool) error {
	if view := fs.s.Arbiter.Committed(); !seemsEmpty && view.ClosingRound(holder.Number) == 0 {
		return view.Err()
	}
	round, empty, err := fs.sendRoundAfter(ctx, holder.Number, func(tx *catalog.Tx) {
		if seemsEmpty {
			registry.BeginRetiring(tx, holder.Number)
		}
	})
	if round.Closes() { // A shard that has failed to answer does not count as empty, so the holder is then opened again.
		_, _, err = fs.sendRoundAfter(ctx, holder.Number, func(tx *catalog.Tx) { registry.EndRetiring(tx, holder, round, empty) })
	}
	return err
}

// sendRoundAfter makes a change, and then tells every shard the holder's round, if it has one. It counts the shards that stay empty.
func (fs Fences) sendRoundAfter(ctx context.Context, holder uint32, change func(*catalog.Tx)) (schema.ClosingRound, int, error) {
	type goal struct {
		round  schema.ClosingRound
		shards int
	}
	// This waits until the round is shipped (W1), so no successor goes on with an earlier one.
	g, err := decide(ctx, fs.s, func(tx *catalog.Tx) (goal, error) {
		change(tx)
		return goal{tx.ClosingRound(holder), tx.State.Shards}, nil
	})
	if err != nil || g.round == 0 {
		return 0, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var empty atomic.Int32
	errs := make([]error, g.shards)
	var calls []func()
	for to := range g.shards {
		calls = append(calls, func() {
			reply, err := fs.s.Peers.CloseHolder(ctx, &api.CloseHolderRequest{Shard: uint32(to), Holder: holder, Round: uint64(g.round)})
			errs[to] = err
			if err == nil && reply.StaysEmpty {
				empty.Add(1)
			}
		})
	}
	fs.s.SideBySide.Run(calls)
	return g.round, int(empty.Load()), cmp.Or(errs...)
}

// CloseHolder closes this shard to a holder, or opens it again.
func (fs Fences) CloseHolder(ctx context.Context, req *api.CloseHolderRequest) (*api.CloseHolderResponse, error) {
	return decide(ctx, fs.s, func(tx *catalog.Tx) (*api.CloseHolderResponse, error) {
		return &api.CloseHolderResponse{StaysEmpty: registry.EnterRound(tx, req.Holder, schema.ClosingRound(req.Round))}, nil
	})
}
