package catalog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A layer may be on another shard than its parent. It is then the child of a link, which
// is a row that stands in for the parent, and which has a hold on the parent's shard (I10).
//
//  1. The link is committed as pending (schema.Open), with a token of its own.
//  2. The parent's shard grants a hold under that token.
//  3. The link becomes live (schema.Sealed), in the decision that adds its first child.
//  4. When it has no children left, it is condemned like a layer, and is then called dying.
//  5. Once its children are deleted, its hold is released and its row is removed.
//
// So the hold begins before the first child exists, and ends after the last one is gone.

// A LinkPin is the pin that a link makes on its parent's shard.
type LinkPin struct {
	Parent ids.Layer
	Token  ids.Token
}

// A NeedLink error means that the request is undecided until the pin has been
// made. The caller then tries again, with the answer.
type NeedLink struct {
	LinkPin
	EarlyHold uint64 // as in schema.Layer; it is 0 unless the link is already live
	Firm      bool   // the pin must not be early, whoever the caller is
}

func (n NeedLink) Error() string { return fmt.Sprintf("the link to %v waits for its pin", n.Parent) }

// A LinkAnswer is the answer to a LinkPin. The zero value is no answer.
type LinkAnswer struct {
	Token      ids.Token
	Chain      []schema.Entry // if the hold is in force
	Published  int64          // policy.LastPublished of the parent
	EarlyHold  uint64         // its serial, unless it is shipped
	Group      uint64         // of the parent's shard
	ParentGone bool
	ParentOpen bool // this alone is not final, for the parent may be sealed later
	Expired    bool // the parent's shard finds the token too old
}

// AddForwarded decides an Add whose parent, if it has one, is on another shard. That shard has handed
// it to this one, or else the request itself names this shard.
func (tx *Tx) AddForwarded(req Add, answer LinkAnswer) (Added, error) {
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := tx.MayIssue(); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := tx.admitUploads(req); err != nil {
			return schema.TokenRecord{}, err
		}
		date := req.Token
		if req.hasReceipt { // Its token may be too old to date a new link.
			date = ids.TokenAt(tx.LatestTime(), tx.Shard, 0)
		}
		parent, err := tx.AttachLink(date, req.Parent, answer)
		if req.hasReceipt && errors.Is(err, schema.TokenExpired) {
			return schema.TokenRecord{}, errors.New("the parent's shard finds a new link too old; check the nodes' clocks")
		}
		if err != nil {
			return schema.TokenRecord{}, err
		}
		if err := tx.requireWhole(parent.ID); err != nil {
			return schema.TokenRecord{}, err
		}
		// The shard that forwarded it has checked this too, but perhaps for another request.
		if int(parent.Depth)+len(req.Specs) > schema.MaxDepth {
			return schema.TokenRecord{}, schema.ChainTooDeep
		}
		if err := policy.CheckNewKeys(&tx.View, req.Specs, req.Key, parent); err != nil {
			return schema.TokenRecord{}, err
		}
		if parent.IsLink {
			policy.NotePublished(&tx.Tx, &parent, req.ParentPublished)
		}
		return tx.stack(req, parent), nil
	})
	if _, refused := errors.AsType[schema.Refusal](err); refused && answer.Token != (ids.Token{}) {
		if link, found := tx.LinkTo(req.Parent); found {
			// The link may have been made for this request, and may never get a child now.
			tx.ProposeRow(link.ID.Serial, schema.Reason{}, tx.Env.Now)
		}
	}
	added, err := tx.addedOf(req, rec, err)
	if err != nil {
		return added, err
	}
	added, err = tx.onConfirmedLink(added, req.Parent, answer) // A retry rests on the link just as the first attempt did (L1).
	if errors.Is(err, schema.LayerCondemned) {
		tx.refuseAfterAll(added.Hold)
	}
	return added, err
}

// AttachLink returns the live link to a parent on another shard, or zero for a root. If there is
// none yet, it returns NeedLink. The caller must add a child in this same decision (I10).
func (tx *Tx) AttachLink(request ids.Token, parent ids.Layer, answer LinkAnswer) (schema.Layer, error) {
	if parent.Serial == 0 {
		return schema.Layer{}, nil
	}
	if answer.ParentGone {
		return schema.Layer{}, schema.LayerCondemned
	}
	if answer.ParentOpen {
		return schema.Layer{}, schema.LayerNotSealed
	}
	link, found := tx.LinkTo(parent)
	switch {
	case !found:
	case link.State == schema.Sealed:
		err := tx.confirmLink(&link, request, answer)
		return link, err
	case link.Token != answer.Token: // There is no answer yet, or it is for an earlier link.
		return schema.Layer{}, NeedLink{LinkPin: LinkPin{parent, link.Token}}
	case len(answer.Chain) > 0:
		link.State = schema.Sealed
		link.EarlyHold = answer.EarlyHold
		link.Depth = uint8(len(answer.Chain))
		link.Published = answer.Published
		link.SetCopies(answer.Chain)
		tx.PutLayer(link)
		return link, nil
	default: // The link's token can get no hold, so a new link is needed.
		tx.CondemnRow(link, tx.Env.Now)
		if answer.Expired && request.UnixMilli() <= link.Token.UnixMilli() {
			// The request is too old as well, although this shard's horizon is behind. A new link
			// would be dated by the request, and might expire like this one.
			return schema.Layer{}, schema.TokenExpired
		}
	}
	return schema.Layer{}, NeedLink{LinkPin: tx.newLink(request, parent)}
}

