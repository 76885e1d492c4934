package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/base/batch"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// forwardAdd sends an AddLayers on. The choice of its shard may have been early, and if that were lost, a retry
// could be granted elsewhere. So a refusal waits until the choice is shipped (I8).
func (ls Links) forwardAdd(ctx context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	reply, err := ls.s.Peers.AddForwarded(ctx, req)
	if err == nil || api.ReasonOf(err).Retryable() {
		return reply, err
	}
	return nil, cmp.Or(ls.s.do(ctx, (*catalog.Tx).RestsOnItself), err)
}

// firm is the argument of linking for a decision that stands only on a firm link (L2).
var firm = catalog.Caller{Durable: true}

// linking decides a request that may need a link. Each time the decision names a link that is
// pending or tentative, it makes that link's pin, and decides again. A durable pin makes the link firm.
func linking[T any](ctx context.Context, s *Shard, caller catalog.Caller, f func(*catalog.Tx) (T, error)) (T, error) {
	return linkingFrom(ctx, s, caller, catalog.LinkAnswer{}, f)
}

// beginLinking is the first decision of linking, for a Call. Pass its error to finishLinking.
func beginLinking(tx *catalog.Tx, f func(*catalog.Tx) error) error {
	return answerPendingLinkEarly(tx, f(tx))
}

// finishLinking is the rest of linking. It waits only if the first decision needs a link, or room in a quota.
func (ls Links) finishLinking(ctx context.Context, caller catalog.Caller, f func(*catalog.Tx) error, decided error) (err error) {
	need, pending := errors.AsType[catalog.NeedLink](decided)
	if !pending && !needsRoom(decided) {
		return decided
	}
	if batch.WouldWait(ctx) {
		return ctx.Err()
	}
	var answer catalog.LinkAnswer
	if pending {
		answer, err = ls.askForLink(ctx, need, caller)
	}
	if err != nil {
		return linkFailure(need, err)
	}
	_, err = linkingFrom(ctx, ls.s, caller, answer, withoutResult(f))
	return err
}

func needsRoom(decided error) bool {
	_, mustReserve := errors.AsType[*tenants.NeedRoom](decided)
	return mustReserve
}

func withoutResult(f func(*catalog.Tx) error) func(*catalog.Tx) (struct{}, error) {
	return func(tx *catalog.Tx) (struct{}, error) { return struct{}{}, f(tx) }
}

func answerPendingLinkEarly(tx *catalog.Tx, decided error) error {
	if _, pending := errors.AsType[catalog.NeedLink](decided); pending {
		tx.AllowEarly() // The link's pin rests on nothing that this shard has written.
	}
	return decided
}

// linkFailure uses %v, so that the reason of the link's error is not mistaken for the request's final answer.
func linkFailure(need catalog.NeedLink, err error) error {
	return fmt.Errorf("linking to %v: %v", need.Parent, err)
}

// linkingFrom is linking, given the answer to the last pin.
func linkingFrom[T any](ctx context.Context, s *Shard, caller catalog.Caller, last catalog.LinkAnswer, f func(*catalog.Tx) (T, error)) (T, error) {
	const attempts = 4 // more than two only if links are condemned meanwhile
	for attempt := 1; ; attempt++ {
		answer := last
		result, err := decideWithinQuota(ctx, s, func(tx *catalog.Tx) (T, error) {
			tx.LinkAnswer = answer
			result, err := f(tx)
			return result, answerPendingLinkEarly(tx, err)
		})
		need, pending := errors.AsType[catalog.NeedLink](err)
		if !pending || attempt == attempts {
			return result, err
		}
		last, err = s.Links().askForLink(ctx, need, caller)
		if err != nil {
			return result, linkFailure(need, err)
		}
	}
}

