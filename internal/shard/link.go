package shard

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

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
	added, err := linking(ctx, s, func(tx *catalog.Tx, answer catalog.LinkAnswer) (catalog.Added, error) {
		tx.AllowEarly()
		return tx.AddForwarded(add, answer)
	})
	if err != nil {
		return nil, err
	}
	return s.addedReply(ctx, req.Request, added)
}

// linking decides a request that may need a link. Each time the decision
// names a pending link, it makes that link's pin, and decides again.
func linking[T any](ctx context.Context, s *Shard, f func(*catalog.Tx, catalog.LinkAnswer) (T, error)) (T, error) {
	const attempts = 4 // more than two only if links are condemned meanwhile
	var last catalog.LinkAnswer
	for attempt := 1; ; attempt++ {
		answer := last
		result, err := decideWithinQuota(ctx, s, func(tx *catalog.Tx) (T, error) { return f(tx, answer) })
		need, pending := errors.AsType[catalog.NeedLink](err)
		if !pending || attempt == attempts {
			return result, err
		}
		last, err = s.askForLink(ctx, need.LinkPin)
		if err != nil {
			// Use %v, so that the reason of the link's error is not mistaken for the request's
			// final answer.
			return result, fmt.Errorf("linking to %v: %v", need.Parent, err)
		}
	}
}

func (s *Shard) askForLink(ctx context.Context, pin catalog.LinkPin) (catalog.LinkAnswer, error) {
	answer := catalog.LinkAnswer{Token: pin.Token}
	pinned, err := s.Peers.PinForLink(ctx, &api.PinForLinkRequest{Token: pin.Token.String(), Layer: pin.Parent.String(), ForChild: true})
	switch api.ReasonOf(err) {
	case "":
	case api.LayerCondemned, api.NotFound, api.LayerNotSealed: // the last only after a forced start
		answer.ParentGone = true
		return answer, nil
	case api.TokenExpired:
		answer.Expired = true
		return answer, nil
	default:
		return answer, err
	}
	f := newForm("chain")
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
	return s.pin(ctx, &api.PinRequest{}, func(tx *catalog.Tx) (schema.Hold, error) {
		tx.RestsOnItself()
		if req.ForChild {
			return tx.PinForNewLink(pin)
		}
		return tx.PinForLink(pin)
	})
}

// ReleaseLink ends the hold of another shard's link.
func (s *Shard) ReleaseLink(ctx context.Context, req *api.ReleaseLinkRequest) (*api.ReleaseResponse, error) {
	return s.release(ctx, req.Hold, func(tx *catalog.Tx, hold ids.Hold) { tx.ReleaseLink(hold, req.GarbageMs) })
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