// newLink writes a pending link. It is committed before its pin is sent, so the shard can never
// forget a hold that it must release.
func (tx *Tx) newLink(request ids.Token, parent ids.Layer) LinkPin {
	now := tx.dateNear(request)
	serial := tx.NewID()
	link := schema.Layer{
		ID: tx.LayerID(serial), Parent: parent, State: schema.Open,
		IsLink: true, Token: ids.LinkTokenAt(now, tx.Shard, serial), Born: tx.State.Horizon,
	}
	tx.PutLayer(link)
	tx.PutRow(schema.LinkToKey(parent), &schema.Pointer{To: serial})
	tx.State.Counts.Links++
	return LinkPin{parent, link.Token}
}

// dateNear returns a date for a link's token. It stays close to the request's, in case this node's clock is wrong.
func (tx *Tx) dateNear(request ids.Token) int64 {
	return min(max(tx.Env.Now, request.UnixMilli()), request.UnixMilli()+tx.Env.Window)
}

// A LinkRequest is a LinkPin as its parent's shard gets it.
type LinkRequest struct {
	LinkPin
	Caller // that of the request which needs the link
	// ForChild says that the link is about to get its first child, and Dying that it will get no other.
	ForChild, Dying bool
	EarlyHold       uint64 // as in NeedLink
}

// AnswerLink grants the hold of another shard's link. A chain with a missing layer keeps its links (I13),
// and gets no new one. A lost hold stands in for its token's age (L2).
func (tx *Tx) AnswerLink(req LinkRequest) (schema.Hold, error) {
	if req.ForChild {
		if tx.State.Drop.UnderWay && tx.IsDropped(req.Parent.Serial) { // Its hold may not have ended yet.
			return schema.Hold{}, schema.LayerCondemned
		}
		if _, err := tx.UsableLayer(req.Parent); err == nil && !tx.Whole(tx.State, req.Parent) {
			return schema.Hold{}, schema.ErrMissing
		}
		// All requests for a child share the pending link's token. If this refusal were recorded, they would get it after the seal too.
		if _, err := tx.SealedLayer(req.Parent); errors.Is(err, schema.LayerNotSealed) {
			return schema.Hold{}, cmp.Or(tx.State.Serving(), err)
		}
	}
	if req.Dying && tx.State.InDoubt() {
		tx.PutKey(schema.BarredLinkKey(req.Token))
		tx.RestsOnItself()
	}
	lost := lostInThisDoubt(&tx.View, tx.State, req.EarlyHold) && !tx.Has(schema.BarredLinkKey(req.Token))
	return tx.pinForLink(req.LinkPin, Request{Caller: req.Caller, hasReceipt: lost})
}

func (tx *Tx) pinForLink(pin LinkPin, req Request) (schema.Hold, error) {
	if tx.IsVoid(pin.Token) {
		return schema.Hold{}, schema.TokenExpired
	}
	req.Token = pin.Token
	req.Holder = ids.Holder{Number: schema.LinkHolder}
	req.ofLink = true
	return tx.pinOnce(req, func() (schema.TokenRecord, error) {
		if _, err := tx.pinnableLayer(pin.Parent); err != nil {
			return schema.TokenRecord{}, err
		}
		return tx.putHold(req, pin.Parent, 0), nil
	})
}

// ReleaseLink ends the hold of another shard's dying link. The age, which is only for reports, is
// how many milliseconds ago the link's children lost their last reference.
func (tx *Tx) ReleaseLink(id ids.Hold, age int64) {
	if id.Holder == schema.LinkHolder {
		tx.ReleaseHold(id, schema.Reason{Cause: schema.CauseLinkReleased}, tx.Env.Now-max(age, 0))
	}
}

// A DyingLink is to a link what a Doomed is to a layer. The collector repeats its pin until the
// answer is final, and then releases the hold if there is one. If it did not repeat the pin, a
// delayed pin could arrive after the release and leave a hold for ever.
type DyingLink struct {
	LinkPin
	entry schema.QueueEntry
}

// Place returns where the link is in its queue.
func (l DyingLink) Place() uint64 { return l.entry.Place }

// Since returns when the link's children lost their last reference.
func (l DyingLink) Since() int64 { return l.entry.Since }

// A DyingLinkPage is a part of the queue of dying links; see DoomedPage.
type DyingLinkPage struct {
	Links     []DyingLink
	Last      uint64
	Uncovered bool
}

// DyingLinks reads the queue of dying links. Releasing a link's hold lets its
// parent be deleted, so it needs the same proofs as a deletion (I7, I15).
func (c Committed) DyingLinks(proofs Proofs, span schema.Span, limit int) (page DyingLinkPage) {
	entries := c.Queue(schema.TableDyingLink, span, limit)
	if len(entries) == 0 || c.paused() {
		return DyingLinkPage{}
	}
	for _, q := range entries {
		page.Uncovered = !proofs.Covers(q.Place)
		if page.Uncovered || !proofs.Reaches(q.Place) {
			break
		}
		page.Last = q.Place
		if l, _ := c.LayerOrLink(q.Serial); !proofs.Keeps(q.Serial) && l.IsLink && c.deletable(l) {
			page.Links = append(page.Links, DyingLink{LinkPin{l.Parent, l.Token}, q})
		}
	}
	if c.Err() != nil {
		return DyingLinkPage{}
	}
	return page
}

// ConfirmLink forgets a dying link whose hold is known to be gone.
func (tx *Tx) ConfirmLink(link DyingLink) {
	wasQueued := tx.Dequeue(schema.TableDyingLink, link.entry)
	if wasQueued {
		tx.ForgetLayer(link.entry.Serial)
		tx.DeleteRow(schema.DyingToKey(link.Parent).Serial(link.entry.Serial))
		tx.State.Counts.Links--
	}
}
