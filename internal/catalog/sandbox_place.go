package catalog

import "github.com/tidemark/tidemark/internal/catalog/schema"

// Every answer about a writer's place waits for the bucket (S1), so no place is ever lost.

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
