package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An open waits until the bucket has its place, and a new sandbox first waits until its link is firm. This file lets
// a holder with a ticket have a hold before either (S5).

// mayHoldEarly is false in a new epoch, since the only reference to the head may be as new as the open (G10).
func (tx *Tx) mayHoldEarly(caller Caller) bool {
	return caller.HasTicket && !caller.Durable && tx.State.EpochShipped()
}

// ShowHoldEarly ends an open whose answer promises only its hold. It rests on what a pin would, which is nothing for a firm link.
func (tx *Tx) ShowHoldEarly(h schema.Hold, caller Caller) {
	if !h.Released && tx.mayHoldEarly(caller) {
		tx.ShowsOnly(tx.stampUnder(h))
	}
}

func interimToken(open ids.Token) ids.Token { return open.Part("interim hold") }

// InterimHold follows the creation and open of a sandbox that is undecided for want of a link. If the link is tentative, and
// the answer says that its pin is in force, it grants a hold on that link under a token of its own. Otherwise it returns NeedLink.
func (tx *Tx) InterimHold(req Request, base schema.Base, need NeedLink, answer LinkAnswer) (schema.Hold, error) {
	if isPinned := answer.Token == need.Token && len(answer.Chain) > 0; !isPinned {
		return schema.Hold{}, need
	}
	need.Firm = true
	link, found := tx.LinkTo(base.Layer)
	if !found || link.State != schema.Sealed || !tx.mayHoldEarly(req.Caller) {
		return schema.Hold{}, need
	}
	base.Row = link.ID.Serial
	req.Token = interimToken(req.Token)
	rec, err := tx.DecideOnce(req, func() (schema.TokenRecord, error) { return tx.HoldLinkedBase(req, base) })
	h, err := tx.holdOf(req, rec, err)
	if err != nil || h.Released || h.Layer != link.ID { // An earlier try may have found another head.
		return schema.Hold{}, need
	}
	return h, nil
}

// EndInterimHold follows each final answer to such an open, whose own hold takes over in the same decision. The holder
// cannot be left to release the interim hold, since it may never have heard of it.
func (tx *Tx) EndInterimHold(req Request) {
	if _, rec := tx.ownRecord(interimToken(req.Token), req.Holder.Number); rec.Outcome == schema.OutcomeHeld {
		tx.Release(ids.Hold{Shard: tx.Shard, Holder: rec.Holder, Serial: rec.Serial})
	}
}
