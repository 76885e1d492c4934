package catalog

import (
	"bytes"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Every answer about a writer's place waits for the bucket (S1). A leader of the last release answers
// opens early, so during an upgrade a place can still be lost. This file gives such a place back (S2).

// RestOnPlace makes an answer that shows a generation wait until that is shipped.
func (tx *Tx) RestOnPlace(generation uint64) {
	tx.RestsOn(generation)
	if generation < tx.State.Doubt.Group { // It may have been restored, and is then newer than its serial.
		tx.RestsOn(tx.State.Shipping.Restored)
	}
}

// GivePlace makes an open's holder the writer.
func (tx *Tx) GivePlace(box schema.Sandbox, o schema.Opening) {
	box.Generation = o.Generation
	box.Writer = o.Writer
	tx.PutRow(schema.SandboxKey(box.ID.Serial), &box)
}

// FreePlace leaves a sandbox with no writer.
func (tx *Tx) FreePlace(box schema.Sandbox) {
	box.Writer = ""
	tx.PutRow(schema.SandboxKey(box.ID.Serial), &box)
}

// ShowPlace records that a forwarded open has got its hold. Its caller may hear of the place only once that is shipped.
func (tx *Tx) ShowPlace(open schema.RecordID) {
	rec, _ := tx.Token(open)
	if rec.AwaitsHold {
		rec.AwaitsHold = false
		rec.ShownStamp = tx.Stamp()
		tx.PutToken(open, rec)
	}
	tx.RestsOn(rec.ShownStamp)
}

// FreeUnshownPlace is for a forwarded open whose token has expired on the other shard. If nobody has heard of its place,
// nobody would close it.
func (tx *Tx) FreeUnshownPlace(open schema.RecordID) {
	rec, _ := tx.Token(open)
	if !rec.AwaitsHold {
		return
	}
	if box, _ := tx.Sandbox(rec.Opening.Sandbox); box.Generation == rec.Opening.Generation && box.Sequence == rec.Opening.Sequence {
		tx.FreePlace(box)
	}
}

// MayRegainPlace reports whether a generation may be that of a lost open, which no later one has overtaken.
func (tx *Tx) MayRegainPlace(box schema.Sandbox, generation uint64) bool {
	if box.Stage != schema.SandboxLive || generation <= box.Generation {
		return false
	}
	return lostInThisDoubt(&tx.View, tx.State, generation)
}

// restorePlace is the part of Restore that is only for an open. If somebody has saved
// a checkpoint meanwhile, the place stays lost, since its writer's files lack that checkpoint.
func (tx *Tx) restorePlace(r schema.Receipt) {
	o := r.Hold.Opening
	if !lostInThisDoubt(&tx.View, tx.State, o.Generation) {
		return
	}
	if tx.Has(schema.Table(schema.TableFenced).Holder(r.Hold.ID.Holder)) {
		return
	}
	if o.Layer.Shard != tx.Shard {
		tx.restoreForward(r.Hold)
	}
	box, found := tx.Sandbox(o.Sandbox)
	unchanged := found && box.Sequence == o.Sequence
	if unchanged && tx.MayRegainPlace(box, o.Generation) {
		tx.GivePlace(box, o)
		tx.State.Shipping.Restored = tx.State.NextSerial()
	}
}

// restoreForward brings back the record of an open whose hold is on another shard.
func (tx *Tx) restoreForward(lost schema.Hold) {
	if _, rec := tx.ownRecord(lost.Token, lost.ID.Holder); rec.Opening == lost.Opening {
		return
	}
	to := lost.Opening.Layer.Shard
	tx.PutToken(tx.reclaimToken(lost), schema.TokenRecord{
		Fingerprint: lost.Fingerprint, Holder: lost.ID.Holder, Outcome: schema.OutcomeForwarded, Shard: to, Opening: lost.Opening,
	})
	if visited := bytes.Compare(lost.Token[:], tx.State.ExpiredTo[:]) <= 0; visited { // by ExpireTokens
		tx.PutRow(schema.Table(schema.TableOldForward).Token(lost.Token), &schema.Pointer{To: uint64(to)})
	}
	tx.State.Shipping.Restored = tx.State.NextSerial()
}

// freeSecondPlace frees the place that a late copy of a lost open has taken, and that nobody would close.
func (tx *Tx) freeSecondPlace(first, second schema.Opening) {
	if second.Generation == 0 || second.Generation == first.Generation {
		return
	}
	if box, _ := tx.Sandbox(second.Sandbox); box.Generation == second.Generation {
		tx.FreePlace(box)
	}
}
