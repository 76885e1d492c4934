package route

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// tickets is what a Router knows of tickets.
type tickets struct {
	issued   atomic.Bool
	byHolder sync.Map
}

func (t *tickets) learn(topology *api.GetTopologyResponse) {
	if topology.GetIssuesTickets() {
		t.issued.Store(true)
	}
}

// A renewal is a request that may name a hold which exists.
type renewal interface {
	GetHold() string
	GetTicket() []byte
	GetDurable() bool
}

// toRenew returns the ticket to add to a request, or nil.
func (t *tickets) toRenew(req renewal) []byte {
	if !t.issued.Load() || req.GetHold() == "" {
		return nil
	}
	hold, err := ids.ParseHold(req.GetHold())
	if err != nil || req.GetDurable() || len(req.GetTicket()) > 0 {
		return nil
	}
	stored, _ := t.byHolder.Load(hold.Holder)
	ticket, _ := stored.([]byte)
	return ticket
}

// IssuesTickets reports whether any node has said that the cluster issues tickets. It makes no request.
func (r *Router) IssuesTickets() bool { return r.tickets.issued.Load() }

// RenewWithTicket adds a ticket to later requests that renew or look at a holder's holds. A shard that has not shipped
// such a hold would otherwise count its holder among those with no ticket, and need an operator after a crash.
func (r *Router) RenewWithTicket(holder uint32, ticket []byte) {
	r.tickets.byHolder.Store(holder, ticket)
}

func (r *Router) TakeTicket(ctx context.Context, req *api.TakeTicketRequest) (*api.TakeTicketResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).TakeTicket, req)
}

func (r *Router) AnswerRollCall(ctx context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	return call(ctx, r, firstShard.in(heartbeats), (*mux.Client).AnswerRollCall, req)
}

func (r *Router) ReturnTicket(ctx context.Context, req *api.ReturnTicketRequest) (*api.ReturnTicketResponse, error) {
	return call(ctx, r, firstShard, (*mux.Client).ReturnTicket, req)
}
