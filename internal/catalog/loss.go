package catalog

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// Absence proves nothing (I13). When the catalog and the bucket disagree, the shard
// only notes it, and nothing is dropped or deleted until an operator accepts the loss.
//
// An object that has no row is *unaccounted for*, unless this history issued its ID.
// A sealed layer whose object cannot be found is *missing*, and so is a link's parent
// that its own shard cannot serve.

// ErrMissing decides nothing, because the object may be seen again.
var ErrMissing = errors.New("a layer of this chain has been missing since a restore or a forced start; see tidemark status")

// Losses counts the findings that wait for an operator.
type Losses struct {
	// Missing layers were found during recovery, which expects some. They and
	// their descendants get no new reference.
	Missing int64
	// Alarms are missing layers that were found at any other time. They mean a
	// bug or an intruder, so deletion stops while there is one.
	Alarms    int64
	lastAlarm ids.Layer

	Unaccounted, UnaccountedBytes int64
}

func (l *Losses) fields(c *codec) {
	number(c, &l.Missing)
	number(c, &l.Alarms)
	layerID(&l.lastAlarm, c)
	number(c, &l.Unaccounted)
	number(c, &l.UnaccountedBytes)
}

// A finding is a row of tableMissing or tableUnaccounted.
type finding struct {
	foundAt uint64 // a serial, so that an operator accepts only what was shown
	size    int64
	alarm   bool
	damaged bool // its bytes could not be read, so a HEAD cannot clear it
}

func (f *finding) fields(c *codec) {
	number(c, &f.foundAt)
	number(c, &f.size)
	c.flags(&f.alarm, &f.damaged)
}

// NoteObject takes an object that the store has, and that had no row or only a
// tombstone. If this history issued its ID, its layer was deleted and an upload has
// landed late, so it is condemned as a stray. Any other object is unaccounted for.
func (tx *Tx) NoteObject(id ids.Layer, size int64) (unaccounted bool) {
	l, found := tx.row(id.Serial)
	switch {
	case found && l.State != Deleted:
		return false
	case found || tx.wasIssued(id.Serial):
		if tx.State.WhyPaused() == "" {
			tx.adopt(l)
		}
		return false
	case !tx.Unaccounted(id):
		tx.put(unaccountedKey(id.Serial), &finding{foundAt: tx.newSerial(), size: size})
		tx.State.Losses.Unaccounted++
		tx.State.Losses.UnaccountedBytes += size
	}
	return true
}

// adopt condemns an object as a stray, which counts against no parent.
func (tx *Tx) adopt(l Layer) {
	l.stray = true
	tx.condemn(l, tx.env.Now)
}

// Unaccounted reports whether an object is already known to be unaccounted for.
func (v *View) Unaccounted(id ids.Layer) bool { return v.has(unaccountedKey(id.Serial)) }

// ReportMissing takes the store's word that a layer's object is not there. It
// reports whether the layer is still sealed, so that the object should be.
func (tx *Tx) ReportMissing(id ids.Layer) bool { return tx.report(id, finding{}) }

// ReportLost is ReportMissing for an object whose bytes are wrong or cannot be read.
func (tx *Tx) ReportLost(id ids.Layer) bool { return tx.report(id, finding{damaged: true}) }

func (tx *Tx) report(id ids.Layer, f finding) bool {
	l, err := tx.sealed(id)
	if err != nil {
		return false
	}
	f.size = l.Spec.Size
	f.alarm = tx.State.Recovery.Walked()
	tx.markMissing(id, f)
	return true
}

func (tx *Tx) markMissing(id ids.Layer, f finding) {
	var known finding
	if tx.get(missingKey(id), &known) {
		// What recovery has found stays as it is. If the object comes back with
		// wrong bytes, the scrub raises an alarm then.
		if !known.alarm || f.alarm && (known.damaged || !f.damaged) {
			return
		}
		tx.unmarkMissing(id)
	}
	f.foundAt = tx.newSerial()
	tx.put(missingKey(id), &f)
	*tx.State.Losses.countOf(f)++
	if f.alarm {
		tx.State.Losses.lastAlarm = id
	} else {
		tx.restamp() // links to its descendants must hear of it
	}
}

func (l *Losses) countOf(f finding) *int64 {
	if f.alarm {
		return &l.Alarms
	}
	return &l.Missing
}

func (tx *Tx) unmarkMissing(id ids.Layer) {
	var f finding
	if tx.State.Losses.Missing+tx.State.Losses.Alarms > 0 && tx.get(missingKey(id), &f) {
		tx.remove(missingKey(id))
		*tx.State.Losses.countOf(f)--
	}
}

// ReportSeen takes the news that a missing layer's object has been seen.
func (tx *Tx) ReportSeen(id ids.Layer) {
	if !tx.Damaged(id) {
		tx.unmarkMissing(id)
	}
}

// ReportIntact takes the news that a layer's bytes have been read, and are right.
func (tx *Tx) ReportIntact(id ids.Layer) { tx.unmarkMissing(id) }

