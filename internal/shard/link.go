package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// forwardAdd sends an AddLayers on. The choice of its shard was early, and if that were lost, a retry
// could be granted elsewhere. So a refusal waits until the choice is shipped (I8).
func (s *Shard) forwardAdd(ctx context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	reply, err := s.Peers.AddForwarded(ctx, req)
	if err == nil || api.ReasonOf(err).Retryable() {
		return reply, err
	}
	return nil, cmp.Or(s.do(ctx, (*catalog.Tx).RestsOnItself), err)
}

// AddForwarded stacks layers under a link to their parent, or as a new chain.
func (s *Shard) AddForwarded(ctx context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	add, err := s.parseAdd(req.Request)
	if err != nil {
		return nil, err
	}
	add.ParentPublished = req.ParentPublishedUnixMs
	permit, denied := s.forwardedPermit(req)
	applyPermit(&add.Request, permit, denied)
	s.setPayer(ctx, &add, permit)
	turn, err := s.Admission.admit(ctx, req.Request.Caller, permit, denied, len(add.Specs))
	if err != nil {
		return nil, err
	}
	defer turn.end()
	decided := s.limitHolds(req.Request.Caller, &add.Request)
	defer decided()
	added, err := s.addForwarded(ctx, add)
	if err != nil {
		return nil, err
	}
	return s.addedReply(ctx, req.Request, added)
}

func (s *Shard) addForwarded(ctx context.Context, add catalog.Add) (catalog.Added, error) {
	return linking(ctx, s, add.Caller, early(func(tx *catalog.Tx) (catalog.Added, error) { return tx.AddForwarded(add, tx.LinkAnswer) }))
}

// firm is the argument of linking for a decision that stands only on a firm link (L2).
var firm = catalog.Caller{Durable: true}

// linking decides a request that may need a link. Each time the decision names a link that is
// pending or tentative, it makes that link's pin, and decides again. A durable pin makes the link firm.
func linking[T any](ctx context.Context, s *Shard, caller catalog.Caller, f func(*catalog.Tx) (T, error)) (T, error) {
	const attempts = 4 // more than two only if links are condemned meanwhile
	var last catalog.LinkAnswer
	for attempt := 1; ; attempt++ {
		answer := last
		result, err := decideWithinQuota(ctx, s, func(tx *catalog.Tx) (T, error) {
			tx.LinkAnswer = answer
			result, err := f(tx)
			if _, pending := errors.AsType[catalog.NeedLink](err); pending {
				tx.AllowEarly() // The link's pin rests on nothing that this shard has written.
			}
			return result, err
		})
		need, pending := errors.AsType[catalog.NeedLink](err)
		if !pending || attempt == attempts {
			return result, err
		}
		last, err = s.askForLink(ctx, need, caller)
		if err != nil {
			// Use %v, so that the reason of the link's error is not mistaken for the request's
			// final answer.
			return result, fmt.Errorf("linking to %v: %v", need.Parent, err)
		}
	}
}

func (s *Shard) askForLink(ctx context.Context, pin catalog.NeedLink, caller catalog.Caller) (catalog.LinkAnswer, error) {
	answer := catalog.LinkAnswer{Token: pin.Token}
	pinned, err := s.Peers.PinForLink(ctx, &api.PinForLinkRequest{
		Token: pin.Token.String(), Layer: pin.Parent.String(), ForChild: pin.EarlyHold == 0, EarlyHold: pin.EarlyHold,
		MayBeEarly: !caller.Durable, HasTicket: caller.HasTicket,
	})
	switch api.ReasonOf(err) {
	case "":
	case api.LayerCondemned, api.NotFound, api.LayerNotSealed: // the last only after a salvage
		answer.ParentGone = true
		return answer, nil
	case api.TokenExpired:
		answer.Expired = true
		return answer, nil
	default:
		return answer, err
	}
	f := newForm("chain")
	for _, progress := range pinned.Hold.GetSettlement().GetProgress() {
		answer.EarlyHold = progress.Awaits
		answer.Group = progress.Group
	}
	for _, l := range pinned.Chain {
		answer.Chain = append(answer.Chain, schema.Entry{
			ID:   field(f, "id", l.Id, ids.ParseLayer),
			Spec: f.specs([]*api.LayerSpec{l.Spec})[0],
		})
	}
	return answer, f.err
}

// PinForLink grants the hold of another shard's link.
func (s *Shard) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	f := newForm("link")
	pin := catalog.LinkPin{Parent: field(f, "layer", req.Layer, ids.ParseLayer), Token: field(f, "token", req.Token, ids.ParseLinkToken)}
	if f.err != nil {
		return nil, f.err
	}
	asked := catalog.LinkRequest{
		LinkPin: pin, Caller: catalog.Caller{Durable: !req.MayBeEarly, HasTicket: req.HasTicket},
		ForChild: req.ForChild, Dying: req.Dying, EarlyHold: req.EarlyHold,
	}
	hold, err := decide(ctx, s, early(func(tx *catalog.Tx) (schema.Hold, error) { return tx.AnswerLink(asked) }))
	if err != nil {
		return nil, err
	}
	reply, err := s.pinReply(&api.PinRequest{}, hold)
	if err != nil {
		return nil, err
	}
	reply.Hold.Settlement = s.settlement(hold.Stamp)
	return reply, nil
}

// ReleaseLink ends the hold of another shard's link.
func (s *Shard) ReleaseLink(ctx context.Context, req *api.ReleaseLinkRequest) (*api.ReleaseResponse, error) {
	f := newForm("release")
	hold := field(f, "hold", req.Hold, ids.ParseHold)
	if f.err != nil {
		return nil, f.err
	}
	s.Arbiter.Committed().PrefetchRelease(hold)
	return &api.ReleaseResponse{}, s.do(ctx, func(tx *catalog.Tx) {
		tx.RestsOn(hold.Serial) // as in a durable Release
		tx.ReleaseLink(hold, req.GarbageMs)
	})
}

// ExpireForwards returns the tokens that this shard will never answer for.
func (s *Shard) ExpireForwards(ctx context.Context, req *api.ExpireForwardsRequest) (*api.ExpireForwardsResponse, error) {
	return decide(ctx, s, func(tx *catalog.Tx) (*api.ExpireForwardsResponse, error) {
		reply := &api.ExpireForwardsResponse{}
		for _, token := range req.Tokens {
			if len(token) == len(ids.Token{}) && tx.ForwardExpired(ids.Token(token)) {
				tx.RestsOnItself() // The watermark does not cover the horizon.
				reply.Expired = append(reply.Expired, token)
			}
		}
		return reply, nil
	})
}
