package catalog

import (
	"bytes"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// An early open gives its holder the writer's place, and that can be lost like a hold. This file
// says what an answer that shows a place waits for, and gives a lost place back (S1, S2).

// RestOnPlace says what an answer that shows a generation waits for. It returns the stamp with which that is shipped.
func (tx *Tx) RestOnPlace(generation uint64, caller Caller) (stamp uint64) {
	stamp = generation
	if generation < tx.State.Doubt.Group { // It may have been restored, and is then newer than its serial.
		stamp = max(stamp, tx.State.Shipping.Restored)
	}
	tx.restOnGrant(stamp, caller)
	return stamp
}

// GivePlace makes an open's holder the writer. The sandbox keeps its stamp, so the next open does not wait for this one.
func (tx *Tx) GivePlace(box schema.Sandbox, o schema.Opening) {
	box.Generation = o.Generation
	box.Writer = o.Writer
	tx.PutRowKeepingStamp(schema.SandboxKey(box.ID.Serial), &box)
	tx.State.Shipping.Hold = tx.State.NextSerial()
}

// FreePlace leaves a sandbox with no writer. It keeps the stamp too.
func (tx *Tx) FreePlace(box schema.Sandbox) {
	box.Writer = ""
	tx.PutRowKeepingStamp(schema.SandboxKey(box.ID.Serial), &box)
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
