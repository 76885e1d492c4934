package sim

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/shard"
)

// This file is what a holder with a ticket does (H2, H3, L3).

// offerTicket has most holders take a ticket.
func (w *world) offerTicket(h *holder) {
	if !w.noTickets && w.chance(0.8) {
		w.spawn("client", 0, func() { w.keepTicket(h) })
	}
}

// learnGroups notes the groups of a reply, and reports whether the holder has heard of a later one (B10).
func (h *holder) learnGroups(progress []*api.Progress) (isOutdated bool) {
	for _, p := range progress {
		isOutdated = isOutdated || p.Group < h.groups[p.Shard]
		h.groups[p.Shard] = max(h.groups[p.Shard], p.Group)
	}
	return isOutdated
}

// keepTicket takes a ticket for a holder, and answers the roll calls until the holder is fenced.
func (w *world) keepTicket(h *holder) {
	var token ids.Token
	for reason := api.TokenExpired; h.ticket == nil && h.runs(); {
		if reason == api.TokenExpired {
			token = w.newToken()
		}
		reason = w.once(w.takeTicket(h, token))
		if reason != "" {
			w.sleep(w.pace)
		}
	}
	if w.ownershipChecker == nil {
		return // With no cold start there is no roll call.
	}
	for answers := uint64(0); h.runs(); {
		w.current.site = nil
		if len(w.sites) > 0 && w.chance(0.2) {
			w.current.site = oneOf(w, w.sites...)
		}
		var called uint64
		w.once(w.answerRollCall(h, answers, &called))
		answers = 0
		if called != 0 && w.settleAll(h) && w.settleTenures(h) {
			answers = called
		} else {
			w.sleep(w.pace)
		}
	}
}

func (w *world) takeTicket(h *holder, token ids.Token) clientCall {
	return clientCall{0, saying("TakeTicket of %s", h.name), func(n *node, _ moment) error {
		reply, err := n.TakeTicket(context.Background(), &api.TakeTicketRequest{Token: token.String(), Holder: h.name})
		if err == nil {
			h.ticket = reply.Ticket
			h.learnGroups(reply.Groups)
		}
		return err
	}}
}

func (w *world) answerRollCall(h *holder, answers uint64, called *uint64) clientCall {
	return clientCall{0, saying("AnswerRollCall %d by %s", answers, h.name), func(n *node, _ moment) error {
		reply, err := n.AnswerRollCall(context.Background(), &api.AnswerRollCallRequest{Holder: h.name, Ticket: h.ticket, Answers: answers})
		if !h.fenceAsked {
			w.expect("AnswerRollCall", err)
		}
		h.learnGroups(reply.GetGroups())
		if *called == 0 { // A late copy must not change what the holder has heard.
			*called = reply.GetRollCall()
		}
		return err
	}}
}

// noteSettlement takes the settlement of a grant. It also settles the holder's other grants that this reply shows to be shipped.
func (w *world) noteSettlement(r *request, settlement *api.Settlement) {
	if settlement == nil || r.settled {
		return
	}
	r.settlement = settlement
	r.made.receipt = settlement.Receipt
	for _, other := range w.unsettledOf(r.holder) {
		for _, awaited := range other.settlement.Progress {
			now := settlement.Progress[0]
			if awaited.Shard == now.Shard && awaited.Group == now.Group && awaited.Awaits < now.ShippedBelow {
				awaited.Awaits = 0
			}
		}
		other.settled = !slices.ContainsFunc(other.settlement.Progress, func(p *api.Progress) bool { return p.Awaits != 0 })
	}
}

func (w *world) unsettledOf(h *holder) (unsettled []*request) {
	for _, r := range w.oracle.requests {
		if r.holder == h && r.settlement != nil && !r.settled {
			unsettled = append(unsettled, r)
		}
	}
	return unsettled
}

func (h *holder) awaitsEndedGroup(r *request) bool {
	return slices.ContainsFunc(r.settlement.Progress, func(p *api.Progress) bool { return p.Awaits != 0 && p.Group < h.groups[p.Shard] })
}

// settleAll reports whether every grant of an ended group that a holder still uses is now shipped.
func (w *world) settleAll(h *holder) bool {
	for _, r := range w.unsettledOf(h) {
		if !r.made.endAsked && h.awaitsEndedGroup(r) && w.once(w.settle(r)).Retryable() {
			return false
		}
	}
	return true
}

func (w *world) settle(r *request) clientCall {
	old := r.made
	receipt := r.settlement.Receipt
	return clientCall{shardOf(old.name), saying("the receipt of %s", old.name), func(n *node, asked moment) error {
		var hold *api.Hold
		var added *api.AddLayersResponse
		var err error
		if r.verb == pin {
			var reply *api.GetHoldResponse
			reply, err = n.GetHold(context.Background(), &api.GetHoldRequest{Hold: old.name, Receipt: receipt, Ticket: r.ticket, Durable: true})
			hold = reply.GetHold()
		} else {
			req := r.addRequest()
			req.Hold, req.Receipt, req.Durable = old.name, receipt, true
			added, err = n.AddLayers(context.Background(), req)
			hold = added.GetHold()
		}
		switch {
		case err != nil && old.endAsked:
		case !w.expect("a receipt", err):
		case hold.Id == old.name:
			w.oracle.stands(old, !hold.Released, asked)
			w.reachIf(r.lost && !hold.Released, pinRestored)
			r.settled = r.settled || !hold.Released
		case !hold.Released:
			w.addedAgain(r, added, asked)
		case !old.endAsked:
			w.breach("reference lost: %s was not made again", old.name)
		}
		return err
	}}
}

// addedAgain takes the layers that replace those of a lost grant.
func (w *world) addedAgain(r *request, reply *api.AddLayersResponse, asked moment) {
	if !r.lost || r.again != nil && r.again.outcome != reply.Hold.Id {
		w.breach("executed twice: the receipt of %v made %s", r, reply.Hold.Id)
	}
	if r.again != nil {
		return
	}
	w.reach(addedAgain)
	w.reachIf(r.layer != nil && r.layer.id.Shard != shardOf(reply.Hold.Id), addedAgainUnderLink)
	r.settled = true
	r.again = &request{verb: add, token: r.token, holder: r.holder, layer: r.layer, specs: r.specs, outcome: reply.Hold.Id}
	if r.made.endAsked { // That release has the receipt, and so may end the new hold.
		return
	}
	w.oracle.added(r.again, reply, asked)
	r.made.receipt = nil
	w.oracle.endAsked(r.made)
}

func (p peers) ReportDoubt(_ context.Context, req *api.ReportDoubtRequest) (*api.ReportDoubtResponse, error) {
	return relay(p, 0, of((*shard.Shard).Jobs, shard.Jobs.ReportDoubt), req, saying("ReportDoubt of shard %d in group %d", req.Shard, req.Group))
}

func (p peers) VoidLinks(_ context.Context, req *api.VoidLinksRequest) (*api.VoidLinksResponse, error) {
	p.n.w.reach(gapsVoided)
	return relay(p, ids.Shard(req.Shard), of((*shard.Shard).Jobs, shard.Jobs.VoidLinks), req, saying("VoidLinks of shard %d", req.OfShard))
}

func (h *holder) runs() bool { return h.fenced == 0 && !h.retired }
