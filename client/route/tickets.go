package route

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

func (r *Router) TakeTicket(ctx context.Context, req *api.TakeTicketRequest) (*api.TakeTicketResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).TakeTicket, req)
}

func (r *Router) AnswerRollCall(ctx context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).AnswerRollCall, req)
}

func (r *Router) ReturnTicket(ctx context.Context, req *api.ReturnTicketRequest) (*api.ReturnTicketResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).ReturnTicket, req)
}
