package catalog

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// Settling is rounds of passes over every shard, until a whole round changes
// nothing (I12). In a pass a shard drops all that rests on a layer whose loss an
// operator has accepted, and reminds the others of all that it counts on them for. Each step is right
// whenever it is taken, so shards that have lost nothing go on granting.
// Dropping a row deletes no object. journal/forced-start.md has the cases.

// A pass goes through these, in this order.
var mended = []byte{tableLinkTo, tableLost, tableHold, tableTicket, tableNamed, tableFenced}

// A MendPage is what one step of a pass must tell or ask other shards.
type MendPage struct {
	Links  []LinkPin
	Named  []ids.Snapshot
	Ticket uint64 // to stamp those with; it is above any that a deletion has cleared
	Fenced []uint32

	Lost []ids.Snapshot // dropped in this step
	Next []byte         // where the pass goes on, or nil at its end
}

// Mend settles about limit rows from a page's Next. Nil starts a pass.
func (tx *Tx) Mend(from []byte, limit int) (page MendPage) {
	if len(from) == 0 {
		from = in(mended[0])
	}
	tx.NoteGoingBack()
	table := from[0]
	var keys []key
	if table != tableHold || tx.State.Recovery.Unsettled() { // or no layer is lost
		keys = tx.keys(from, in(table).end(), limit)
	}
	if len(keys) == limit {
		page.Next = keys[limit-1].tag(0)
	} else if i := slices.Index(mended, table); i+1 < len(mended) {
		page.Next = in(mended[i+1])
	}
	for _, k := range keys {
		switch table {
		case tableLinkTo:
			page.Links = append(page.Links, tx.mendLink(k))
		case tableLost:
			limit -= tx.dropKeepers(k.lastSerial(), limit, &page)
			page.Next = in(tableLost) // until it is empty
		case tableHold:
			tx.mendHold(ids.Hold{Shard: tx.shard, Holder: k.holderAt(1), Serial: k.lastSerial()})
		case tableTicket:
			tx.remove(k) // its stamp may be lost, and its Naming will start again
		case tableNamed:
			page.Named = append(page.Named, ids.Snapshot{Shard: k.shardAt(1), Serial: k.serialAt(1 + 2)})
		case tableFenced:
			page.Fenced = append(page.Fenced, k.holderAt(1))
		}
	}
	if page.Named = slices.Compact(page.Named); len(page.Named) > 0 {
		page.Ticket = tx.newSerial()
	}
	return page
}

// LiveLinksTo returns the pins of the live links whose parents are on one shard, among
// about limit links from a page's Next. Nil starts with the first.
func (tx *Tx) LiveLinksTo(shard ids.Shard, from []byte, limit int) (page MendPage) {
	links := in(tableLinkTo).shard(shard)
	if bytes.Compare(from, links) < 0 {
		from = links
	}
	keys := tx.keys(from, links.end(), limit)
	if len(keys) == limit {
		page.Next = keys[limit-1].tag(0)
	}
	for _, k := range keys {
		link, _ := tx.linkTo(ids.Layer{Shard: shard, Serial: k.lastSerial()})
		if link.State == Sealed {
			page.Links = append(page.Links, tx.mendLink(k))
		}
	}
	return page
}

// ParentMissing reports whether a link's parent was not whole when its pin was last repeated.
func (v *View) ParentMissing(pin LinkPin) bool { return v.has(missingKey(pin.Parent)) }

// mendLink replaces a token from before the shard went back. In the lost
// commits its link may have died, and that release may still be on its way.
func (tx *Tx) mendLink(k key) LinkPin {
	link, _ := tx.linkTo(ids.Layer{Shard: k.shardAt(1), Serial: k.lastSerial()})
	if link.token.Serial() < tx.State.Recovery.before {
		return tx.newToken(link)
	}
	return LinkPin{link.Parent, link.token}
}

func (tx *Tx) newToken(link Layer) LinkPin {
	link.token = ids.LinkTokenAt(tx.latest(), tx.shard, tx.newSerial())
	tx.putLayer(link)
	tx.restamp()
	return LinkPin{link.Parent, link.token}
}

