package shard

import (
	"cmp"
	"context"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/inspect"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/grants"
	"github.com/tidemark/tidemark/internal/security/proof"
)

// This file gives URLs to holds that exist. It makes a hold only in the place of one that was lost.

// GetHold returns a hold on a sealed layer, with its chain and fresh URLs.
func (s *Shard) GetHold(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	f := newForm("get")
	id := field(f, "hold", req.Hold, ids.ParseHold)
	layer := optional(f, "proven_layer", req.ProvenLayer, ids.ParseLayer)
	if f.err != nil {
		return nil, f.err
	}
	hold, err := s.showHold(ctx, id, layer, req)
	if err != nil {
		return nil, err
	}
	if hold.Released {
		return &api.GetHoldResponse{Hold: &api.Hold{Id: req.Hold, Released: true}}, nil
	}
	// As in Pin, this fails only if the hold has just ended.
	view := s.Arbiter.Committed()
	entries := view.Chain(hold.Layer)
	if view.Err() != nil {
		return nil, view.Err()
	}
	chain := sealedLayers(entries)
	reply := &api.GetHoldResponse{Hold: holdReply(hold, ""), Chain: s.layersReply(chain)}
	receipt, err := ticketsOf(s).settle(reply.Hold, schema.Receipt{Hold: hold}, req)
	if err != nil {
		return nil, err
	}
	reply.Renewal = s.renewal(id, req.Caller, entries, receipt)
	reply.EncryptionKey, err = snapshotKeysOf(s).reveal(hold)
	if err != nil {
		return nil, err
	}
	state := view.State()
	_, reply.Missing = lossesOf(s).findingIn(view.View, &state, hold.Layer)
	reply.Recovering = state.Drop.UnderWay
	if req.CountShared {
		reply.SharedLayers = int32(inspect.SharedLayers(view.View, entries))
	}
	if view.Err() != nil {
		return nil, view.Err()
	}
	return reply, presignGets(s.Store, reply.Chain, chain)
}

// showHold reads a hold, after restoring it if the request has its receipt.
func (s *Shard) showHold(ctx context.Context, id ids.Hold, layer ids.Layer, req *api.GetHoldRequest) (schema.Hold, error) {
	caller, err := ticketsOf(s).callerOf(id.Holder, req)
	if err != nil {
		return schema.Hold{}, err
	}
	receipt, err := ticketsOf(s).openReceipt(id, req.Receipt)
	if err != nil {
		return schema.Hold{}, err
	}
	return linking(ctx, s, firm, early(func(tx *catalog.Tx) (schema.Hold, error) {
		if receipt != nil {
			if err := tx.Restore(*receipt); err != nil {
				return schema.Hold{}, err
			}
		}
		hold, err := tx.ShowHold(id, layer, caller)
		confirmEnd(tx, hold, caller)
		return hold, err
	}))
}

// confirmEnd makes a durable answer that a hold has ended wait for the bucket. Its caller will discard
// the receipt, but the end may be lost, and a deposed group knows none of its successors' holds.
func confirmEnd(tx *catalog.Tx, hold schema.Hold, caller catalog.Caller) {
	if hold.Released && caller.Durable {
		tx.RestsOnItself()
	}
}

func (s *Shard) renewal(hold ids.Hold, caller *api.Caller, chain []schema.Entry, receipt []byte) *api.Renewal {
	renewal := &api.Renewal{AfterMs: s.Store.RenewAfter().Milliseconds()}
	if s.Proofs != nil {
		// This node may not have heard of the holder, but a host or a user gets only its own holds.
		machine := cmp.Or(limitedName(caller), s.machineOf(hold.Holder))
		renewal.Proof = proof.WithReceipt(s.Proofs.Sign(hold, machine, chain), receipt)
	}
	return renewal
}

// machineOf returns the machine of a holder, or "" if this node has not heard of the holder.
func (s *Shard) machineOf(holder uint32) string {
	if s.KnownHosts == nil {
		return ""
	}
	host, _ := s.KnownHosts.Known(holder)
	machine, _, _ := strings.Cut(host, "/")
	return machine
}

// ProvenLayer returns the layer that a proof shows a hold to have had, or zero.
func ProvenLayer(proofs *proof.Signer, hold string, evidence []byte) ids.Layer {
	id, err := ids.ParseHold(hold)
	if err != nil || proofs == nil {
		return ids.Layer{}
	}
	chain, err := proofs.Check(id, evidence)
	if err != nil || len(chain) == 0 {
		return ids.Layer{}
	}
	return chain[len(chain)-1].ID
}

// GetHoldOnProof stands in for GetHold on any node while the shard does not
// answer. It returns the same proof, because only the shard may make a newer one.
func GetHoldOnProof(objects Store, proofs *proof.Signer, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	id, err := ids.ParseHold(req.Hold)
	if err != nil {
		return nil, err
	}
	entries, err := proofs.Check(id, req.Proof)
	if err != nil {
		return nil, err
	}
	reply := &api.GetHoldResponse{
		Hold:        &api.Hold{Id: req.Hold},
		Renewal:     &api.Renewal{AfterMs: objects.RenewAfter().Milliseconds(), Proof: req.Proof},
		Unconfirmed: true,
	}
	for _, e := range entries {
		reply.Chain = append(reply.Chain, &api.Layer{Id: e.ID.String()})
	}
	return reply, presignGets(objects, reply.Chain, sealedLayers(entries))
}

// renewUploads answers an AddLayers that names the hold which it was granted.
func (s *Shard) renewUploads(ctx context.Context, req *api.AddLayersRequest, add catalog.Add) (*api.AddLayersResponse, error) {
	f := newForm("add")
	id := field(f, "hold", req.Hold, ids.ParseHold)
	if f.err != nil {
		return nil, f.err
	}
	receipt, err := ticketsOf(s).openReceipt(id, req.Receipt)
	if err != nil {
		return nil, err
	}
	if receipt != nil {
		s.setPayer(ctx, &add, grants.Permit{})
	}
	added, err := linking(ctx, s, add.Caller, early(func(tx *catalog.Tx) (added catalog.Added, err error) {
		if receipt != nil {
			added, err = tx.AddAgain(*receipt, add)
		} else {
			added, err = tx.AddedUnder(id, add)
		}
		confirmEnd(tx, added.Hold, add.Caller)
		return added, err
	}))
	if err != nil {
		return nil, err
	}
	if added.Hold.Released {
		return &api.AddLayersResponse{Hold: &api.Hold{Id: req.Hold, Released: true}}, nil
	}
	return s.addedReply(ctx, req, added)
}
