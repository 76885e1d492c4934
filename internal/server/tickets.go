package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
)

func (c calls) TakeTicket(ctx context.Context, req *api.TakeTicketRequest) (*api.TakeTicketResponse, error) {
	return via((*Local).TakeTicket, (*peer).TakeTicket).on(ctx, c, 0, req)
}

func (c calls) AnswerRollCall(ctx context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	return via((*Local).AnswerRollCall, (*peer).AnswerRollCall).routed(ctx, c, req)
}

func (c calls) ReturnTicket(ctx context.Context, req *api.ReturnTicketRequest) (*api.ReturnTicketResponse, error) {
	return via((*Local).ReturnTicket, (*peer).ReturnTicket).on(ctx, c, 0, req)
}

func (c calls) ReportDoubt(ctx context.Context, req *api.ReportDoubtRequest) (*api.ReportDoubtResponse, error) {
	return via((*Local).ReportDoubt, (*peer).ReportDoubt).on(ctx, c, 0, req)
}

func (c calls) VoidLinks(ctx context.Context, req *api.VoidLinksRequest) (*api.VoidLinksResponse, error) {
	return via((*Local).VoidLinks, (*peer).VoidLinks).on(ctx, c, req.Shard, req)
}

// ReportDoubt also waits for the hosts that a salvage may have lost.
func (l *Local) ReportDoubt(ctx context.Context, req *api.ReportDoubtRequest) (*api.ReportDoubtResponse, error) {
	if !req.WentBack {
		return l.Jobs.ReportDoubt(ctx, req)
	}
	view := l.Arbiter.Committed()
	state := view.State()
	if err := cmp.Or(view.Err(), state.Serving()); err != nil {
		return nil, err
	}
	left := l.Detector.TimeForLostHosts(&state) // This comes first, so that the verdict counts whoever has enrolled in time.
	verdict, err := l.Jobs.ReportDoubt(ctx, req)
	if err == nil && left > 0 {
		verdict.AllAnswered = false
		verdict.Silent = append(verdict.Silent, fmt.Sprintf("any hosts that the salvage has lost (for %v more)", left.Round(time.Second)))
	}
	return verdict, err
}
