package server

import (
	"context"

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
