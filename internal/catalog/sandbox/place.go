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
}

// isWriter compares only the holders' numbers, because a salvage gives each holder a new ID.
func isWriter(box schema.Sandbox, holder ids.Holder, generation uint64) bool {
	writer, none := ids.ParseHolder(box.Writer)
	isHolder := none == nil && writer.Number == holder.Number
	return isHolder && box.Generation == generation
}

// Close frees the writer's place, if a generation still has it. It ends no hold.
func Close(tx *catalog.Tx, p Place) {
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

// Confirm refuses a place that has ended.
func Confirm(tx *catalog.Tx, p Place) error {
	box, err := Live(&tx.View, p.Sandbox, nil)
	if err == nil && isWriter(box, p.Holder, p.Generation) {
		tx.RestsOn(p.Generation)
		return tx.AdmitHolder(p.Holder)
	}
	tx.RestsOnItself() // A deposed group knows none of its successors' opens.
	return schema.SandboxTaken
}
