package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has the calls about the place that an open has taken (S2, S5).

type placeRequest interface {
	GetSandbox() string
	GetHolder() string
	GetGeneration() uint64
	GetReceipt() []byte
}

func (s *Shard) parsePlace(req placeRequest) (place sandbox.Place, err error) {
	f := newForm("place")
	place = sandbox.Place{
		Sandbox:    field(f, "sandbox", req.GetSandbox(), ids.ParseSandbox),
		Holder:     field(f, "holder", req.GetHolder(), ids.ParseHolder),
		Generation: req.GetGeneration(),
	}
	if place.Generation == 0 {
		f.reject("generation", "give the one that the open returned")
	}
	if f.err != nil {
		return place, f.err
	}
	place.Receipt, err = s.receiptOfOpen(place.Sandbox, place.Holder, req.GetReceipt())
	return place, err
}

// receiptOfOpen returns nil unless a receipt is from this holder's open of this sandbox. A writer may
// keep its receipt through a salvage, which makes it invalid. The request then stands on its generation alone.
func (s *Shard) receiptOfOpen(id ids.Sandbox, holder ids.Holder, signed []byte) (*schema.Receipt, error) {
	signer, err := s.signer()
	if err != nil {
		return nil, err
	}
	receipt, genuine := signer.OpenPlaceReceipt(id, holder.Number, signed)
	if !genuine {
		return nil, nil
	}
	return &receipt, nil
}

// openedReply describes an open, and says whether its place can still be lost.
func (s *Shard) openedReply(req *api.PinRequest, opened sandbox.Opened) (*api.OpenedSandbox, error) {
	reply := &api.OpenedSandbox{Id: req.GetSandbox(), Generation: opened.Generation, Sequence: opened.Sequence, Head: opened.Head.String()}
	if opened.Name.Own != "" {
		reply.Name = opened.Name.String()
	}
	settlement := s.settlement(opened.Stamp)
	if len(req.Ticket) > 0 {
		reply.Settlement = settlement
	}
	unshipped := settlement.Progress[0].Awaits != 0
	if unshipped {
		s.Owner.Ask() // P2
	}
	mayBeLost := unshipped || opened.Generation < s.Owner.Group()
	reply.Provisional = mayBeLost || opened.Ended
	if !mayBeLost || opened.Hold.Released {
		return reply, nil
	}
	signer, err := s.signer()
	if err != nil {
		return nil, err
	}
	reply.Receipt = signer.Receipt(schema.Receipt{Hold: opened.Hold})
	return reply, nil
}

// ConfirmSandbox says whether a writer's place is promised.
func (s *Shard) ConfirmSandbox(ctx context.Context, req *api.ConfirmSandboxRequest) (*api.ConfirmSandboxResponse, error) {
	place, err := s.parsePlace(req)
	if err != nil {
		return nil, err
	}
	provisional, err := decide(ctx, s, early(func(tx *catalog.Tx) (bool, error) { return sandbox.Confirm(tx, place) }))
	if err != nil {
		return nil, err
	}
	return &api.ConfirmSandboxResponse{Provisional: provisional}, nil
}

// CloseSandbox frees a writer's place. The answer is early only with a ticket, since nobody else would repeat a lost close.
func (s *Shard) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	place, err := s.parsePlace(req)
	if err != nil {
		return nil, err
	}
	caller, err := s.callerOf(place.Holder.Number, req)
	if err != nil {
		return nil, err
	}
	stamp, err := decide(ctx, s, early(func(tx *catalog.Tx) (uint64, error) {
		tx.StandsInOutage = true
		sandbox.Close(tx, place)
		if caller.Durable || !caller.HasTicket {
			sandbox.RestOnClose(tx, place)
		}
		return tx.LastWrite(), nil
	}))
	if err != nil || !caller.HasTicket {
		return &api.CloseSandboxResponse{}, err
	}
	return &api.CloseSandboxResponse{Settlement: s.settlement(stamp)}, nil
}
