package policy

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A writer is open on one shard, but may have snapshots on others: its chain moves, and a squash puts a copy anywhere. Its
// rows on those shards say that it is abroad. It counts as open there until a listing has found that it has ended.
//
// A writer releases its hold both when it is closed and when it has moved, and the report of a move may be late. So it counts as
// open after a release until every other shard has been asked for its moves. Until then, the row says that it is closing.
//
// A shard that has gone back in time may have lost the checkpoint that allowed a release, here or on another shard. Its resume waits until
// such volumes are saved or given up. So no closing is finished before every shard is resumed, and it then counts as of the last resume.
//
// Before the shard on which it has ended forgets it, that shard tells all the others how it ended. A
// writer that no shard remembers all the same counts as having closed at that listing, which keeps more. If it has
// not named itself, it may have gone on as another writer, so the listing first searches its holder's volumes.

// ShareWriter notes that a snapshot has a copy on another shard. A writer from before the upgrade gets a row for that, if it is open.
func ShareWriter(tx *schema.Tx, s schema.Snapshot, publisher ids.Holder) {
	id := WriterOfCopy(s.ID, s.Origin)
	w, found := tx.Writer(id)
	if !found {
		hold, open := UploadHold(&tx.View, publisher.Number, s.Head)
		if !open || !IsFormer(&tx.View, &s) || !goesOnUnder(tx, w, hold) {
			return
		}
		w = schema.Writer{First: tx.State.NextSerial(), Holder: publisher.String(), Head: s.Head, Named: isNamed(s.Origin)}
		openUnder(tx, id, &w, hold)
	}
	w.Shared = true
	putWriter(tx, id, w)
}

// followOriginal completes the new row of a copy's writer. A row that was here before is kept up to
// date by reports and listings, and what the original's shard says may be older than that.
func followOriginal(tx *schema.Tx, id uint64, w *schema.Writer, original *Original) {
	head := w.Head
	w.Abroad = original.WriterIsOpen
	addSuccessors(tx, id, w, original.WriterSuccessors)
	if !w.Abroad || head.Serial == 0 || head.Shard != tx.Shard {
		return
	}
	holder, _ := ids.ParseHolder(original.Writer.Holder)
	if hold, found := UploadHold(&tx.View, holder.Number, head); found && goesOnUnder(tx, *w, hold) {
		openUnder(tx, id, w, hold) // the original is from before writers had rows
	}
}

// WriterOf returns the row of a snapshot's writer, or nil if it has none, or is older than that.
func WriterOf(v *schema.View, s schema.Snapshot) *schema.Writer {
	if w, found := v.Writer(s.Origin.Writer); found && s.ID.Serial >= w.First {
		return &w
	}
	return nil
}

// RecallWriter gives a writer a row again, before one of its snapshots comes back from its reserve. It may
// have gone on since it had the old row, so it is abroad until a listing has found out how it ended.
func RecallWriter(tx *schema.Tx, id uint64, old *schema.Writer) {
	if old == nil || tx.Has(schema.WriterKey(id)) {
		return
	}
	w := schema.Writer{First: old.First, Holder: old.Holder, Base: old.Base, Head: old.Head, Named: old.Named, Abroad: true}
	addSuccessors(tx, id, &w, old.Successors)
	tx.PutRow(schema.WriterKey(id), &w)
}

// NoteMove applies another shard's report. A writer that moves releases its hold here, and that must not be taken for its closing.
func NoteMove(tx *schema.Tx, move schema.Move) {
	w, found := tx.Writer(move.Writer)
	switch {
	case found && move.To.Serial != 0 && w.Head == move.From:
		if tx.WasLastHere(w) {
			noteClose(tx, w.Hold.Holder)
		}
		w.Head = move.To
		w.Abroad = true
		w.Closing = false
		dropSuccessors(tx, w.Successors) // it has gone on itself
		w.Successors = nil
		putWriter(tx, move.Writer, w)
	case move.To.Serial != 0:
		noteSuccession(tx, move)
	case found && !tx.WasLastHere(w):
		w.Head = move.From
		w.Abroad = false
		w.Closed = move.Closed
		addSuccessors(tx, move.Writer, &w, move.Successors)
		putWriter(tx, move.Writer, w)
	}
}

