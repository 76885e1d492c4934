package shard

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/ticket"
)

// This file checks the tickets and receipts of requests, and tells callers whether their grants can still be lost.

// signer returns the signer of tickets and receipts. The repository's secret does not change while a shard serves.
func (s Tickets) signer() (*ticket.Signer, error) {
	if known := s.knownSigner.Load(); known != nil {
		return known, nil
	}
	view := s.Arbiter.Committed()
	state := view.State()
	if view.Err() != nil {
		return nil, view.Err()
	}
	if err := state.Serving(); err != nil { // Another history may have another secret, and must not call a ticket invalid.
		return nil, err
	}
	signer := ticket.NewSigner(state.Secret)
	s.knownSigner.Store(signer)
	return signer, nil
}

// A settleable request is one that may be answered early.
type settleable interface {
	GetTicket() []byte
	GetDurable() bool
}

// caller says how early a request may be answered. Only a ticket holder can restore a lost answer,
// so every other caller is treated as if it had set durable (H1).
func (s Tickets) caller(durable, hasTicket bool) catalog.Caller {
	return catalog.Caller{Durable: durable || !hasTicket, HasTicket: hasTicket}
}

// callerOf is caller for a request, whose ticket it checks.
func (s Tickets) callerOf(holder uint32, req settleable) (catalog.Caller, error) {
	caller := s.caller(req.GetDurable(), len(req.GetTicket()) > 0)
	if caller.HasTicket {
		_, err := s.openTicket(holder, req.GetTicket())
		return caller, err
	}
	// Nobody would miss an unwanted grant. A command that is interrupted in an outage must still learn which hold to release.
	if repeat, ok := req.(interface{ GetUnwanted() bool }); ok && repeat.GetUnwanted() {
		return catalog.Caller{Durable: req.GetDurable(), Unwanted: true}, nil
	}
	return caller, nil
}

func (s Tickets) openTicket(holder uint32, signed []byte) (enrolment ids.Token, _ error) {
	signer, err := s.signer()
	if err != nil {
		return enrolment, err
	}
	enrolment, err = signer.OpenTicket(holder, signed)
	if err != nil {
		return enrolment, api.InvalidTicket.Errorf(api.InvalidArgument, "ticket: %v", err)
	}
	return enrolment, nil
}

// openReceipt returns nil if the request has no receipt.
func (s Tickets) openReceipt(hold ids.Hold, signed []byte) (*schema.Receipt, error) {
	if len(signed) == 0 {
		return nil, nil
	}
	signer, err := s.signer()
	if err != nil {
		return nil, err
	}
	receipt, err := signer.OpenReceipt(hold, signed)
	if err != nil {
		return nil, api.InvalidTicket.Errorf(api.InvalidArgument, "receipt: %v", err)
	}
	return &receipt, nil
}

// signReceipt returns nil for a grant that is shipped or released.
func (s Tickets) signReceipt(r schema.Receipt) ([]byte, error) {
	if r.Hold.Released || r.Hold.Stamp < s.Owner.ShippedBelow() {
		return nil, nil
	}
	signer, err := s.signer()
	if err != nil {
		return nil, err
	}
	return signer.Receipt(r.WithoutPlace()), nil
}

// settlement says whether the bucket has the decision with this stamp.
func (s Tickets) settlement(stamp uint64) *api.Settlement {
	var whole struct { // Every grant and release has one, so it takes one allocation.
		settlement api.Settlement
		list       [1]*api.Progress
		progress   api.Progress
	}
	progress := &whole.progress
	progress.Shard = uint32(s.ID)
	progress.Group = s.Owner.Group()
	progress.ShippedBelow = s.Owner.ShippedBelow()
	if stamp >= progress.ShippedBelow {
		progress.Awaits = stamp
	}
	whole.list[0] = progress
	whole.settlement.Progress = whole.list[:]
	return &whole.settlement
}

// settle gives a reply's hold its settlement, if the request has a ticket. It returns the hold's receipt, if it needs one.
func (s Tickets) settle(reply *api.Hold, r schema.Receipt, req settleable) (receipt []byte, err error) {
	// This comes first, so that a grant which is shipped meanwhile is not left unsettled with no receipt.
	receipt, err = s.signReceipt(r)
	if len(req.GetTicket()) > 0 {
		reply.Settlement = s.settlement(r.Hold.Stamp)
		reply.Settlement.Receipt = receipt
	}
	return receipt, err
}

// awaitLink adds to a hold's settlement what its tentative link awaits on the parent's shard (L1). The answer is nil if there is no such link.
func awaitLink(reply *api.Hold, parent ids.Layer, link *catalog.LinkAnswer) {
	if settlement := reply.Settlement; settlement != nil && link != nil {
		settlement.Progress = append(settlement.Progress, &api.Progress{Shard: uint32(parent.Shard), Group: link.Group, Awaits: link.EarlyHold})
	}
}

// ConfirmGroup names the shard's group once that has shown that it still owns the head (G19).
func (s Tickets) ConfirmGroup(ctx context.Context, _ *api.ConfirmGroupRequest) (*api.ConfirmGroupResponse, error) {
	return decide(ctx, s, func(tx *catalog.Tx) (*api.ConfirmGroupResponse, error) {
		tx.RestsOnItself()
		return &api.ConfirmGroupResponse{Group: tx.State.Doubt.Group}, nil
	})
}
