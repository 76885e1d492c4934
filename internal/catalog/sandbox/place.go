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

// Confirm refuses a place that is lost for good. A place is provisional if a receipt, which the request lacks, may yet restore it (S2).
func Confirm(tx *catalog.Tx, p Place) (provisional bool, err error) {
	restore(tx, p.Receipt)
	box, err := Live(&tx.View, p.Sandbox, nil)
	if err == nil && isWriter(box, p.Holder, p.Generation) {
		tx.RestOnPlace(p.Generation)
		return false, tx.AdmitHolder(p.Holder)
	}
	needsReceipt := err == nil && p.Receipt == nil
	if needsReceipt && tx.MayRegainPlace(box, p.Generation) {
		return true, nil
	}
	tx.RestsOnItself() // A deposed group knows none of its successors' opens.
	return false, schema.SandboxTaken
}
