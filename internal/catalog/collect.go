package catalog

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/ids"
)

// dropped is the incremental mark: a layer is proposed in the decision that
// drops a reference to it.
func (tx *Tx) dropped(serial uint64, why reason) {
	if !tx.env.FullMarkOnly {
		tx.propose(serial, why)
	}
}

// propose promises nothing: a proposal may be stale or plain wrong.
func (tx *Tx) propose(serial uint64, why reason) (place uint64) {
	return tx.enqueue(tableProposed, serial, why)
}

// A Proposal is a layer or link that may be garbage.
type Proposal struct {
	queued
	keep bool
}

// Proposals reads the queue of proposals. It notes those that have a
// reference, which spares the arbiter their reads. That shortcut can only
// keep, and dropping that reference will propose the layer again.
func (c Committed) Proposals(span Span, limit int) []Proposal {
	var proposals []Proposal
	for _, q := range c.queue(tableProposed, span, limit) {
		proposals = append(proposals, Proposal{q, c.referenced(q.serial)})
	}
	return proposals
}

// Condemn is the fence. It checks again that each proposed layer has no
// reference, and condemns it in the same decision: a grant that came before
// has protected it, and one that comes after is refused (I5). While the
// collector is paused it does nothing, and returns false.
func (tx *Tx) Condemn(proposals []Proposal) bool {
	if tx.State.Paused != "" {
		return false
	}
	for _, p := range proposals {
		tx.remove(in(tableProposed).serial(p.place))
		if p.keep {
			continue
		}
		if l, found := tx.row(p.serial); found && l.State.usable() && !tx.referenced(p.serial) {
			l.end = &end{why: p.why}
			tx.condemn(l)
		} else if l.end != nil && p.why.cause != marked && p.why != l.end.why {
			l.end.why = p.why // a stale proposal got there before that of the last reference
			tx.putLayer(l)
		}
	}
	return true
}

func (tx *Tx) condemn(l Layer) {
	l.State, l.above = Condemned, ""
	tx.putLayer(l)
	if l.isLink {
		tx.remove(linkToKey(l.Parent))
		tx.enqueue(tableDyingLink, l.ID.Serial, reason{})
	} else {
		tx.enqueue(tableCondemned, l.ID.Serial, reason{})
	}
}

// A Doomed is the proof that a layer's condemnation is committed. The store
// deletes nothing else, and only Committed.Doomed makes one (I6).
type Doomed struct {
	queued
	shard ids.Shard
}

// Layer returns the layer whose object may be deleted.
func (d Doomed) Layer() ids.Layer { return ids.Layer{Shard: d.shard, Serial: d.serial} }

// Doomed reads the delete queue. It is empty while the collector is paused.
func (c Committed) Doomed(span Span, limit int) []Doomed {
	entries := c.queue(tableCondemned, span, limit)
	if len(entries) == 0 || c.State().Paused != "" {
		return nil
	}
	var doomed []Doomed
	for _, q := range entries {
		// The row is the authority, not the queue. It is in another state if
		// the deletion was confirmed between the two reads.
		if l, found := c.row(q.serial); found && l.State == Condemned {
			doomed = append(doomed, Doomed{q, c.shard})
		}
	}
	if c.err != nil {
		return nil
	}
	return doomed
}

// Confirm records that the store has deleted these layers. Only now does each
// stop keeping its parent, which is proposed in turn (I7).
func (tx *Tx) Confirm(gone []Doomed) {
	var buried tombstones
	for _, d := range gone {
		l, found := tx.row(d.serial)
		if !tx.dequeue(tableCondemned, d.queued) || !found || l.State != Condemned {
			continue
		}
		if !l.stray {
			if l.end != nil {
				l.end.at = tx.env.Now
			}
			if l.keeps != 0 {
				tx.remove(childKey(l.keeps, d.serial))
				tx.propose(l.keeps, reason{cause: childDeleted, serial: d.serial})
			}
			n := &tx.State.Counts
			n.Layers, n.Bytes = n.Layers-1, n.Bytes-l.Spec.Size
			n.DeletedLayers, n.DeletedBytes = n.DeletedLayers+1, n.DeletedBytes+l.Spec.Size
		}
		l.State = Deleted
		tx.putLayer(l)
		buried.layers = append(buried.layers, d.serial)
	}
	if len(buried.layers) > 0 {
		tx.bury(buried)
	}
}

// Adopt condemns an object that has no row, or only a tombstone, as a stray
// that counts against no parent. It leaves alone a serial that this shard has
// yet to issue, and everything while the collector is paused.
func (tx *Tx) Adopt(id ids.Layer) {
	l, found := tx.row(id.Serial)
	if found && l.State != Deleted || id.Serial >= tx.State.nextSerial || tx.State.Paused != "" {
		return
	}
	l.stray = true
	tx.condemn(l)
}

// ReportLost pauses the collector if a layer is still sealed, when the store
// has said, after it was sealed, that its object is missing or wrong. Such a
// loss means a bug or an intruder, and more deletion could only add to it.
func (tx *Tx) ReportLost(id ids.Layer) (lost bool) {
	l, err := tx.Layer(id)
	if err != nil || l.State != Sealed {
		return false
	}
	if !tx.State.Recovery.Walked() { // it was deleted in commits that are lost
		tx.drop(l)
		return false
	}
	tx.Pause(fmt.Sprintf("alarm: the object of sealed layer %v is missing or damaged; run tidemark fsck", id))
	return true
}

// Pause stops condemning and deleting. The first reason stands.
func (tx *Tx) Pause(reason string) {
	if tx.State.Paused == "" {
		tx.State.Paused = reason
	}
}

// Resume undoes Pause.
func (tx *Tx) Resume() { tx.State.Paused = "" }

// tombstones are deleted rows that are kept for a window, so that a late
// request is told "deleted" and not "unknown". They are also the record of
// deletions; see record.go.
type tombstones struct {
	layers, snapshots []uint64
	at                int64
}

func (t *tombstones) fields(c *codec) {
	serial := func(n *uint64, c *codec) { number(c, n) }
	list(c, &t.layers, serial)
	list(c, &t.snapshots, serial)
	if c.optional(t.at != 0) {
		number(c, &t.at)
	}
}

func (tx *Tx) bury(t tombstones) {
	t.at = tx.env.Now
	due := uint64(tx.State.Horizon + tx.env.Window)
	tx.put(in(tableTombstone).serial(due).serial(tx.newSerial()), &t)
}

// Forget drops about limit tombstones that have been due for some
// milliseconds, and reports whether there may be more.
func (tx *Tx) Forget(limit int, overdue int64) (more bool) {
	var keys []key
	var due []tombstones
	through := max(uint64(max(tx.State.Horizon-overdue, 0)), tx.State.forgottenTo)
	from, to := in(tableTombstone).serial(tx.State.forgottenTo), in(tableTombstone).serial(through)
	tx.scan(from, to, limit, func(k key, data []byte) {
		var t tombstones
		tx.decode(k, data, &t)
		keys, due = append(keys, slices.Clone(k)), append(due, t)
	})
	for i, t := range due {
		tx.remove(keys[i])
		tx.State.forgottenTo = keys[i].serialAt(1)
		for _, serial := range t.snapshots {
			tx.remove(snapshotKey(serial))
		}
		for _, serial := range t.layers {
			// It may have been adopted as a stray since.
			if l, found := tx.row(serial); found && l.State == Deleted {
				tx.remove(layerKey(serial))
			}
		}
		if limit -= len(t.layers) + len(t.snapshots); limit <= 0 {
			return true
		}
	}
	return false
}
