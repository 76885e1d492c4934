package policy

import (
	"cmp"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Writers that overlap each keep their own last snapshots, so retention must know when a writer has ended. A volume
// holds its last checkpoint until it is closed. So a writer is open while it has the hold under which it uploaded its
// last snapshot, and closes by releasing that. A fence that disowns the host closes nothing: the host was not the rightful
// writer, whose snapshots then count by their dates alone. Package retention has the order that follows from this.
//
// A host replaces a hold that has ended, or that its shard has not confirmed in time, by a pin of the layer. So such a pin by
// the same holder is as good as the hold of the upload. A pin of the snapshot is not, since that is how another volume begins.

// NoteWriter brings the writer's row up to date for a new snapshot, before ListSnapshot counts that.
func NoteWriter(tx *schema.Tx, s schema.Snapshot, serial uint64, req Publication) {
	id := s.Origin.Writer
	if id == 0 {
		return
	}
	w, found := tx.Writer(id)
	if !found && req.CopyOf != nil && req.CopyOf.Writer.Holder == "" {
		return // the original's shard knows nothing about its writer; see IsRecentCopy
	}
	if !found {
		w = firstRow(&tx.View, s, req)
		w.First = serial
	} else if w.Hold.Serial == 0 && w.Base.Serial == 0 { // a successor's row begins without one
		w.Base = firstRow(&tx.View, s, req).Base
	}
	w.Named = isNamed(s.Origin)
	var move schema.Move
	switch hold := req.Holdings.Head; {
	case req.CopyOf != nil:
		if !found {
			followOriginal(tx, id, &w, req.CopyOf)
		}
	case goesOnUnder(tx, w, hold):
		if !tx.WasLastHere(w) || w.Head != req.Left {
			move = schema.Move{Writer: id, From: req.Left, To: s.Head, Holder: req.Holdings.Holder.String()}
		}
		w.Head = s.Head
		w.Holder = req.Holdings.Holder.String()
		openUnder(tx, id, &w, hold)
	}
	tx.PutRow(schema.WriterKey(id), &w)
	if move.From.Serial != 0 {
		noteArrival(tx, serial, move)
	}
}

// noteArrival records that a writer has come from another shard, or may have taken over from another writer.
func noteArrival(tx *schema.Tx, serial uint64, move schema.Move) {
	if move.From.Shard != tx.Shard {
		tx.PutRow(schema.MoveKey(serial), &move)
	} else if !noteSuccession(tx, move) {
		return
	}
	w, _ := tx.Writer(move.Writer)
	w.Shared = true
	putWriter(tx, move.Writer, w)
}

// openUnder makes a writer open for as long as a hold lasts.
func openUnder(tx *schema.Tx, id uint64, w *schema.Writer, hold schema.Hold) {
	w.Abroad = false
	dropSuccessors(tx, w.Successors) // it has gone on itself
	w.Successors = nil
	changeHold(tx, id, w, hold.ID)
}

// changeHold is openUnder for a writer that has not gone on, and has another hold on its head.
func changeHold(tx *schema.Tx, id uint64, w *schema.Writer, hold ids.Hold) {
	w.Hold = hold
	w.Closed = 0
	w.Closing = false
	tx.PutRow(schema.WritersHoldKey(hold.Serial), &schema.Pointer{To: id})
}

// NoteLayerPin opens a writer again if its holder has pinned its head after the end of its hold.
func NoteLayerPin(tx *schema.Tx, hold ids.Hold, layer ids.Layer) {
	s, _ := firstSnapshot(&tx.View, layer)
	w, found := tx.Writer(s.Origin.Writer)
	if !found || !tx.WasLastHere(w) || w.Head != layer || w.Hold.Holder != hold.Holder || tx.IsOpen(w) {
		return
	}
	changeHold(tx, s.Origin.Writer, &w, hold)
	putWriter(tx, s.Origin.Writer, w)
}

// replacementOf returns a hold that may have taken the place of one that has ended.
func replacementOf(v *schema.View, ended schema.Hold) (_ schema.Hold, found bool) {
	const limit = 10_000 // it comes after those of the checkpoint's forks
	return layerHold(v, ended.ID.Holder, ended.Layer, limit)
}

// firstRow returns the row of a writer that is new to this shard.
func firstRow(v *schema.View, s schema.Snapshot, req Publication) schema.Writer {
	if req.CopyOf != nil {
		return req.CopyOf.Writer
	}
	return schema.Writer{Holder: req.Holdings.Holder.String(), Base: cmp.Or(req.Base, PublishedAncestor(v, s.Head)), Head: s.Head}
}

// UploadHold returns the hold under which a holder has uploaded a layer, or one that may have replaced that.
func UploadHold(v *schema.View, holder uint32, layer ids.Layer) (_ schema.Hold, found bool) {
	return layerHold(v, holder, layer, mostHolds)
}

// layerHold returns a holder's oldest hold on a layer that is not from the pin of a snapshot. It looks at up to limit holds.
func layerHold(v *schema.View, holder uint32, layer ids.Layer, limit int) (_ schema.Hold, found bool) {
	if holder == schema.LinkHolder {
		return schema.Hold{}, false
	}
	holds := schema.Table(schema.TableHeld).Serial(layer.Serial)
	for _, key := range v.Keys(holds, holds.End(), limit) {
		hold := schema.Hold{ID: ids.Hold{Shard: v.Shard, Holder: holder, Serial: key.LastSerial()}}
		if v.Get(schema.HoldKey(hold.ID), &hold) && hold.Snapshot == 0 {
			return hold, true
		}
	}
	return schema.Hold{}, false
}

// goesOnUnder reports whether a hold is one under which a writer has uploaded a later snapshot than its last.
func goesOnUnder(tx *schema.Tx, w schema.Writer, hold schema.Hold) bool {
	// The hold on its last head may have been replaced since this upload.
	later := hold.ID.Serial > w.Hold.Serial || tx.WasLastHere(w) && hold.Layer.Serial > w.Head.Serial
	if !later || hold.Snapshot != 0 {
		return false
	}
	return tx.Has(schema.HoldKey(hold.ID)) && !tx.Has(schema.WritersHoldKey(hold.ID.Serial))
}

// PublishedAncestor returns the nearest layer below a head that has had a snapshot, or is on another shard.
func PublishedAncestor(v *schema.View, head ids.Layer) ids.Layer {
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

// A HoldEnd is the way in which a hold has ended. It says until when a writer under that hold counts as open.
type HoldEnd int

const (
	Released  HoldEnd = iota // until now
	TakenAway                // until its agent has had the time to take another, if it has named itself
	Disowned                 // never; its snapshots count by their dates
)

// timeToPinAgain is over twice the time between an agent's checks of its holds.
const timeToPinAgain = 10 * time.Minute

// EndWritersHold notes that a hold has been deleted, which may be a writer's.
func EndWritersHold(tx *schema.Tx, hold schema.Hold, how HoldEnd) {
	if hold.Snapshot != 0 || hold.ID.Holder == schema.LinkHolder {
		return
	}
	closes := how != Disowned
	if closes {
		noteEndOfHold(tx, hold)
	}
	if id, w, found := formerRow(&tx.View, hold); found && closes {
		if replacement, replaced := replacementOf(&tx.View, hold); replaced {
			w.Hold = replacement.ID
		} else {
			w.Hold = hold.ID
			beginClosing(tx, id, &w, how)
		}
		putWriter(tx, id, w)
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
	replacement, replaced := replacementOf(&tx.View, hold)
	if replaced && !w.Abroad && !tx.Has(schema.WritersHoldKey(replacement.ID.Serial)) {
		changeHold(tx, writer.To, &w, replacement.ID)
	} else if closes {
		beginClosing(tx, writer.To, &w, how)
	}
	putWriter(tx, writer.To, w)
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
	latest := reached + tx.Env.Window
	switch {
	case knowsNoOtherClock(tx):
		return latest // this one may always have been slow
	case now < reached && reached == tx.Env.StoreTime:
		return reached + storePrecision
	}
	return min(max(now, reached), latest)
}

func knowsNoOtherClock(tx *schema.Tx) bool {
	return tx.Env.StoreTime == 0 && tx.State.Cache.ConfirmedStart == 0
}

// countForWriter adds a snapshot to its writer's count, or takes it away.
func countForWriter(tx *schema.Tx, s *schema.Snapshot, change int64) {
	id := s.Origin.Writer
	former := IsFormer(&tx.View, s)
	if former {
		id = FormerID(s.ID)
	}
	w, found := tx.Writer(id)
	if former { // only the snapshot leads from a hold to such a row
		w.Hold = ids.Hold{}
	}
	if found {
		w.Snapshots += change
		putWriter(tx, id, w)
	}
}

// putWriter writes a writer's row, or deletes it if it is no longer needed. If other shards
// must be told of its ending first, the report keeps the row, since they may ask meanwhile.
func putWriter(tx *schema.Tx, id uint64, w schema.Writer) {
	needed := w.Snapshots > 0 || tx.IsOpen(w) || w.Shared && w.Closing
	if !needed && w.Shared && tx.WasLastHere(w) {
		tx.PutRow(schema.MoveKey(w.Hold.Serial), &schema.Move{Writer: id, From: w.Head, Closed: w.Closed, Successors: w.Successors})
		w.Snapshots++
		needed = true
	}
	if needed {
		tx.PutRow(schema.WriterKey(id), &w)
		return
	}
	tx.DeleteRow(schema.WriterKey(id))
	dropSuccessors(tx, w.Successors)
}
