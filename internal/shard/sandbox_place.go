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
func (sb Sandboxes) openedReply(req *api.PinRequest, opened sandbox.Opened) *api.OpenedSandbox {
	mayBeLost := req.EarlyHold && opened.Generation >= sb.s.Owner.ShippedBelow()
	reply := &api.OpenedSandbox{
		Id: ids.Sandbox{Shard: sb.s.ID, Serial: opened.Sandbox}.String(), Generation: opened.Generation, Sequence: opened.Sequence,
		Head: opened.Head.String(), Provisional: opened.Ended || mayBeLost,
	}
	if opened.Name.Own != "" {
		reply.Name = opened.Name.String()
	}
	if len(req.Ticket) > 0 {
		reply.Settlement = ticketsOf(sb.s).settlement(opened.Generation)
	}
	return reply
}

// ConfirmSandbox says whether a writer still has its place.
func (sb Sandboxes) ConfirmSandbox(ctx context.Context, req *api.ConfirmSandboxRequest) (*api.ConfirmSandboxResponse, error) {
	return run[*api.ConfirmSandboxResponse](ctx, sb.s, sb.newConfirmCall(req))
}

func (sb Sandboxes) newConfirmCall(req *api.ConfirmSandboxRequest) Call {
	place, invalid := parsePlace(req)
	return sb.s.plainCall(invalid, func(tx *catalog.Tx) (proto.Message, error) {
		tx.AllowEarly()
		return &api.ConfirmSandboxResponse{}, sandbox.Confirm(tx, place)
	})
}

// CloseSandbox frees a writer's place.
func (sb Sandboxes) CloseSandbox(ctx context.Context, req *api.CloseSandboxRequest) (*api.CloseSandboxResponse, error) {
	return run[*api.CloseSandboxResponse](ctx, sb.s, sb.newCloseCall(req))
}

func (sb Sandboxes) newCloseCall(req *api.CloseSandboxRequest) Call {
	place, invalid := parsePlace(req)
	call := sb.s.plainCall(invalid, func(tx *catalog.Tx) (proto.Message, error) {
		tx.StandsInOutage = true
		sandbox.Close(tx, place)
		sandbox.RestOnClose(tx, place)
		return &api.CloseSandboxResponse{}, nil
	})
	if len(req.Ticket) > 0 {
		call.finish = func(reply proto.Message) {
			reply.(*api.CloseSandboxResponse).Settlement = ticketsOf(sb.s).settlement(0)
		}
	}
	return call
}
