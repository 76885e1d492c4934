package sandbox

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// OpenNew is Create and then Open, in one decision under the creation's token. EarlyHold is as in OpenRequest.
// The error may be Elsewhere or NeedLink.
//
// The hold can outlive its sandbox, and so the anchor's pointer. A repeat must still find that hold. So an anchor that
// sends the request on records a forward too, which lasts until the other shard has forgotten the token (I8).
func OpenNew(tx *catalog.Tx, req Creation, earlyHold bool, answer catalog.LinkAnswer) (Opened, error) {
	LearnAnchors(tx, req.Anchors)
	open := OpenRequest{Change: Change{Request: req.Request}, EarlyHold: earlyHold}
	rec, err := tx.DecideOnce(req.Request, func() (_ schema.TokenRecord, err error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		if req.Name.Anchor(req.Anchors) == tx.Shard {
			if to := chooseShard(tx, req.Name, req.Token); to != tx.Shard {
				return schema.TokenRecord{Outcome: schema.OutcomeForwarded, Shard: to}, nil
			}
		}
		open.Sandbox, err = create(tx, req, answer)
		if err != nil {
			return schema.TokenRecord{}, err
		}
		return takePlace(tx, open)
	})
	if need, pending := errors.AsType[catalog.NeedLink](err); pending && earlyHold {
		hold, err := tx.InterimHold(req.Request, schema.Base{Layer: req.Source.Layer, Key: req.Source.Key}, need, answer)
		tx.AllowEarly()
		return Opened{Hold: hold, EarlyLink: &answer}, err
	}
	proposeLink(tx, req, answer, err)
	if _, refused := errors.AsType[schema.Refusal](err); refused || err == nil {
		tx.EndInterimHold(req.Request)
	}
	if err != nil {
		return Opened{}, err
	}
	if rec.Outcome == schema.OutcomeForwarded {
		tx.RestsOnItself() // If the forward were lost, a repeat would be decided afresh.
		return Opened{}, Elsewhere{Shard: rec.Shard}
	}
	tx.AllowEarly() // It waits for its own place, which comes after its creation (S1).
	return openedBy(tx, open, rec)
}
