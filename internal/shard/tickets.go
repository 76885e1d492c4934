package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/ticket"
)

// The calls in this file run on shard 0.

// TakeTicket enrols a holder for the roll calls.
func (s Tickets) TakeTicket(ctx context.Context, req *api.TakeTicketRequest) (*api.TakeTicketResponse, error) {
	f := newForm("enrol")
	enrolment := f.request(req.Token, req.Holder)
	journal := f.text("journal", req.Journal, 0, maxName) // It is no part of the fingerprint, which ReturnTicket makes too.
	if f.err != nil {
		return nil, f.err
	}
	signer, err := s.signer()
	if err != nil {
		return nil, err
	}
	var stub schema.TicketStub
	groups, err := decide(ctx, s, func(tx *catalog.Tx) ([]*api.Progress, error) {
		if err := doubt.Enrol(tx, enrolment, journal, req.Durable); err != nil {
			return nil, explainTicket(err)
		}
		stub = doubt.StubOf(tx, enrolment)
		return groupsReply(&tx.View), nil
	})
	if err == nil && s.stubs != nil {
		err = s.stubs.Create(ctx, stub)
	}
	if err != nil {
		return nil, err
	}
	return &api.TakeTicketResponse{Ticket: signer.Ticket(enrolment.Holder.Number, enrolment.Token), Groups: groups}, nil
}

// ReturnTicket ends an enrolment.
func (s Tickets) ReturnTicket(ctx context.Context, req *api.ReturnTicketRequest) (*api.ReturnTicketResponse, error) {
	if _, err := ids.ParseToken(req.Enrolment); err != nil {
		return nil, api.Errorf(api.InvalidArgument, "enrolment: %v", err)
	}
	f := newForm("enrol")
	enrolment := f.request(req.Enrolment, req.Holder)
	if f.err != nil {
		return nil, f.err
	}
	return decide(ctx, s, func(tx *catalog.Tx) (*api.ReturnTicketResponse, error) {
		return &api.ReturnTicketResponse{}, doubt.Return(tx, enrolment)
	})
}

// AnswerRollCall takes a ticket's answer, if it has one, and says whether it is called.
func (s Tickets) AnswerRollCall(ctx context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	f := newForm("answer")
	holder := field(f, "holder", req.Holder, ids.ParseHolder)
	if f.err != nil {
		return nil, f.err
	}
	signer, err := s.signer()
	if err != nil {
		return nil, err
	}
	enrolment, err := ticket.Enrolment(req.Ticket)
	if err != nil {
		return nil, api.InvalidTicket.Errorf(api.InvalidArgument, "ticket: %v", err)
	}
	var renewed []byte
	if signed := signer.Ticket(holder.Number, enrolment); !bytes.Equal(signed, req.Ticket) {
		renewed = signed
	}
	// Nearly all of these calls find nothing, and need no commit. A stale read only delays the roll call.
	if view := s.Arbiter.Committed(); doubt.IsUpToDate(view.View, holder.Number, enrolment) {
		return &api.AnswerRollCallResponse{Ticket: renewed}, view.Err()
	}
	return decide(ctx, s, early(func(tx *catalog.Tx) (*api.AnswerRollCallResponse, error) {
		next, err := doubt.Answer(tx, holder, enrolment, req.Answers)
		if err != nil {
			return nil, explainTicket(err)
		}
		reply := &api.AnswerRollCallResponse{RollCall: next, Ticket: renewed}
		if next != 0 {
			reply.Groups = groupsReply(&tx.View)
			reply.CheckHolds = doubt.MustCheckHolds(&tx.View, holder.Number, enrolment)
		}
		return reply, nil
	}))
}

// ReportDoubt calls the roll for a shard in doubt, and says who has yet to answer.
func (s Tickets) ReportDoubt(ctx context.Context, req *api.ReportDoubtRequest) (*api.ReportDoubtResponse, error) {
	const named = 5
	if err := checkListable(req.Shard); err != nil {
		return nil, err
	}
	return decideInBackground(ctx, s, func(tx *catalog.Tx) (*api.ReportDoubtResponse, error) {
		silent, err := doubt.Report(tx, ids.Shard(req.Shard), req.Group, req.Drop, req.WentBack, named)
		if err != nil {
			return nil, err
		}
		if enrolment, err := ticket.Enrolment(req.OnlyTicket); err == nil && doubt.HasAnswered(tx, ids.Shard(req.Shard), req.OnlyHolder, enrolment) {
			silent = nil
		}
		reply := &api.ReportDoubtResponse{AllAnswered: len(silent) == 0}
		for _, t := range silent {
			h := tx.HolderRow(t.Holder)
			reply.Silent = append(reply.Silent, fmt.Sprintf("host %q (holder %v, journal %q)", h.Host, h.ID, t.Journal))
		}
		return reply, nil
	})
}

func groupsReply(v *schema.View) (groups []*api.Progress) {
	for _, call := range doubt.RollCalls(v) {
		groups = append(groups, &api.Progress{Shard: uint32(call.Shard), Group: call.Group})
	}
	return groups
}

func explainTicket(err error) error {
	switch {
	case errors.Is(err, doubt.ErrUnknownTicket):
		return api.UnknownTicket.Errorf(api.NotFound, "%v", err)
	case errors.Is(err, doubt.ErrTooManyTickets):
		return api.Errorf(api.InvalidArgument, "holder: %v", err)
	}
	return err
}