// Damaged reports whether a layer is missing because its bytes could not be read.
func (v *View) Damaged(id ids.Layer) bool {
	var f finding
	return v.get(missingKey(id), &f) && f.damaged
}

// MissingLayers lists the missing layers that come after one, other shards' too.
func (v *View) MissingLayers(after ids.Layer, limit int) (missing []ids.Layer) {
	for _, k := range v.keys(missingKey(after).tag(0), in(tableMissing).end(), limit) {
		missing = append(missing, ids.Layer{Shard: k.shardAt(1), Serial: k.lastSerial()})
	}
	return missing
}

// Whole reports whether no layer of a chain has been missing since a recovery, or has
// just been given up. It reads the chain only while the shard may have such a layer.
func (v *View) Whole(s *State, head ids.Layer) bool {
	if s.Losses.Missing == 0 && !s.Recovery.Unsettled() {
		return true
	}
	for serial := head.Serial; serial != 0; {
		l, found := v.row(serial)
		id := l.ID
		if l.isLink {
			id = l.Parent
		}
		var f finding
		if !found || !l.State.usable() || v.get(missingKey(id), &f) && !f.alarm {
			return false
		}
		serial = l.keeps
	}
	return true
}

// whole keeps a chain with a missing layer from getting a new reference.
func (tx *Tx) whole(head ids.Layer) error {
	if !tx.Whole(tx.State, head) {
		return ErrMissing
	}
	return nil
}

// alarm says why missing layers have stopped deletion, if they have.
func (l *Losses) alarm() string {
	if l.Alarms == 0 {
		return ""
	}
	return fmt.Sprintf("alarm: the objects of sealed layers are missing or damaged (%d of them, lately %v); run tidemark fsck", l.Alarms, l.lastAlarm)
}

// dismissAlarms forgets the alarms, which the next look at the bucket may raise again.
func (tx *Tx) dismissAlarms() {
	const page = 1024
	for after := (ids.Layer{}); tx.State.Losses.Alarms > 0; {
		missing := tx.MissingLayers(after, page)
		if len(missing) == 0 {
			return
		}
		for _, id := range missing {
			var f finding
			if tx.get(missingKey(id), &f) && f.alarm {
				tx.unmarkMissing(id)
			}
		}
		after = missing[len(missing)-1]
	}
}

// FoundBefore returns the serial with which an operator can accept the findings so far.
// It is 0 while another history may be using the same serials. It is also 0 until the
// shard is settled, since old disks may have marked links whose parents are whole again.
func (s *State) FoundBefore() uint64 {
	if s.Serving() != nil || s.Recovery.Unsettled() {
		return 0
	}
	return s.NextSerial()
}

// Showed reports whether a FoundBefore is certainly this history's, which its block proves (I14).
// Another history's could cover findings that the operator has never seen.
func (s *State) Showed(foundBefore uint64) bool { return BlockOf(foundBefore) == s.serials.block() }

// AcceptLoss gives up the findings that were made before a serial, among about limit
// from a key on. A missing layer is dropped with all that rests on it, and an object
// that is unaccounted for is condemned. It returns where to go on, or nil at the end.
func (tx *Tx) AcceptLoss(before uint64, from []byte, limit int) (next []byte) {
	if len(from) == 0 {
		from = in(tableMissing)
	}
	table := from[0]
	if table != tableMissing && table != tableUnaccounted {
		return nil
	}
	keys := tx.keys(from, in(table).end(), limit)
	for _, k := range keys {
		var f finding
		if !tx.get(k, &f) || f.foundAt >= before {
			continue
		}
		if table == tableMissing {
			tx.giveUp(ids.Layer{Shard: k.shardAt(1), Serial: k.lastSerial()})
			continue
		}
		tx.remove(k)
		tx.State.Losses.Unaccounted--
		tx.State.Losses.UnaccountedBytes -= f.size
		if l, found := tx.row(k.lastSerial()); !found {
			tx.adopt(l)
		}
	}
	switch {
	case len(keys) == limit:
		return keys[limit-1].tag(0)
	case table == tableMissing:
		return in(tableUnaccounted)
	}
	return nil
}

// MissingAfter says whether AcceptLoss would go on among the missing layers, and after which.
func MissingAfter(from []byte) (after ids.Layer, missing bool) {
	if len(from) == 0 {
		return ids.Layer{}, true
	}
	return ids.Layer{Shard: key(from).shardAt(1), Serial: key(from).serialAt(1 + 2)}, from[0] == tableMissing
}

// giveUp drops a missing layer, or the link to it. The shard grants nothing until
// its passes have dropped what rests on that, and deletes nothing until it is resumed.
func (tx *Tx) giveUp(id ids.Layer) {
	tx.unmarkMissing(id)
	if !tx.State.Recovery.Unsettled() {
		tx.unsettle(walked, acceptedPause)
	}
	if link, found := tx.linkTo(id); found {
		tx.condemn(link, tx.env.Now)
		tx.lose(link.ID.Serial)
	} else if l, err := tx.usable(id); err == nil {
		tx.drop(l)
	}
}
