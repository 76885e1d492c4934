package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A link's pin may be answered early, and the parent's shard may then lose that hold. Such a link is
// tentative. It becomes firm once a repetition of its pin says that this very hold is shipped.
//
// Every AddLayers on a tentative link repeats the pin, so its caller knows what it rests on (L1).
// Nothing that cannot be made again, such as a seal, is decided until the link is firm (L2).

// confirmLink returns nil if a live link is firm, or if this answer says that its hold is in force.
// Otherwise the request is refused, or is undecided until the link's pin has been repeated.
// Only a new AddLayers gives its token, and other requests give zero.
func (tx *Tx) confirmLink(link *schema.Layer, request ids.Token, answer LinkAnswer) error {
	if hasNewToken := link.Token.Serial() > link.ID.Serial; hasNewToken {
		tx.RestsOn(link.Token.Serial()) // If that token were lost, its hold would be voided under an older child (L4).
	}
	switch {
	case !link.Tentative():
	case answer.Token != link.Token, answer.ParentOpen: // The answer is for another link, or from before this one was live.
		return repeatPin(*link)
	case answer.ParentGone:
		return schema.LayerCondemned
	case len(answer.Chain) == 0: // The hold was lost, and its token has expired before anybody repeated the pin.
		date := tx.dateNear(request)
		if date <= link.Token.UnixMilli() { // That would be refused too.
			date = tx.LatestTime()
		}
		link.Token = ids.LinkTokenAt(date, tx.Shard, tx.NewSerial())
		tx.PutLayer(*link)
		return repeatPin(*link)
	case answer.EarlyHold != link.EarlyHold:
		link.EarlyHold = answer.EarlyHold
		tx.PutLayer(*link)
	}
	return nil
}

// onConfirmedLink applies confirmLink to the link that some added layers stand on, if there is one.
func (tx *Tx) onConfirmedLink(added Added, parent ids.Layer, answer LinkAnswer) (Added, error) {
	isLinked := parent.Serial != 0 && parent.Shard != tx.Shard
	if !isLinked || added.Hold.Released {
		return added, nil
	}
	link, _ := tx.LinkTo(parent)
	err := tx.confirmLink(&link, ids.Token{}, answer)
	if link.Tentative() {
		added.EarlyLink = new(answer)
	}
	return added, err
}

// refuseAfterAll turns a grant into a refusal, because its tentative link has lost the parent. Its layers can never
// be sealed, and a caller who hears only the refusal would never release their hold.
func (tx *Tx) refuseAfterAll(h schema.Hold) {
	id := tx.reclaimToken(h)
	if h.Token.UnixMilli() >= tx.State.Horizon {
		tx.PutToken(id, schema.TokenRecord{
			Fingerprint: h.Fingerprint, Holder: h.ID.Holder, Outcome: schema.OutcomeRefused, Refusal: schema.LayerCondemned,
		})
	}
}

func repeatPin(link schema.Layer) NeedLink {
	return NeedLink{LinkPin: LinkPin{link.Parent, link.Token}, EarlyHold: link.EarlyHold}
}

// linkUnder returns the link whose child a layer is. It returns zero, which is not tentative, for any other layer.
func (tx *Tx) linkUnder(l schema.Layer) schema.Layer {
	if l.Parent.Serial == 0 || l.Parent.Shard == tx.Shard {
		return schema.Layer{}
	}
	link, _ := tx.LayerOrLink(l.ParentRow)
	return link
}

// requireFirmLink returns nil unless the open part of a chain stands on a tentative link.
// A sealed layer never does, so the rest of the chain need not be looked at.
func (tx *Tx) requireFirmLink(open []schema.Layer) error {
	if len(open) == 0 {
		return nil
	}
	return tx.requireFirm(tx.linkUnder(open[0]))
}

func (tx *Tx) requireFirm(link schema.Layer) error {
	err := tx.confirmLink(&link, ids.Token{}, tx.LinkAnswer)
	if err == nil && link.Tentative() {
		return repeatPin(link)
	}
	return err
}

// firmLink is AttachLink for a reference that no seal follows, which would make the link firm (L2).
func (tx *Tx) firmLink(request ids.Token, parent ids.Layer, answer LinkAnswer) (schema.Layer, error) {
	link, err := tx.AttachLink(request, parent, answer)
	if err == nil && link.Tentative() {
		err = repeatPin(link)
	}
	return link, err
}
