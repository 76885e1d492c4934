package policy

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Writers that overlap each keep their own last snapshots, so retention must know when a writer has ended. A volume
// holds its last checkpoint until it is closed. So a writer is open while it has the hold under which it uploaded its
// last snapshot, and closes by releasing that. A fence closes nothing: it says that the host was not the rightful
// writer, whose snapshots then count by their dates alone. Package retention has the order that follows from this.

// NoteWriter brings the writer's row up to date for a new snapshot, before ListSnapshot counts that.
func NoteWriter(tx *schema.Tx, s schema.Snapshot, serial uint64, req Publication) {
	id := s.Origin.Writer
	if id == 0 {
		return
	}
	w, found := tx.Writer(id)
	if !found {
		w = firstRow(&tx.View, s, req)
		w.First = serial
	}
	switch hold := req.Holdings.Head; {
	case req.CopyOf != nil:
		followOriginal(tx, &w, req.CopyOf)
	case goesOnUnder(tx, w, hold):
		w.Head = s.Head
		w.Holder = req.Holdings.Holder.String()
		w.Hold = hold.ID
		w.Closed = 0
		w.Abroad = false
		tx.PutRow(schema.WritersHoldKey(hold.ID.Serial), &schema.Pointer{To: id})
	}
	tx.PutRow(schema.WriterKey(id), &w)
}

// firstRow returns the row of a writer that is new to this shard.
func firstRow(v *schema.View, s schema.Snapshot, req Publication) schema.Writer {
	if req.CopyOf != nil {
		return req.CopyOf.Writer
	}
	return schema.Writer{Holder: req.Holdings.Holder.String(), Base: cmp.Or(req.Base, publishedAncestor(v, s.Head)), Head: s.Head}
}

// followOriginal adds to a writer's row what the shard of a copy's original has said about it.
func followOriginal(tx *schema.Tx, w *schema.Writer, original *Original) {
	w.Closed = max(w.Closed, original.Writer.Closed)
	if !original.WriterIsOpen || tx.IsOpen(*w) {
		return
	}
	w.Head = original.Writer.Head
	w.Abroad = w.Head.Shard != tx.Shard
	if !w.Abroad { // it has closed since
		w.Closed = closingTime(tx)
	}
}

// EndAbroad notes that a writer is no longer open on the shard of a head. If that shard
// has forgotten it, and so cannot say when it closed, it counts as open until now.
func EndAbroad(tx *schema.Tx, id uint64, head ids.Layer, closed int64, forgotten bool) {
	w, _ := tx.Writer(id)
	if !w.Abroad || w.Head != head {
		return
	}
	w.Abroad = false
	w.Closed = closed
	if forgotten {
		w.Closed = closingTime(tx)
	}
	putWriter(tx, id, w)
}

// goesOnUnder reports whether a hold is one under which a writer has uploaded a later snapshot than its last.
func goesOnUnder(tx *schema.Tx, w schema.Writer, hold schema.Hold) bool {
	if hold.ID.Serial <= w.Hold.Serial || hold.Snapshot != 0 {
		return false
	}
	return tx.Has(schema.HoldKey(hold.ID)) && !tx.Has(schema.WritersHoldKey(hold.ID.Serial))
}

// publishedAncestor returns the nearest layer below a head that has had a snapshot, or is on another shard.
func publishedAncestor(v *schema.View, head ids.Layer) ids.Layer {
	l, _ := v.LayerOrLink(head.Serial)
	for depth := 0; l.ParentRow != 0 && depth <= schema.MaxDepth; depth++ {
		parent := l.Parent
		l, _ = v.LayerOrLink(l.ParentRow)
		if l.IsLink || l.Published != 0 {
			return parent
		}
	}
	return ids.Layer{}
}

// EndWritersHold notes that a hold has been deleted, which may be a writer's. If closes is set, the writer counts as open until now.
func EndWritersHold(tx *schema.Tx, hold schema.Hold, closes bool) {
	if hold.Snapshot != 0 || hold.ID.Holder == schema.LinkHolder {
		return
	}
	if !hold.HasHome && closes {
		closeFormerWriter(tx, hold)
	}
	var writer schema.Pointer
	found := tx.Get(schema.WritersHoldKey(hold.ID.Serial), &writer)
	if !found {
		return
	}
	tx.DeleteRow(schema.WritersHoldKey(hold.ID.Serial))
	w, found := tx.Writer(writer.To)
	if !found || w.Hold.Serial != hold.ID.Serial {
		return
	}
	if closes {
		w.Closed = closingTime(tx)
	}
	putWriter(tx, writer.To, w)
}

// A snapshot of format 8 names no writer, and neither does its hold. It counts as a writer of its
// own, which is open while its publisher has such a hold on its head, and gets a row when it closes.

// writerOf returns the key of the row of a snapshot's writer, or 0.
func writerOf(s *schema.Snapshot) uint64 {
	if s.Origin == (schema.Origin{}) && s.PublishedBy != "" {
		return WriterID("", s.ID.String())
	}
	return s.Origin.Writer
}

// FormerWriter reports whether the writer of a snapshot of format 8 is open, and when it closed, or 0.
func FormerWriter(v *schema.View, s schema.Snapshot, publisher ids.Holder) (open bool, closed int64) {
	w, _ := v.Writer(writerOf(&s))
	holds, _ := HoldsOn(v, publisher.Number, s.Head)
	return len(holds) > 0 && !holds[0].HasHome && holds[0].Snapshot == 0, w.Closed
}

func closeFormerWriter(tx *schema.Tx, hold schema.Hold) {
	s, found := firstSnapshot(&tx.View, hold.Layer)
	if found && s.Origin == (schema.Origin{}) && writerOf(&s) != 0 {
		putWriter(tx, writerOf(&s), schema.Writer{Snapshots: 1, Closed: closingTime(tx)})
	}
}

// closingTime returns the present, for a request that has no token. If the node's clock is in doubt, it
// returns the latest time that any clock has, but does not let a fast node have a snapshot kept for years.
func closingTime(tx *schema.Tx) int64 {
	now := tx.Env.Now
	carried := tx.State.Cache.ConfirmedStart + tx.Env.Uptime
	if max(now-carried, carried-now) <= clockTolerance {
		return now
	}
	reached := max(carried, tx.State.Reached(tx.Env.Window), tx.Env.StoreTime)
	return min(max(now, reached), reached+tx.Env.Window)
}

// countForWriter adds a snapshot to its writer's count, or takes it away.
func countForWriter(tx *schema.Tx, s *schema.Snapshot, change int64) {
	id := writerOf(s)
	w, found := tx.Writer(id)
	if found && s.ID.Serial >= w.First {
		w.Snapshots += change
		putWriter(tx, id, w)
	}
}

// putWriter writes a writer's row, or deletes it if it is no longer needed.
func putWriter(tx *schema.Tx, id uint64, w schema.Writer) {
	if w.Snapshots > 0 || tx.IsOpen(w) {
		tx.PutRow(schema.WriterKey(id), &w)
	} else {
		tx.DeleteRow(schema.WriterKey(id))
	}
}