// linkOf returns the pending or live link whose present pin this is.
func (v *View) linkOf(pin LinkPin) (Layer, bool) {
	link, found := v.linkTo(pin.Parent)
	return link, found && link.token == pin.Token
}

// Relink takes the news that a link's token can get no hold. It gets another,
// for the next pass.
func (tx *Tx) Relink(pin LinkPin) {
	if link, current := tx.linkOf(pin); current {
		tx.newToken(link)
	}
}

// NoteParent takes the answer to a link's repeated pin: whether its parent's chain
// is whole. If it is not, the link's descendants get no new reference (I13).
func (tx *Tx) NoteParent(pin LinkPin, whole bool) {
	link, current := tx.linkOf(pin)
	switch {
	case !current:
	case whole:
		tx.unmarkMissing(pin.Parent)
	case tx.referenced(link.ID.Serial):
		tx.markMissing(pin.Parent, finding{})
	default:
		tx.condemn(link, tx.env.Now)
	}
}

// LinkTo returns the pin of the pending or live link to a parent on another shard.
func (v *View) LinkTo(parent ids.Layer) (LinkPin, bool) {
	link, found := v.linkTo(parent)
	return LinkPin{parent, link.token}, found
}

// lose queues a layer or link, for the pass to drop what rests on it.
func (tx *Tx) lose(serial uint64) {
	tx.mark(in(tableLost).serial(serial))
	tx.restamp()
}

// drop takes a layer out of its family. If it has an object, that is now a stray (I6).
func (tx *Tx) drop(l Layer) {
	if l.keeps != 0 {
		tx.remove(childKey(l.keeps, l.ID.Serial))
		tx.propose(l.keeps, reason{cause: dropped}, tx.env.Now)
	}
	l.State = Deleted
	l.above = ""
	l.end = &end{why: reason{cause: dropped}, at: tx.env.Now}
	tx.bury(tombstones{layers: []uint64{l.ID.Serial}})
	tx.unmarkMissing(l.ID)
	tx.putLayer(l)
	tx.lose(l.ID.Serial)
	tx.uncountLayer(&l)
	tx.State.Recovery.Layers++
}

// dropKeepers drops up to limit snapshots and children of a lost layer, and returns how many.
func (tx *Tx) dropKeepers(lost uint64, limit int, page *MendPage) int {
	keepers := in(tableKeeper).serial(lost)
	keys := tx.keys(keepers, keepers.end(), limit)
	for _, k := range keys {
		if k[len(keepers)] == byHead {
			id := ids.Snapshot{Shard: tx.shard, Serial: k.lastSerial()}
			tx.DeleteSnapshot(id, math.MaxUint64)
			page.Lost = append(page.Lost, id)
			tx.State.Recovery.Snapshots++
			tx.restamp()
		} else if child, found := tx.row(k.lastSerial()); found {
			tx.drop(child)
		}
		tx.remove(k) // a damaged row must not keep the pass going for ever
	}
	if len(keys) < limit {
		tx.remove(in(tableLost).serial(lost))
	}
	return len(keys)
}

// mendHold ends a hold whose layer is no longer usable (I3).
func (tx *Tx) mendHold(id ids.Hold) {
	h, r := Hold{ID: id}, &tx.State.Recovery
	tx.get(holdKey(id), &h)
	if _, err := tx.usable(h.Layer); err != nil {
		tx.release(id, reason{cause: dropped}, tx.env.Now)
		if tx.restamp(); id.Holder != linkHolder {
			r.Holds++
		}
	}
}

// Unname removes the names of a snapshot that has gone (I11). It runs on shard 0.
func (tx *Tx) Unname(gone ids.Snapshot) []Name {
	names := tx.Names(gone, "", "", math.MaxInt)
	for _, n := range names {
		tx.removeName(n)
		tx.State.Recovery.Names++
	}
	return names
}

// RecallFence takes a fence that another shard has (I9).
func (tx *Tx) RecallFence(holder uint32) {
	if tx.shard == 0 {
		tx.fence(tx.HolderID(holder), "another shard had this fence, and shard 0 had lost it")
	}
	tx.Refuse(holder)
}
