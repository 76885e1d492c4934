package catalog

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// linkHolder owns the holds of other shards' links. No host gets its number,
// so no public call or fence can touch them (I10).
const linkHolder = 0

// A LinkPin is the pin that a link makes on its parent's shard.
type LinkPin struct {
	Parent ids.Layer
	Token  ids.Token
}

// A NeedLink error means that the request is undecided until the pin has been
// made. The caller then tries again, with the answer.
type NeedLink struct {
	LinkPin
}

func (n NeedLink) Error() string { return fmt.Sprintf("the link to %v is pending", n.Parent) }

// A LinkAnswer is the final answer to a LinkPin. The zero value is no answer.
type LinkAnswer struct {
	Token      ids.Token
	Chain      []Entry // if the hold is in force
	ParentGone bool
}

// AddForwarded decides an Add that another shard has handed to this one.
func (tx *Tx) AddForwarded(req Add, answer LinkAnswer) (Added, error) {
	rec, err := tx.once(req.Request, func() (record, error) {
		if err := tx.admit(req.Holder); err != nil {
			return record{}, err
		}
		if err := tx.mayIssue(); err != nil {
			return record{}, err
		}
		if err := tx.withinQuota(req.uploads(), req.Payer.accounts()...); err != nil {
			return record{}, err
		}
		parent, err := tx.attach(req.Token, req.Parent, answer)
		if err != nil {
			return record{}, err
		}
		if err := tx.whole(parent.ID); err != nil {
			return record{}, err
		}
		// The shard that forwarded it has checked this too, but perhaps for another request.
		if int(parent.depth)+len(req.Specs) > MaxDepth {
			return record{}, ChainTooDeep
		}
		if err := tx.checkNewKeys(req, parent); err != nil {
			return record{}, err
		}
		if parent.isLink {
			tx.notePublished(&parent, req.ParentPublished)
		}
		return tx.stack(req, parent), nil
	})
	if _, refused := errors.AsType[Refusal](err); refused && answer.Token != (ids.Token{}) {
		if link, found := tx.linkTo(req.Parent); found {
			tx.propose(link.ID.Serial, reason{}, tx.env.Now) // it may never get a child now
		}
	}
	return tx.addedOf(req, rec, err)
}

func (v *View) linkTo(parent ids.Layer) (Layer, bool) {
	var link pointer
	if !v.get(linkToKey(parent), &link) {
		return Layer{}, false
	}
	return v.row(link.to)
}

// attach returns the live link to a foreign parent, or zero for a root. The
// caller must add a child in this same decision (I10).
func (tx *Tx) attach(request ids.Token, parent ids.Layer, answer LinkAnswer) (Layer, error) {
	if parent.Serial == 0 {
		return Layer{}, nil
	}
	if answer.ParentGone {
		return Layer{}, LayerCondemned
	}
	link, found := tx.linkTo(parent)
	switch {
	case !found:
	case link.State == Sealed:
		return link, nil
	case link.token != answer.Token: // no answer yet, or one for a link that has died since
		return Layer{}, NeedLink{LinkPin{parent, link.token}}
	case len(answer.Chain) > 0:
		link.State, link.depth = Sealed, uint8(len(answer.Chain))
		link.setCopies(answer.Chain)
		tx.putLayer(link)
		return link, nil
	default: // its token has expired there
		tx.condemn(link, tx.env.Now)
	}
	return Layer{}, NeedLink{tx.newLink(request, parent)}
}

// newLink commits a link as pending, so that its pin can never be forgotten.
func (tx *Tx) newLink(request ids.Token, parent ids.Layer) LinkPin {
	// The request's own time bounds what a wild clock can put in the token.
	now := min(max(tx.env.Now, request.UnixMilli()), request.UnixMilli()+tx.env.Window)
	serial := tx.newID()
	link := Layer{
		ID: tx.layerID(serial), Parent: parent, State: Open,
		isLink: true, token: ids.LinkTokenAt(now, tx.shard, serial), born: tx.State.Horizon,
	}
	tx.putLayer(link)
	tx.put(linkToKey(parent), &pointer{serial})
	tx.State.Counts.Links++
	return LinkPin{parent, link.token}
}

// PinForLink grants the hold of another shard's link. It does so even on a chain
// with a missing layer, which must keep its references (I13).
func (tx *Tx) PinForLink(pin LinkPin) (Hold, error) {
	req := Request{Token: pin.Token, Holder: ids.Holder{Number: linkHolder}, ofLink: true}
	rec, err := tx.once(req, func() (record, error) {
		if _, err := tx.sealed(pin.Parent); err != nil {
			return record{}, err
		}
		return tx.hold(req, pin.Parent, 0), nil
	})
	return tx.holdOf(pin.Token, rec, err)
}

// PinForNewLink is PinForLink for a link that is about to get its first child.
func (tx *Tx) PinForNewLink(pin LinkPin) (Hold, error) {
	if _, err := tx.usable(pin.Parent); err == nil && !tx.Whole(tx.State, pin.Parent) {
		return Hold{}, ErrMissing
	}
	return tx.PinForLink(pin)
}

// ReleaseLink ends the hold of another shard's link, which is dying. Its children
// lost their last reference so many milliseconds ago.
func (tx *Tx) ReleaseLink(id ids.Hold, age int64) {
	if id.Holder == linkHolder {
		tx.release(id, reason{cause: linkReleased}, tx.env.Now-max(age, 0))
	}
}

// A DyingLink is a condemned link. Its "DELETE" is to repeat its pin until the
// answer is final, and to release the hold if there is one. Releasing blindly
// would let a late pin leak.
type DyingLink struct {
	LinkPin
	queued
}

// Since returns when the link's children lost their last reference.
func (l DyingLink) Since() int64 { return l.since }

// A DyingLinkPage is a part of the queue of dying links; see DoomedPage.
type DyingLinkPage struct {
	Links     []DyingLink
	Last      uint64
	Uncovered bool
}

// DyingLinks reads the queue of dying links. Releasing a link's hold lets its
// parent be deleted, so it needs the same proof as a deletion (I7, I15).
func (c Committed) DyingLinks(covered Covered, span Span, limit int) (page DyingLinkPage) {
	entries := c.queue(tableDyingLink, span, limit)
	if len(entries) == 0 || c.paused() {
		return DyingLinkPage{}
	}
	for _, q := range entries {
		if !covered.Covers(q.place) {
			page.Uncovered = true
			break
		}
		page.Last = q.place
		if l, found := c.row(q.serial); found && l.isLink && c.deletable(l) {
			page.Links = append(page.Links, DyingLink{LinkPin{l.Parent, l.token}, q})
		}
	}
	if c.err != nil {
		return DyingLinkPage{}
	}
	return page
}

// ConfirmLink forgets a dying link whose hold is known to be gone.
func (tx *Tx) ConfirmLink(link DyingLink) {
	if tx.dequeue(tableDyingLink, link.queued) {
		tx.remove(layerKey(link.serial))
		tx.remove(dyingToKey(link.Parent).serial(link.serial))
		tx.State.Counts.Links--
	}
}