// beginClosing notes in a row, which the caller must write, that a writer has released its last hold here.
func beginClosing(tx *schema.Tx, id uint64, w *schema.Writer, how HoldEnd) {
	w.Closed = closingTime(tx)
	if how == TakenAway && w.Named { // a script that names no writer ends its own holds with the operator's command
		w.Closed += timeToPinAgain.Milliseconds()
	}
	inDoubt := tx.State.Shards > 1 || tx.State.Recovery.NotResumed()
	if inDoubt && !w.Abroad && (w.Snapshots > 0 || w.Shared) {
		w.Closing = true
		closing := schema.Closing{Writer: id, Head: w.Head}
		tx.PutRow(closing.Key(), &closing)
	}
}

// resumes takes the place of a holder's number in the row for the last resume. That of AnyHolder also grows in plain use.
const resumes = 1<<32 - 1

// NoteResume records the end of a recovery. It is the close of the volumes that were given up, whose holders are not known.
func NoteResume(tx *schema.Tx) {
	at := closingTime(tx)
	if knowsNoOtherClock(tx) { // that time is then up to a window ahead, which would postpone the closes on all shards
		at = min(at, tx.Env.Now)
	}
	noteCloseAt(tx, AnyHolder, at)
	noteCloseAt(tx, resumes, at)
}

// LastResume returns a time that is not before the end of the shard's last recovery, or 0.
func LastResume(v *schema.View) int64 { return v.LastClose(resumes) }

// FinishClosing is for a closing that began before all other shards were asked for their moves. Those must be noted first.
// The latest of those shards' answers for LastResume is othersResumed.
func FinishClosing(tx *schema.Tx, closing schema.Closing, othersResumed int64) {
	if tx.State.Recovery.NotResumed() {
		return
	}
	tx.DeleteRow(closing.Key())
	if w, _ := tx.Writer(closing.Writer); w.Closing && w.Head == closing.Head {
		w.Closing = false
		w.Closed = max(w.Closed, othersResumed, LastResume(&tx.View))
		putWriter(tx, closing.Writer, w)
	}
}

// ForgetMove is for a move that has been reported.
func ForgetMove(tx *schema.Tx, serial uint64) {
	var move schema.Move
	found := tx.Get(schema.MoveKey(serial), &move)
	tx.DeleteRow(schema.MoveKey(serial))
	if !found || move.To.Serial != 0 {
		return
	}
	w, _ := tx.Writer(move.Writer)
	w.Snapshots--
	if w.Snapshots == 0 && w.Hold.Serial == serial { // nothing has happened since the report
		w.Shared = false
	}
	putWriter(tx, move.Writer, w)
}

// A Sighting is what the shard on which a writer has last published says about it. It is zero if no shard remembers the writer.
// It has no Head, and is open, if a shard has not answered, or if the writer is closing. It has no
// Head, and a time of closing, if only shards that have been told of its ending remember it.
type Sighting struct {
	Head   ids.Layer
	Open   bool
	Closed int64

	Successors []uint64
}

// NoteSighting brings the row of a writer that is abroad up to date, unless its Head has changed since it was looked for.
func NoteSighting(tx *schema.Tx, id uint64, lookedFrom ids.Layer, seen Sighting) {
	w, _ := tx.Writer(id)
	if !w.Abroad || w.Head != lookedFrom {
		return
	}
	w.Abroad = seen.Open
	if seen.Head.Serial == 0 {
		w.Head.Serial = 0 // it may not be the last
		w.Closed = cmp.Or(seen.Closed, closingTime(tx))
	} else {
		w.Head = seen.Head
		w.Closed = seen.Closed
	}
	if !seen.Open {
		addSuccessors(tx, id, &w, seen.Successors)
	}
	putWriter(tx, id, w)
}
