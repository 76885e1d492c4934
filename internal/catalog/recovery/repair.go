package recovery

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/names"
	"github.com/tidemark/tidemark/internal/catalog/registry"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Repair goes in rounds, in each of which every shard makes one pass, until a whole round
// changes nothing (I12). In a pass, a shard drops everything that depends on a layer whose
// loss an operator has accepted. It also sends the other shards its links' pins, its names'
// intents and its fences again, in case they have lost them. Each step is correct whenever
// it is taken, so shards that have lost nothing go on granting.
// A dropped layer's object stays until the resume. journal/forced-start.md has the cases.

// A pass goes through these tables, in this order.
var repairedTables = []byte{schema.TableLinkTo, schema.TableLost, schema.TableHold, schema.TableIntent, schema.TableNamed, schema.TableFenced}

// A RepairPage is what one step of a pass must tell or ask other shards.
type RepairPage struct {
	Links  []catalog.LinkPin
	Named  []ids.Snapshot
	Intent uint64 // to prepare those snapshots with; it is above any that a deletion has cleared
	Fenced []uint32

	Lost []ids.Snapshot // dropped in this step
	Next []byte         // where the pass goes on, or nil at its end
}

// Repair takes one step of a pass, over about limit rows. It starts at the previous page's Next,
// or at the beginning if that is nil.
func Repair(tx *catalog.Tx, from []byte, limit int) (page RepairPage) {
	if len(from) == 0 {
		from = schema.Table(repairedTables[0])
	}
	NoteGoingBack(tx)
	table := from[0]
	var keys []schema.Key
	// Only a recovering shard can have holds on lost layers.
	if table != schema.TableHold || tx.State.Recovery.Recovering() {
		keys = tx.Keys(from, schema.Table(table).End(), limit)
	}
	if len(keys) == limit {
		page.Next = keys[limit-1].Tag(0)
	} else if i := slices.Index(repairedTables, table); i+1 < len(repairedTables) {
		page.Next = schema.Table(repairedTables[i+1])
	}
	for _, k := range keys {
		switch table {
		case schema.TableLinkTo:
			page.Links = append(page.Links, repairLink(tx, k))
		case schema.TableLost:
			limit -= dropDependents(tx, k.LastSerial(), limit, &page)
			page.Next = schema.Table(schema.TableLost) // The pass stays in this table until it is empty.
		case schema.TableHold:
			repairHold(tx, ids.Hold{Shard: tx.Shard, Holder: k.HolderAt(1), Serial: k.LastSerial()})
		case schema.TableIntent:
			// The snapshot's shard may have forgotten this intent, so its request must start again.
			tx.DeleteRow(k) // Cancelling an intent is always safe.
		case schema.TableNamed:
			id := ids.Snapshot{Shard: k.ShardAt(1), Serial: k.SerialAt(1 + 2)}
			page.Named = append(page.Named, id)
		case schema.TableFenced:
			page.Fenced = append(page.Fenced, k.HolderAt(1))
		}
	}
	page.Named = slices.Compact(page.Named)
	if len(page.Named) > 0 {
		page.Intent = tx.NewSerial()
	}
	return page
}

// repairLink returns a link's pin, with a new token if the old one is from before the shard went
// back in time. The link may have died in the lost commits, and the release of its old hold may
// still be on its way.
func repairLink(tx *catalog.Tx, k schema.Key) catalog.LinkPin {
	link, _ := tx.LinkTo(ids.Layer{Shard: k.ShardAt(1), Serial: k.LastSerial()})
	if link.Token.Serial() < tx.State.Recovery.Before {
		// The horizon bounds what a fast clock can do. If it is far behind, Relink makes up for that.
		return newToken(tx, link, min(tx.LatestTime(), tx.State.Reached(tx.Env.Window)+tx.Env.Window))
	}
	return catalog.LinkPin{Parent: link.Parent, Token: link.Token}
}

func newToken(tx *catalog.Tx, link schema.Layer, date int64) catalog.LinkPin {
	link.Token = ids.LinkTokenAt(date, tx.Shard, tx.NewSerial())
	tx.PutLayer(link)
	noteChange(tx)
	return catalog.LinkPin{Parent: link.Parent, Token: link.Token}
}

// linkOf returns the pending or live link whose present pin this is.
func linkOf(v *schema.View, pin catalog.LinkPin) (schema.Layer, bool) {
	link, found := v.LinkTo(pin.Parent)
	return link, found && link.Token == pin.Token
}

// Relink gives a link a new token for the next pass, because its present one can get no hold.
// The parent's shard judges the token's age, so its present counts and this shard's clock does not.
// Earlier versions give 0 for that.
func Relink(tx *catalog.Tx, pin catalog.LinkPin, parentsPresent int64) {
	if link, current := linkOf(&tx.View, pin); current {
		newToken(tx, link, cmp.Or(parentsPresent, tx.LatestTime()))
	}
}

// NoteParent takes the answer to a link's repeated pin: whether its parent's chain
// is whole. If it is not, the link's descendants get no new reference (I13).
func NoteParent(tx *catalog.Tx, pin catalog.LinkPin, whole bool) {
	link, current := linkOf(&tx.View, pin)
	switch {
	case !current:
	case whole:
		tx.UnmarkMissing(pin.Parent)
	case catalog.Referenced(&tx.View, link.ID.Serial):
		markMissing(tx, pin.Parent, schema.Finding{})
	default:
		tx.CondemnRow(link, tx.Env.Now)
	}
}