func (ls Links) askForLink(ctx context.Context, pin catalog.NeedLink, caller catalog.Caller) (catalog.LinkAnswer, error) {
	answer := catalog.LinkAnswer{Token: pin.Token}
	pinned, err := ls.s.Peers.PinForLink(ctx, &api.PinForLinkRequest{
		Token: pin.Token.String(), Layer: pin.Parent.String(), ForChild: pin.EarlyHold == 0, EarlyHold: pin.EarlyHold,
		MayBeEarly: !caller.Durable && !pin.Firm, HasTicket: caller.HasTicket,
	})
	switch api.ReasonOf(err) {
	case "":
	case api.LayerNotSealed:
		answer.ParentOpen = pin.EarlyHold == 0
		answer.ParentGone = !answer.ParentOpen // A live link's parent was sealed, and only a salvage undoes that.
		return answer, nil
	case api.LayerCondemned, api.NotFound:
		answer.ParentGone = true
		return answer, nil
	case api.TokenExpired:
		answer.Expired = true
		return answer, nil
	default:
		return answer, err
	}
	f := newForm("chain")
	answer.Published = pinned.PublishedUnixMs
	for _, progress := range pinned.Hold.GetSettlement().GetProgress() {
		answer.EarlyHold = progress.Awaits
		answer.Group = progress.Group
	}
	for _, l := range pinned.Chain {
		answer.Chain = append(answer.Chain, schema.Entry{
			ID:   field(f, "id", l.Id, ids.ParseLayer),
			Spec: f.storedSpec(l.Spec),
		})
	}
	return answer, f.err
}

// PinForLink grants the hold of another shard's link.
func (ls Links) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	f := newForm("link")
	pin := catalog.LinkPin{Parent: field(f, "layer", req.Layer, ids.ParseLayer), Token: field(f, "token", req.Token, ids.ParseLinkToken)}
	if f.err != nil {
		return nil, f.err
	}
	asked := catalog.LinkRequest{
		LinkPin: pin, Caller: ticketsOf(ls.s).caller(!req.MayBeEarly, req.HasTicket),
		ForChild: req.ForChild, Dying: req.Dying, EarlyHold: req.EarlyHold,
	}
	hold, err := decide(ctx, ls.s, early(func(tx *catalog.Tx) (schema.Hold, error) { return tx.AnswerLink(asked) }))
	if err != nil {
		return nil, err
	}
	reply, err := ls.s.pinReply(ctx, &api.PinRequest{}, hold, nil)
	if err != nil {
		return nil, err
	}
	reply.Hold.Settlement = ticketsOf(ls.s).settlement(hold.Stamp)
	if hold.Released {
		return reply, nil
	}
	view := ls.s.Arbiter.Committed()
	reply.PublishedUnixMs = policy.LastPublished(view.View, hold.Layer)
	return reply, view.Err()
}

// ReleaseLink ends the hold of another shard's link.
func (ls Links) ReleaseLink(ctx context.Context, req *api.ReleaseLinkRequest) (*api.ReleaseResponse, error) {
	f := newForm("release")
	hold := field(f, "hold", req.Hold, ids.ParseHold)
	if f.err != nil {
		return nil, f.err
	}
	return &api.ReleaseResponse{}, ls.s.do(ctx, func(tx *catalog.Tx) {
		tx.RestsOn(hold.Serial) // as in a durable Release
		tx.ReleaseLink(hold, req.GarbageMs)
	})
}

// ListUsedTemplates only helps other shards to choose which links to keep, so its answer waits for no record.
func (ls Links) ListUsedTemplates(ctx context.Context, _ *api.ListUsedTemplatesRequest) (*api.ListUsedTemplatesResponse, error) {
	s := ls.s
	used, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Grant, func(tx *catalog.Tx) ([]uint64, error) {
		return s.popularity.usedTemplates(tx.Env.Uptime), nil
	})
	if err != nil {
		return nil, err
	}
	reply, view := &api.ListUsedTemplatesResponse{}, s.Arbiter.Committed()
	for _, serial := range used {
		if snapshot, gone := view.BriefSnapshot(ids.Snapshot{Shard: s.ID, Serial: serial}); gone == nil {
			reply.Heads = append(reply.Heads, snapshot.Head.Serial)
		}
	}
	return reply, view.Err()
}

// ExpireForwards returns the tokens that this shard will never answer for.
func (ls Links) ExpireForwards(ctx context.Context, req *api.ExpireForwardsRequest) (*api.ExpireForwardsResponse, error) {
	return decide(ctx, ls.s, func(tx *catalog.Tx) (*api.ExpireForwardsResponse, error) {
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
