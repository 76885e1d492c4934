package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has the calls about the place that an open has taken (S1, S2).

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

// openedReply describes an open, which is shipped. The repeat of one that has lost its place is
// called provisional, so that its caller asks ConfirmSandbox.
func (s *Shard) openedReply(req *api.PinRequest, opened sandbox.Opened) *api.OpenedSandbox {
	reply := &api.OpenedSandbox{
		Id: req.GetSandbox(), Generation: opened.Generation, Sequence: opened.Sequence, Head: opened.Head.String(), Provisional: opened.Ended,
	}
	if opened.Name.Own != "" {
		reply.Name = opened.Name.String()
	}
	if len(req.Ticket) > 0 {
		reply.Settlement = s.settlement(opened.Generation)
	}
	return reply
}

// ConfirmSandbox says whether a writer still has its place.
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

// CloseSandbox frees a writer's place.
func (s *Shard) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	place, err := s.parsePlace(req)
	if err != nil {
		return nil, err
	}
	err = s.do(ctx, func(tx *catalog.Tx) {
		tx.StandsInOutage = true
		sandbox.Close(tx, place)
		sandbox.RestOnClose(tx, place)
	})
	if err != nil || len(req.Ticket) == 0 {
		return &api.CloseSandboxResponse{}, err
	}
	return &api.CloseSandboxResponse{Settlement: s.settlement(0)}, nil
}
