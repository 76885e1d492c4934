package sandbox

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Place is what a holder claims to have got from an open.
type Place struct {
	Sandbox    ids.Sandbox
	Holder     ids.Holder
	Generation uint64
	Receipt    *schema.Receipt // of that open, or nil
}

// isWriter compares only the holders' numbers, because a salvage gives each holder a new ID.
func isWriter(box schema.Sandbox, holder ids.Holder, generation uint64) bool {
	writer, none := ids.ParseHolder(box.Writer)
	isHolder := none == nil && writer.Number == holder.Number
	return isHolder && box.Generation == generation
}

// restore makes a lost open again (S2).
func restore(tx *catalog.Tx, receipt *schema.Receipt) {
	if receipt != nil {
		tx.Restore(*receipt)
	}
}

// Close frees the writer's place, if a generation still has it. It ends no hold.
// A lost open is restored first, so that no late copy of its receipt or of its request takes the place again.
func Close(tx *catalog.Tx, p Place) {
	restore(tx, p.Receipt)
	if box, found := tx.Sandbox(p.Sandbox.Serial); found && isWriter(box, p.Holder, p.Generation) {
		tx.FreePlace(box)
	}
}

// CloseUnused is Close for an open whose caller may never have learnt its generation. A checkpoint since
// the open's sequence shows that it has, and the place then stays.
func CloseUnused(tx *catalog.Tx, p Place, sequence uint64) {
	if box, _ := tx.Sandbox(p.Sandbox.Serial); box.Sequence == sequence {
		Close(tx, p)
	}
}

// RestOnClose makes the answer to a Close wait until the bucket has the close.
func RestOnClose(tx *catalog.Tx, p Place) {
	tx.RestsOn(tx.LastWrite())
	if box, _ := tx.Sandbox(p.Sandbox.Serial); box.Generation < p.Generation {
		tx.RestsOnItself() // A deposed group knows none of its successors' opens.
	}
}

// Confirm refuses a place that is lost for good. Otherwise its answer waits until the open is shipped. The place
// is then promised, unless it is from before an unfinished doubt, in which a later open may still be restored (S5).
func Confirm(tx *catalog.Tx, p Place) (provisional bool, err error) {
	restore(tx, p.Receipt)
	box, err := Live(&tx.View, p.Sandbox, nil)
	if err == nil && isWriter(box, p.Holder, p.Generation) {
		return confirmWriter(tx, p)
	}
	needsReceipt := err == nil && p.Receipt == nil
	if needsReceipt && tx.MayRegainPlace(box, p.Generation) {
		return true, nil
	}
	tx.RestsOnItself() // The rival may be provisional too.
	return false, schema.SandboxTaken
}

func confirmWriter(tx *catalog.Tx, p Place) (provisional bool, err error) {
	if err := tx.AdmitHolder(p.Holder); err != nil {
		return false, err
	}
	tx.RestOnPlace(p.Generation, catalog.Caller{Durable: true})
	if tx.State.Spares(p.Generation) {
		return true, nil
	}
	if p.Generation < tx.State.Doubt.Group {
		tx.RestsOnItself() // The end of the doubt must be shipped too.
	}
	return false, nil
}
