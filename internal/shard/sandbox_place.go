package shard

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has the calls about the place that an open has taken (S1).

type placeRequest interface {
	GetSandbox() string
	GetHolder() string
	GetGeneration() uint64
}

func parsePlace(req placeRequest) (sandbox.Place, error) {
	f := newForm("place")
	place := sandbox.Place{
		Sandbox:    field(f, "sandbox", req.GetSandbox(), ids.ParseSandbox),
		Holder:     field(f, "holder", req.GetHolder(), ids.ParseHolder),
		Generation: req.GetGeneration(),
	}
	if place.Generation == 0 {
		f.reject("generation", "give the one that the open returned")
	}
	return place, f.err
}

// openedReply describes an open. It calls the place provisional, so that its caller asks ConfirmSandbox, if the open
// is a repeat that has lost its place, or if only its hold is answered early.
func (s *Shard) openedReply(req *api.PinRequest, opened sandbox.Opened) *api.OpenedSandbox {
	mayBeLost := req.EarlyHold && opened.Generation >= s.Owner.ShippedBelow()
	reply := &api.OpenedSandbox{
		Id: ids.Sandbox{Shard: s.ID, Serial: opened.Sandbox}.String(), Generation: opened.Generation, Sequence: opened.Sequence,
		Head: opened.Head.String(), Provisional: opened.Ended || mayBeLost,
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
	return run[*api.ConfirmSandboxResponse](ctx, s, s.newConfirmCall(req))
}

func (s *Shard) newConfirmCall(req *api.ConfirmSandboxRequest) Call {
	place, invalid := parsePlace(req)
	return s.plainCall(invalid, func(tx *catalog.Tx) (proto.Message, error) {
		tx.AllowEarly()
		return &api.ConfirmSandboxResponse{}, sandbox.Confirm(tx, place)
	})
}

// CloseSandbox frees a writer's place.
func (s *Shard) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	return run[*api.CloseSandboxResponse](ctx, s, s.newCloseCall(req))
}

func (s *Shard) newCloseCall(req *api.CloseSandboxRequest) Call {
	place, invalid := parsePlace(req)
	call := s.plainCall(invalid, func(tx *catalog.Tx) (proto.Message, error) {
		tx.StandsInOutage = true
		sandbox.Close(tx, place)
		sandbox.RestOnClose(tx, place)
		return &api.CloseSandboxResponse{}, nil
	})
	if len(req.Ticket) > 0 {
		call.finish = func(reply proto.Message) { reply.(*api.CloseSandboxResponse).Settlement = s.settlement(0) }
	}
	return call
}
