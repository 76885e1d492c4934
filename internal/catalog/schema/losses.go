package schema

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// ErrMissing is not a final answer, because the object may be seen again.
var ErrMissing = errors.New("a layer of this chain is missing or damaged, or a reader has said so and it is being checked; see tidemark status")

// Losses counts the findings that wait for an operator.
type Losses struct {
	// Missing layers were found by a salvage, which expects some, or an operator has
	// dismissed their alarm. A salvage's, and their descendants, get no new reference.
	Missing int64
	// Alarms are missing layers that were found at any other time. They mean a
	// bug or an intruder, so deletion stops while there is one.
	Alarms    int64
	LastAlarm ids.Layer

	Unaccounted, UnaccountedBytes int64
}

func (l *Losses) fields(c *codec) {
	number(c, &l.Missing)
	number(c, &l.Alarms)
	layerID(&l.LastAlarm, c)
	number(c, &l.Unaccounted)
	number(c, &l.UnaccountedBytes)
}

// A Finding is a row of TableMissing or TableUnaccounted.
type Finding struct {
	FoundAt uint64 // a serial, so that an operator accepts only what was shown
	Size    int64
	Alarm   bool
	Damaged bool // its bytes could not be read, so a HEAD cannot clear it
	// Unanswered says that the store kept failing for this layer alone, and never said that it is missing.
	Unanswered bool
	// Dismissed says that it was an alarm, in spite of which an operator has let deletion go on.
	Dismissed bool
	// NeverFound says that a recovery has sealed the layer for an intent, so it may never have been uploaded.
	NeverFound bool
	// Layer is not stored. FindingIn sets it.
	Layer ids.Layer
}

func (f *Finding) fields(c *codec) {
	number(c, &f.FoundAt)
	number(c, &f.Size)
	c.flags(&f.Alarm, &f.Damaged, &f.Unanswered, new(bool), new(bool), &f.Dismissed, &f.NeverFound) // Earlier formats used the two that are ignored.
}

func (f Finding) isOfSalvage() bool { return !f.Alarm && !f.Dismissed }

// CountOf returns the counter that a missing layer's finding belongs to.
func (l *Losses) CountOf(f Finding) *int64 {
	if f.Alarm {
		return &l.Alarms
	}
	return &l.Missing
}

// UnmarkMissing removes the finding that a layer is missing, if there is one.
func (tx *Tx) UnmarkMissing(id ids.Layer) {
	if tx.State.Losses.Missing+tx.State.Losses.Alarms <= 0 {
		return
	}
	var f Finding
	found := tx.Get(MissingKey(id), &f)
	if found {
		tx.DeleteRow(MissingKey(id))
		*tx.State.Losses.CountOf(f)--
	}
}

// Whole reports whether a chain may be pinned: no layer of it is missing, or has
// just been given up. An alarm does not count even once it is dismissed, because it may
// be false, or about bytes that the chain never reads.
func (v *View) Whole(s *State, head ids.Layer) bool {
	if s.Losses.Missing == 0 && !s.Drop.UnderWay {
		return true
	}
	_, found := v.findIn(head, false)
	return !found
}

// FindingIn returns a finding, even an alarm, that a layer of a chain is missing or damaged. No snapshot
// is published on such a chain, and none is deleted in its favour.
func (v *View) FindingIn(s *State, head ids.Layer) (_ Finding, found bool) {
	if s.Losses.Missing+s.Losses.Alarms == 0 && !s.Drop.UnderWay {
		return Finding{}, false
	}
	return v.findIn(head, true)
}

func (v *View) findIn(head ids.Layer, withAlarms bool) (_ Finding, found bool) {
	for serial := head.Serial; serial != 0; {
		l, found := v.LayerOrLink(serial)
		id := l.ID
		if l.IsLink {
			id = l.Parent
		}
		if !found || !l.State.Usable() {
			return Finding{Layer: id}, true
		}
		var f Finding
		missing := v.Get(MissingKey(id), &f)
		if missing && (withAlarms || f.isOfSalvage()) {
			f.Layer = id
			return f, true
		}
		serial = l.ParentRow
	}
	return Finding{}, false
}

// alarm says why missing layers have stopped deletion.
func (l *Losses) alarm() string {
	return fmt.Sprintf("alarm: the objects of sealed layers are missing or damaged (%d of them, lately %v); run tidemark fsck", l.Alarms, l.LastAlarm)
}
