package recovery

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// When an operator gives up a layer, its shard drops everything that rests on it (I13):
//
//  1. It condemns the layer's descendants, and deletes their snapshots (DropDescendants).
//  2. It ends the holds on those layers (EndHolds).
//  3. It has shard 0 remove those snapshots' names (NamedSnapshots).
//  4. It tells each shard that has a link to one of those layers (DyingAbroad). That shard gives up its link, and takes the same steps (DropLink).
//
// Meanwhile the shard grants nothing on those chains (schema.View.Whole). It deletes nothing
// until it is resumed, so a VM that has lost its hold can still be saved.

// giveUp begins the drop of a layer or link.
func giveUp(tx *catalog.Tx, l schema.Layer) {
	tx.NoteStop(schema.PausedByAcceptedLoss)
	tx.State.Drop.UnderWay = true
	tx.State.Drop.Version = tx.NewSerial()
	drop(tx, l)
}

// drop condemns a layer or link, and queues it for step 1. A layer's object may be there, so it is
// deleted like any other, after its children's (I7).
func drop(tx *catalog.Tx, l schema.Layer) {
	if !l.IsLink {
		l.End = &schema.End{Why: schema.Reason{Cause: schema.CauseDropped}}
		tx.State.Drop.Layers++
	}
	tx.CondemnRow(l, tx.Env.Now)
	tx.PutKey(schema.Table(schema.TableLost).Serial(l.ID.Serial))
}

// HasDescendantsToDrop reports whether step 1 has work.
func HasDescendantsToDrop(v *schema.View) bool { return v.Count(schema.Table(schema.TableLost), 1) > 0 }

// DropDescendants takes step 1 for about limit rows, and returns the snapshots that it has deleted.
func DropDescendants(tx *catalog.Tx, limit int) (dropped []ids.Snapshot) {
	for _, lost := range tx.Keys(schema.Table(schema.TableLost), schema.Table(schema.TableLost).End(), limit) {
		var references []schema.Reference
		for _, kind := range schema.StoredKinds {
			for _, by := range tx.Referrers(lost.LastSerial(), kind, 0, limit-len(references)) {
				references = append(references, schema.Reference{Layer: lost.LastSerial(), Kind: kind, By: by})
			}
		}
		for _, r := range references {
			switch r.Kind {
			case schema.ByHead:
				dropped = append(dropped, dropSnapshot(tx, r.By))
			case schema.ByTrash:
				tx.DropTrashed(r.By)
			case schema.BySandbox:
				tx.MarkSandboxLost(r.By)
			case schema.ByChild:
				if child, found := tx.LayerOrLink(r.By); found {
					drop(tx, child)
				}
			}
			tx.DeleteReference(r) // A damaged row must not keep the drop going for ever.
			if tx.Spent() {
				return dropped
			}
		}
		if len(references) == limit {
			break
		}
		tx.DeleteRow(lost)
		limit -= len(references)
	}
	return dropped
}

func dropSnapshot(tx *catalog.Tx, serial uint64) ids.Snapshot {
	id := ids.Snapshot{Shard: tx.Shard, Serial: serial}
	s, _ := tx.Snapshot(id)
	if tx.IsSandboxHead(s) {
		tx.MarkSandboxLost(s.Checkpoint.Sandbox)
	}
	if s.Intent != 0 {
		tx.PutKey(schema.Table(schema.TableLostNamed).Serial(serial))
	}
	tx.DropSnapshot(id)
	tx.State.Drop.Snapshots++
	return id
}

// DroppedHolds reads up to limit holds from a key on, or from the first if that is nil. It returns those
// whose layers are dropped, and the key to go on from, which is nil at the end.
func DroppedHolds(v *schema.View, from schema.Key, limit int) (found []schema.Hold, next schema.Key) {
	if from == nil {
		from = schema.Table(schema.TableHold)
	}
	keys := v.Keys(from, schema.Table(schema.TableHold).End(), limit)
	for _, k := range keys {
		h := schema.Hold{ID: ids.Hold{Shard: v.Shard, Holder: k.HolderAt(1), Serial: k.LastSerial()}}
		live := v.Get(k, &h)
		if live && isOnDropped(v, h) {
			found = append(found, h)
		}
	}
	if len(keys) == limit {
		next = keys[limit-1].Tag(0)
	}
	return found, next
}

