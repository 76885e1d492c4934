package catalog

import (
	"math"

	"github.com/tidemark/tidemark/internal/ids"
)

// A forced start takes one shard back in time, and no other. So it may have
// forgotten the holds of others' links, and may have links again whose holds
// were released. Nothing may rest on either until it has been pinned again (I12).

// forgottenHolders is how many numbers shard 0 skips. If two hosts had the same
// one, fencing either would end the holds of both.
const forgottenHolders = 1 << 16

// EnterEra pauses the collector, once for each forced start. The engine's count
// of them outlives any crash, so whichever arbiter first commits does it.
func (tx *Tx) EnterEra(era uint64) {
	tx.State.memo.doubtsLinks = era != 0 || tx.has(eraKey(othersEra))
	if era == 0 || tx.has(eraKey(era)) {
		return
	}
	tx.mark(eraKey(era))
	if s := tx.State; tx.shard == 0 {
		s.lastHolder += min(forgottenHolders, math.MaxUint32-s.lastHolder)
	}
	reason := "alarm: the shard was forced to start, and may have forgotten holds and snapshots"
	// Whoever ends an earlier pause must learn of this too.
	if earlier := tx.State.Paused; earlier != "" {
		reason += "; before that, " + earlier
	}
	tx.State.Paused = reason
}

// othersEra stands for any forced start of another shard that left a link here without its hold.
const othersEra = 0

func eraKey(era uint64) key { return in(tableEra).serial(era) }

// recall gives a row, with no host, to a holder that shard 0 issued and has forgotten.
func (tx *Tx) recall(id ids.Holder) {
	if k := in(tableHolder).holder(id.Number); !tx.has(k) {
		tx.put(k, &Holder{ID: id})
	}
}

// MayLackLinks reports whether the collector must wait for RegainedLinks.
func (tx *Tx) MayLackLinks(era uint64) bool {
	regained, _ := tx.raw(eraKey(era))
	return era != 0 && len(regained) == 0
}

// RegainedLinks notes that every link to this shard has pinned again in this era.
func (tx *Tx) RegainedLinks(era uint64) { tx.put(eraKey(era), &pointer{era}) }

// NextLink returns the first foreign parent after the given one, on the same
// shard, that has a pending or live link here, or zero.
func (v *View) NextLink(after ids.Layer) (parent ids.Layer) {
	v.scan(linkToKey(after).tag(0), in(tableLinkTo).shard(after.Shard).end(), 1, func(k key, _ []byte) {
		parent = ids.Layer{Shard: after.Shard, Serial: k.lastSerial()}
	})
	return parent
}

// RenewLink needs the pin of the link to a parent, if there is such a link. If
// the parent has gone, it returns some of the children that are left without it.
func (tx *Tx) RenewLink(parent ids.Layer, answer LinkAnswer) (orphans []ids.Layer, err error) {
	const enough = 4
	link, found := tx.linkTo(parent)
	switch {
	case !found:
	case link.token != answer.Token:
		err = NeedLink{LinkPin{parent, link.token}}
	case answer.ParentGone:
		// The parent may yet be sealed again, and the link be asked to take a child.
		tx.mark(eraKey(othersEra))
		tx.State.memo.doubtsLinks = true
		*slot(tx.State.memo.vouched[:], link.ID.Serial) = 0
		_ = tx.pinAfresh(link) // the old token would be refused even then
		children := in(tableKeeper).serial(link.ID.Serial).tag(byChild)
		tx.scan(children, children.end(), enough, func(k key, _ []byte) { orphans = append(orphans, tx.layerID(k.lastSerial())) })
	case len(answer.Chain) == 0:
		err = tx.pinAfresh(link)
	}
	return orphans, err
}

// vouch lets a child attach to a live link. On a shard that a forced start
// has touched, the link must first show its hold, once in each epoch.
func (tx *Tx) vouch(link Layer, answer LinkAnswer) error {
	vouched := slot(tx.State.memo.vouched[:], link.ID.Serial)
	switch {
	case !tx.State.memo.doubtsLinks || *vouched == link.ID.Serial:
	case link.token != answer.Token:
		return NeedLink{LinkPin{link.Parent, link.token}}
	case len(answer.Chain) == 0:
		return tx.pinAfresh(link)
	default:
		*vouched = link.ID.Serial
	}
	return nil
}

// pinAfresh gives a new token to a link whose own can never get a hold.
func (tx *Tx) pinAfresh(link Layer) NeedLink {
	link.token = ids.TokenAt(tx.env.Now, tx.shard, tx.newSerial())
	tx.putLayer(link)
	return NeedLink{LinkPin{link.Parent, link.token}}
}
