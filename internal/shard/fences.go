package shard

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/late"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// fencesPerDecision bounds how long the grants of shard 0 wait behind a rack's fences.
const fencesPerDecision = 500

// FenceHost records a fence on shard 0, and replies once every shard refuses the holder (I9).
func (fs Fences) FenceHost(ctx context.Context, req *api.FenceHostRequest) (*api.FenceHostResponse, error) {
	f := newForm("fence")
	holder := field(f, "holder", req.Holder, ids.ParseHolder)
	reason := f.text("reason", req.Reason, 0, maxText)
	if f.err != nil {
		return nil, f.err
	}
	return &api.FenceHostResponse{}, fs.fence(ctx, []ids.Holder{holder}, reason, req.Caller, nil)
}

// FenceHosts is FenceHost for many holders. It fences none if one is unknown, or alive.
// Listen says what their heartbeats show, as late.Attestation.Accept needs it.
func (fs Fences) FenceHosts(ctx context.Context, req *api.FenceHostsRequest, listen func([]ids.Holder) error) (*api.FenceHostsResponse, error) {
	f := newForm("fence")
	if len(req.Holders) == 0 || len(req.Holders) > api.MaxFenced {
		f.reject("holders", "give from 1 to %d", api.MaxFenced)
	}
	var holders []ids.Holder
	for _, text := range req.Holders {
		holders = append(holders, field(f, "holders", text, ids.ParseHolder))
	}
	reason := f.text("reason", req.Reason, 0, maxText)
	if f.err != nil {
		return nil, f.err
	}
	if err := fs.requireKnown(ctx, holders); err != nil {
		return nil, err
	}
	if req.EvenIfAlive {
		return &api.FenceHostsResponse{}, fs.fence(ctx, holders, reason, req.Caller, nil)
	}
	numbers := make([]uint32, len(holders))
	for i, holder := range holders {
		numbers[i] = holder.Number
	}
	attestation, err := late.NewAttestation(req.Token, numbers...)
	if err != nil {
		return nil, err
	}
	heard := listen(holders)
	return &api.FenceHostsResponse{}, fs.fence(ctx, holders, reason, req.Caller, func(tx *catalog.Tx) error { return attestation.Accept(tx, heard) })
}

// requireKnown waits for the bucket only before a refusal, so that fences are recorded even in an outage.
func (fs Fences) requireKnown(ctx context.Context, holders []ids.Holder) error {
	view := fs.s.Arbiter.Committed()
	secret := []byte(view.State().Secret)
	for _, holder := range holders {
		if view.KnowsAs(secret, holder) {
			continue
		}
		known, err := decide(ctx, fs.s, func(tx *catalog.Tx) (bool, error) { return tx.KnowsAs([]byte(tx.State.Secret), holder), nil })
		if err != nil {
			return err
		}
		if !known {
			return fmt.Errorf("%v: %w", holder, schema.UnknownHolder)
		}
	}
	return view.Err()
}

// fence runs check, if that is not nil, in the decision that fences the first holders.
func (fs Fences) fence(ctx context.Context, holders []ids.Holder, reason string, caller *api.Caller, check func(*catalog.Tx) error) error {
	var awaited uint64
	for some := range slices.Chunk(holders, fencesPerDecision) {
		last, err := decide(ctx, fs.s, func(tx *catalog.Tx) (last uint64, _ error) {
			if check != nil {
				if err := check(tx); err != nil {
					return 0, err
				}
			}
			tx.Actor = actorOf(caller)
			for _, holder := range some {
				position, err := tx.Fence(holder, reason)
				if err != nil {
					return 0, err
				}
				last = max(last, position)
			}
			return last, nil
		})
		if err != nil {
			return err
		}
		awaited = max(awaited, last)
		check = nil
	}
	return fs.awaitDelivery(ctx, awaited)
}

// RefuseHolder applies fences on this shard.
func (fs Fences) RefuseHolder(ctx context.Context, req *api.RefuseHolderRequest) (*api.RefuseHolderResponse, error) {
	if len(req.More) >= fencesPerCall {
		return nil, api.Errorf(api.InvalidArgument, "more: send fewer than %d", fencesPerCall)
	}
	return &api.RefuseHolderResponse{}, fs.s.do(ctx, func(tx *catalog.Tx) {
		tx.Refuse(req.Holder)
		for _, holder := range req.More {
			tx.Refuse(holder)
		}
	})
}