func isOnDropped(v *schema.View, h schema.Hold) bool {
	if !h.IsOnLink() {
		return v.IsDropped(h.Layer.Serial)
	}
	_, err := v.HeldRow(h)
	return err == schema.LayerCondemned // Nothing else condemns a link that has a hold.
}

// EndHolds takes step 2 for what DroppedHolds has found, and reports whether it has got through all of it.
func EndHolds(tx *catalog.Tx, holds []schema.Hold) (all bool) {
	for _, h := range holds {
		if tx.Spent() {
			return false
		}
		if !tx.HasHold(h.ID) {
			continue
		}
		tx.ReleaseHold(h.ID, schema.Reason{Cause: schema.CauseDropped}, tx.Env.Now)
		if h.ID.Holder == schema.LinkHolder {
			tx.PutKey(dyingAbroadKey(catalog.LinkPin{Parent: h.Layer, Token: h.Token}))
		} else {
			tx.State.Drop.Holds++
		}
	}
	return true
}

// NamedSnapshots lists up to limit of the dropped snapshots that may still have names.
func NamedSnapshots(v *schema.View, limit int) (named []ids.Snapshot) {
	for _, k := range v.Keys(schema.Table(schema.TableLostNamed), schema.Table(schema.TableLostNamed).End(), limit) {
		named = append(named, ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()})
	}
	return named
}

// NoteUnnamed ends step 3 for some snapshots.
func NoteUnnamed(tx *catalog.Tx, snapshots []ids.Snapshot) {
	for _, id := range snapshots {
		tx.DeleteRow(schema.Table(schema.TableLostNamed).Serial(id.Serial))
	}
}

func dyingAbroadKey(pin catalog.LinkPin) schema.Key {
	return schema.Table(schema.TableDyingAbroad).Serial(pin.Parent.Serial).Token(pin.Token)
}

// DyingAbroad lists the links to dropped layers, whose children must be deleted first (I7). It
// begins after a pin, unless that is zero.
func DyingAbroad(v *schema.View, after catalog.LinkPin, limit int) (links []catalog.LinkPin) {
	for _, k := range v.Keys(dyingAbroadKey(after).Tag(0), schema.Table(schema.TableDyingAbroad).End(), limit) {
		links = append(links, catalog.LinkPin{Parent: v.LayerID(k.SerialAt(1)), Token: k.TokenAt(1 + 8)})
	}
	return links
}

// DropLink gives up the link to a parent that its own shard has dropped. It reports whether the parent must
// stay: while the link's children wait for their deletion, and while a VM may be reading a child that this shard has lost.
func DropLink(tx *catalog.Tx, parent ids.Layer) (parentStays bool) {
	link, found := tx.LinkTo(parent)
	switch {
	case !found:
	case tx.Referenced(link.ID.Serial):
		giveUp(tx, link)
	default:
		tx.CondemnRow(link, tx.Env.Now)
	}
	mayHaveLost := tx.State.MayLackHolds() || tx.State.InDoubt()
	if mayHaveLost || tx.Count(schema.DyingToKey(parent), 1) > 0 {
		return true
	}
	tx.RestsOnItself() // A history that has been deposed may lack the link (I15).
	return false
}

// NoteUnlinked lets a dropped layer go, once a link's shard has said that it need not stay.
func NoteUnlinked(tx *catalog.Tx, link catalog.LinkPin) { tx.DeleteRow(dyingAbroadKey(link)) }

// FinishDrop records that all four steps have been taken, unless more has been given up since they began.
func FinishDrop(tx *catalog.Tx, version uint64) {
	if tx.State.Drop.Version == version {
		tx.State.Drop.UnderWay = false
	}
}

// PinOfLink returns the pin of the pending or live link to a parent on another shard.
func PinOfLink(v *schema.View, parent ids.Layer) (catalog.LinkPin, bool) {
	link, found := v.LinkTo(parent)
	return catalog.LinkPin{Parent: parent, Token: link.Token}, found
}