// NoteParentGone is NoteParent for a parent that its shard no longer has as a sealed layer. The
// link is given up if an operator has accepted that.
func NoteParentGone(tx *catalog.Tx, pin catalog.LinkPin) {
	_, current := linkOf(&tx.View, pin)
	if f, _ := FindingOf(&tx.View, pin.Parent); current && f.Accepted {
		giveUp(tx, pin.Parent)
	} else {
		NoteParent(tx, pin, false)
	}
}

// PinOfLink returns the pin of the pending or live link to a parent on another shard.
func PinOfLink(v *schema.View, parent ids.Layer) (catalog.LinkPin, bool) {
	link, found := v.LinkTo(parent)
	return catalog.LinkPin{Parent: parent, Token: link.Token}, found
}

// lose queues a layer or link, so that the pass drops whatever depends on it.
func lose(tx *catalog.Tx, serial uint64) {
	tx.PutKey(schema.Table(schema.TableLost).Serial(serial))
	noteChange(tx)
}

// drop condemns a lost layer. Its object may be there, so it is deleted like any other, after its
// children's (I7). The shard is paused until the passes have dropped those too.
func drop(tx *catalog.Tx, l schema.Layer) {
	l.End = &schema.End{Why: schema.Reason{Cause: schema.CauseDropped}}
	tx.CondemnRow(l, tx.Env.Now)
	lose(tx, l.ID.Serial)
	tx.State.Recovery.Layers++
}

// dropDependents drops up to limit snapshots and children of a lost layer, and returns how many.
func dropDependents(tx *catalog.Tx, lost uint64, limit int, page *RepairPage) int {
	references := schema.Table(schema.TableReference).Serial(lost)
	keys := tx.Keys(references, references.End(), limit)
	for _, k := range keys {
		switch k[len(references)] {
		case schema.ByHead:
			id := ids.Snapshot{Shard: tx.Shard, Serial: k.LastSerial()}
			tx.DropSnapshot(id)
			page.Lost = append(page.Lost, id)
			tx.State.Recovery.Snapshots++
			noteChange(tx)
		case schema.ByTrash:
			tx.DropTrashed(k.LastSerial())
		case schema.ByReserve:
			// The migration ends the reserve.
		default:
			if child, found := tx.LayerOrLink(k.LastSerial()); found {
				drop(tx, child)
			}
		}
		tx.DeleteRow(k) // A damaged row must not keep the pass going for ever.
	}
	if len(keys) < limit {
		tx.DeleteRow(schema.Table(schema.TableLost).Serial(lost))
	}
	return len(keys)
}

// repairHold ends a hold whose layer is no longer usable (I3).
func repairHold(tx *catalog.Tx, id ids.Hold) {
	h := schema.Hold{ID: id}
	r := &tx.State.Recovery
	tx.Get(schema.HoldKey(id), &h)
	if _, err := tx.UsableLayer(h.Layer); err != nil {
		tx.ReleaseHold(id, schema.Reason{Cause: schema.CauseDropped}, tx.Env.Now)
		noteChange(tx)
		if id.Holder != schema.LinkHolder {
			r.Holds++
		} else {
			tx.PutKey(dyingAbroadKey(catalog.LinkPin{Parent: h.Layer, Token: h.Token}))
		}
	}
}

func dyingAbroadKey(pin catalog.LinkPin) schema.Key {
	return schema.Table(schema.TableDyingAbroad).Serial(pin.Parent.Serial).Token(pin.Token)
}

// DyingAbroad lists the links to dropped layers, whose children must be deleted first (I7). It
// begins after a pin, unless that is zero.
func DyingAbroad(v *schema.View, after catalog.LinkPin, limit int) (links []LinkHold) {
	for _, k := range v.Keys(dyingAbroadKey(after).Tag(0), schema.Table(schema.TableDyingAbroad).End(), limit) {
		parent := ids.Layer{Shard: v.Shard, Serial: k.SerialAt(1)}
		links = append(links, LinkHold{LinkPin: catalog.LinkPin{Parent: parent, Token: k.TokenAt(1 + 8)}})
	}
	return links
}

// NoteDyingAbroad lets a dropped layer go once the other shard has no link to it, dying or not.
func NoteDyingAbroad(tx *catalog.Tx, old LinkHold, present catalog.LinkPin) {
	if present.Token == (ids.Token{}) {
		tx.DeleteRow(dyingAbroadKey(old.LinkPin))
	}
}

// Unname removes the names of a snapshot that has gone (I11), and returns them. It runs on shard 0.
func Unname(tx *catalog.Tx, gone ids.Snapshot) (removed []schema.Name) {
	for _, n := range names.List(&tx.View, gone, "", "", math.MaxInt) {
		names.Remove(tx, n)
		removed = append(removed, n)
		tx.State.Recovery.Names++
	}
	return removed
}

// RecallFence applies a fence that another shard has, and that this one may have lost (I9).
func RecallFence(tx *catalog.Tx, holder uint32) {
	if tx.Shard == 0 {
		tx.RecordFence(registry.HolderID(tx, holder), "another shard had this fence, and shard 0 had lost it")
	}
	tx.Refuse(holder)
}
