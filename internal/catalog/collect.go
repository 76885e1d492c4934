package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/ids"
)

// dropped is the incremental mark: a layer is proposed in the decision that
// drops a reference to it.
func (tx *Tx) dropped(serial uint64, why reason, since int64) {
	if !tx.env.FullMarkOnly {
		tx.propose(serial, why, since)
	}
}

// propose promises nothing: a proposal may be stale or plain wrong.
func (tx *Tx) propose(serial uint64, why reason, since int64) (place uint64) {
	return tx.enqueue(tableProposed, serial, why, since)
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
		keep := c.referenced(q.serial)
		if !keep {
			c.has(layerKey(q.serial)) // so that Condemn finds it cached
		}
		proposals = append(proposals, Proposal{q, keep})
	}
	return proposals
}

// Condemn is the fence. It checks again that each proposed layer has no
// reference, and condemns it in the same decision: a grant that came before
// has protected it, and one that comes after is refused (I5). While the
// collector is paused, or the shard is still searching for lost commits, it does
// nothing, and returns false.
func (tx *Tx) Condemn(proposals []Proposal) bool {
	if tx.State.Ownership.Searching {
		return false
	}
	if tx.State.WhyPaused() != "" {
		return false
	}
	for _, p := range proposals {
		tx.remove(in(tableProposed).serial(p.place))
		if p.keep {
			continue
		}
		if l, found := tx.row(p.serial); found && l.State.usable() && !tx.referenced(p.serial) {
			l.end = &end{why: p.why}
			tx.condemn(l, p.since)
		} else if l.end != nil && p.why.cause != marked && p.why != l.end.why {
			l.end.why = p.why // a stale proposal got there before that of the last reference
			tx.putLayer(l)
		}
	}
	return true
}

// condemn queues a layer or a link for deletion. It stops keeping its parent, which
// is proposed in turn, so that one write of the record can cover a whole chain (I5).
func (tx *Tx) condemn(l Layer, since int64) {
	l.State = Condemned
	l.above = ""
	if l.isLink {
		tx.remove(linkToKey(l.Parent))
		tx.mark(dyingToKey(l.Parent).serial(l.ID.Serial))
		tx.unmarkMissing(l.Parent)
		tx.enqueue(tableDyingLink, l.ID.Serial, reason{}, since)
		tx.putLayer(l)
		return
	}
	tx.unmarkMissing(l.ID)
	place := tx.enqueue(tableCondemned, l.ID.Serial, reason{}, since)
	if !l.stray {
		l.end.place = place
	}
	tx.putLayer(l)
	if !l.stray && l.keeps != 0 {
		tx.remove(childKey(l.keeps, l.ID.Serial))
		tx.mark(dyingChildKey(l.keeps, l.ID.Serial))
		tx.propose(l.keeps, reason{cause: childDeleted, serial: l.ID.Serial}, since)
	}
}

// A Doomed is the proof that a layer may be deleted: its condemnation is committed
// and has reached the ownership record, and its children are gone. The store deletes
// nothing else, and only Committed makes one (I6, I7, I15).
type Doomed struct {
	queued
	shard   ids.Shard
	parent  uint64
	objects int
}

func doom(l Layer, q queued) Doomed {
	d := Doomed{queued: q, shard: l.ID.Shard, parent: l.keeps}
	if !l.stray {
		d.objects = l.Spec.Objects()
	}
	return d
}

// Layer returns the layer whose object may be deleted.
func (d Doomed) Layer() ids.Layer { return ids.Layer{Shard: d.shard, Serial: d.serial} }

// A DoomedPage is a part of the delete queue.
type DoomedPage struct {
	Doomed []Doomed
	// Last is the place of the last entry that was read, or 0. Entries that wait
	// for their children are passed over; DoomedParents brings them back.
	Last uint64
	// Uncovered says that the next entry, whose place is Next, waits for a write of the record.
	Uncovered bool
	Next      uint64
}

// Doomed reads the delete queue. It is empty while the collector is paused.
func (c Committed) Doomed(covered Covered, span Span, limit int) (page DoomedPage) {
	entries := c.queue(tableCondemned, span, limit)
	if len(entries) == 0 || c.paused() {
		return DoomedPage{}
	}
	for _, q := range entries {
		if !covered.Covers(q.place) {
			page.Uncovered = true
			page.Next = q.place
			break
		}
		page.Last = q.place
		if l, found := c.row(q.serial); found && c.deletable(l) {
			page.Doomed = append(page.Doomed, doom(l, q))
		}
	}
	if c.err != nil {
		return DoomedPage{}
	}
	return page
}

