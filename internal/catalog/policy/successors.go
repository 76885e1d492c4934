package policy

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A volume that has not named itself can go on as another writer: when its agent is upgraded, or when its host has
// opened its last checkpoint a second time. So does every volume whose last checkpoint is from before writers had rows.
// Whatever its holder publishes after its last head, while it still holds that, may thus be its own next checkpoint.
// The writers of those snapshots are its successors, and a listing counts it as open for as long as any of them is.

// mostSuccessors bounds a row. The last ones stay, since a volume releases its hold just after its next checkpoint.
const mostSuccessors = 64

// isNamed reports whether a snapshot's writer has named itself.
func isNamed(origin schema.Origin) bool { return origin.Began != 0 && origin.Uploaded == 0 }

// noteSuccession makes the writer of a move a successor of those that it may have come from, and reports whether there are any.
func noteSuccession(tx *schema.Tx, move schema.Move) (succeeds bool) {
	for _, id := range writersAt(tx, move) {
		w, found := tx.Writer(id)
		if !found || id == move.Writer || w.Head != move.From || w.Named && !isFormerRowOf(tx, id, move) {
			continue
		}
		w.Holder = cmp.Or(w.Holder, move.Holder) // a former snapshot's row begins without one
		if w.Holder != move.Holder {
			continue
		}
		addSuccessor(tx, id, &w, move.Writer, move.To)
		putWriter(tx, id, w)
		succeeds = true
	}
	return succeeds
}

// isFormerRowOf reports whether a row is that of a former snapshot of the writer that moves.
func isFormerRowOf(tx *schema.Tx, id uint64, move schema.Move) bool {
	s, found := firstSnapshot(&tx.View, move.From)
	return found && id == FormerID(s.ID) && s.Origin.Writer == move.Writer
}

// writersAt returns the writers that hold the layer from which a move is, or are closing there. A former snapshot gets a row for that.
func writersAt(tx *schema.Tx, move schema.Move) (writers []uint64) {
	for _, closing := range tx.ClosingsAt(move.From, mostSuccessors) {
		writers = append(writers, closing.Writer)
	}
	holder, err := ids.ParseHolder(move.Holder)
	if err != nil {
		return writers
	}
	hold, held := UploadHold(&tx.View, holder.Number, move.From)
	if !held {
		return writers
	}
	var writer schema.Pointer
	if tx.Get(schema.WritersHoldKey(hold.ID.Serial), &writer) {
		writers = append(writers, writer.To)
	}
	if id, w, found := formerRow(&tx.View, hold); found {
		putWriter(tx, id, w)
		writers = append(writers, id)
	}
	return writers
}

// addSuccessor gives the row of writer own, which the caller must write, a successor. If that has no row here, it is abroad: at head, unless that is zero.
func addSuccessor(tx *schema.Tx, own uint64, w *schema.Writer, id uint64, head ids.Layer) {
	if slices.Contains(w.Successors, id) {
		return
	}
	successor, found := tx.Writer(id)
	if !found {
		successor = schema.Writer{First: tx.State.NextSerial(), Holder: w.Holder, Head: head, Abroad: true}
	}
	// A search may have found a stand-in for the very writer as which that then goes on. Two rows must not keep each other.
	if slices.Contains(successor.Successors, own) {
		successor.Abroad = !tx.WasLastHere(successor)
		putWriter(tx, id, successor)
		return
	}
	successor.Snapshots++
	putWriter(tx, id, successor)
	w.Successors = append(w.Successors, id)
	if len(w.Successors) > mostSuccessors {
		dropSuccessors(tx, w.Successors[:1])
		w.Successors = w.Successors[1:]
	}
}

// addSuccessors is addSuccessor for those of which another shard has told.
func addSuccessors(tx *schema.Tx, own uint64, w *schema.Writer, successors []uint64) {
	for _, id := range successors {
		addSuccessor(tx, own, w, id, ids.Layer{})
	}
}

// WithEndedSuccessors returns a move as it is reported. That of a writer that has ended includes the endings of its successors
// where those are known here, since no other shard may remember them. It then has no head, because that may not be the last.
func WithEndedSuccessors(v *schema.View, move schema.Move) schema.Move {
	successors := move.Successors
	move.Successors = nil
	for _, id := range successors {
		successor, found := v.Writer(id)
		if !found || successor.Abroad || v.WasLastHere(successor) { // the latter's row lasts, or its ending is reported later
			move.Successors = append(move.Successors, id)
			continue
		}
		move.From = ids.Layer{}
		move.Closed = max(move.Closed, successor.Closed)
		move.Successors = append(move.Successors, successor.Successors...)
	}
	return move
}

// dropSuccessors is for successors that a row no longer has.
func dropSuccessors(tx *schema.Tx, successors []uint64) {
	for _, id := range successors {
		if successor, found := tx.Writer(id); found {
			successor.Snapshots--
			putWriter(tx, id, successor)
		}
	}
}
