package recovery

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// These run in a salvage, on rows that no node has yet (B15).

// BeginSalvage makes the rows a new history, whose counter begins at a serial in a block of its own (I14).
func BeginSalvage(tx *catalog.Tx, firstSerial uint64) {
	s := tx.State
	if s.Serials.IssuedTo != 0 {
		tx.PutRow(schema.IssuedKey(s.Serials.Block()), &schema.Pointer{To: s.Serials.IssuedTo})
	}
	tx.SkipTo(firstSerial)
	// It has no floor until its first leader reserves a block, since the lost commits may have sealed layers above the old one (L5).
	s.Serials = schema.Serials{Next: firstSerial + 1}
	s.Ownership = schema.Ownership{Founded: true, Number: s.Ownership.Number}
	s.Shipping = schema.Shipping{Below: s.Serials.Next}
	s.Doubt = schema.Doubt{Group: firstSerial, Others: s.Doubt.Others} // The pause takes the place of any doubt.
	s.Mode = schema.ModeServing
	s.Mark.After = 0
	s.Reconcile.After = 0
}

// MarkSalvaged pauses deletion until an operator has accepted that the shard has gone back in time (I12).
func MarkSalvaged(tx *catalog.Tx) {
	operatorsPause := tx.State.Pauses.Operator
	tx.State.Pauses = schema.Pauses{}
	InheritPauses(tx, operatorsPause, true)
}

// NoteMissingAtSalvage records that a layer, or a link's parent, cannot be served. A salvage expects
// some, so this raises no alarm.
func NoteMissingAtSalvage(tx *catalog.Tx, id ids.Layer, f schema.Finding) {
	tx.UnmarkMissing(id)
	f.FoundAt = tx.NewSerial()
	tx.PutRow(schema.MissingKey(id), &f)
	tx.State.Losses.Missing++
}