// DoomedParents returns the parents that were waiting only for these deletions.
func (c Committed) DoomedParents(covered Covered, deleted []Doomed) []Doomed {
	if len(deleted) == 0 || c.paused() {
		return nil
	}
	var parents []Doomed
	for _, child := range deleted {
		if child.parent == 0 {
			continue
		}
		l, found := c.row(child.parent)
		if found && l.end != nil && !l.isLink && !l.stray && covered.Covers(l.end.place) && c.deletable(l) {
			parents = append(parents, doom(l, queued{place: l.end.place, serial: l.ID.Serial}))
		}
	}
	if c.err != nil {
		return nil
	}
	return parents
}

func (c Committed) paused() bool {
	state := c.State()
	return state.WhyPaused() != ""
}

// deletable goes by the row and not by the queue, which was read a moment earlier.
// A condemned layer can get no new child, so the answer cannot go out of date.
func (c Committed) deletable(l Layer) bool {
	return l.State == Condemned && c.count(in(tableDyingChild).serial(l.ID.Serial), 1) == 0
}

// Confirm records that the store has deleted these layers. Only now may their
// parents be deleted (I7).
func (tx *Tx) Confirm(gone []Doomed) {
	var buried tombstones
	for _, d := range gone {
		l, found := tx.row(d.serial)
		queued := tx.dequeue(tableCondemned, d.queued)
		if !queued || !found || l.State != Condemned {
			continue
		}
		if !l.stray {
			l.end.at = tx.env.Now
			if l.keeps != 0 {
				tx.remove(dyingChildKey(l.keeps, d.serial))
			}
			tx.uncountLayer(&l)
			tx.State.Counts.DeletedLayers++
			tx.State.Counts.DeletedBytes += l.storedBytes()
		}
		l.State = Deleted
		tx.putLayer(l)
		buried.layers = append(buried.layers, d.serial)
	}
	if len(buried.layers) > 0 {
		tx.bury(buried)
	}
}

// Pause stops condemning and deleting, for an alarm. The first alarm's reason stands.
func (tx *Tx) Pause(reason string) {
	if s := tx.State; s.Paused == s.operatorsPause {
		s.addPause(reason)
	}
}

// PauseForOperator stops condemning and deleting, for an operator. The first reason stands.
func (tx *Tx) PauseForOperator(reason string) {
	s := tx.State
	s.operatorsPause = cmp.Or(s.operatorsPause, reason)
	s.Paused = cmp.Or(s.Paused, reason)
}

// addPause keeps the earlier reasons, since whoever ends one of them ends all.
func (s *State) addPause(reason string) {
	if s.Paused == "" {
		s.Paused = reason
	} else if !strings.Contains(s.Paused, reason) {
		s.Paused = reason + "; before that, " + s.Paused
	}
}

// PausedTwice reports whether both an operator and an alarm have stopped deletion.
// Whoever ends the operator's pause, perhaps a script, may not know of the alarm.
func (s *State) PausedTwice() bool {
	return s.operatorsPause != "" && (s.Paused != s.operatorsPause || s.Losses.Alarms > 0)
}

// Resume undoes Pause, and ends the alarms for missing objects.
func (tx *Tx) Resume() {
	tx.State.Paused = ""
	tx.State.operatorsPause = ""
	tx.dismissAlarms()
}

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

// dueTombstones reads up to limit lists of tombstones that have been due for some milliseconds.
func (v *View) dueTombstones(state *State, limit int, overdue int64) (keys []key, due []tombstones) {
	through := max(uint64(max(state.Horizon-overdue, 0)), state.forgottenTo)
	from := in(tableTombstone).serial(state.forgottenTo)
	to := in(tableTombstone).serial(through)
	v.scan(from, to, limit, func(k key, data []byte) {
		var t tombstones
		v.decode(k, data, &t)
		keys = append(keys, slices.Clone(k))
		due = append(due, t)
	})
	return keys, due
}

// PrepareForget is PreparePin for Forget.
func (c Committed) PrepareForget(limit int, overdue int64) {
	state := c.State()
	_, due := c.dueTombstones(&state, limit, overdue)
	for _, t := range due {
		for _, serial := range t.layers {
			c.has(layerKey(serial))
		}
		limit -= len(t.layers) + len(t.snapshots)
		if limit <= 0 {
			return
		}
	}
}

// Forget drops about limit tombstones that have been due for some
// milliseconds, and reports whether there may be more.
func (tx *Tx) Forget(limit int, overdue int64) (more bool) {
	keys, due := tx.dueTombstones(tx.State, limit, overdue)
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
