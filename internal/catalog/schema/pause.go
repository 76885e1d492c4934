package schema

import "strings"

// A PauseReason says why deletion is stopped. It is a set of bits, whose values are stored.
type PauseReason uint8

const (
	PausedByOperator PauseReason = 1 << iota
	PausedByAlarm
	PausedBySalvage
	PausedByAcceptedLoss
	// PausedByEarlierVersion follows an unclean stop of a version that gave no receipts, and shipped no log (C3).
	PausedByEarlierVersion
)

// Pauses is the part of the state that stops deletion until an operator resumes it.
type Pauses struct {
	Reasons PauseReason
	// These are the operator's words and the first alarm's. Only people read them.
	Operator, Alarm string
	// Version is the serial of the last pause, alarm or unclean stop. A resume names the one that its sender saw.
	Version uint64
	// At is when Version last changed, in Unix milliseconds. It is 0 if that was before format 12.
	At int64
}

func (p *Pauses) fields(c *codec, format int) {
	number(c, &p.Reasons)
	c.text(&p.Operator)
	c.text(&p.Alarm)
	number(c, &p.Version)
	if format >= 12 {
		number(c, &p.At)
	}
}

// NoteStop records that deletion is stopped anew, with any reasons that the rest of the state does not show.
// No resume that was sent before can end that.
func (tx *Tx) NoteStop(reasons PauseReason) {
	tx.State.Pauses.Reasons |= reasons
	tx.State.Pauses.Version = tx.NewSerial()
	tx.State.Pauses.At = tx.Env.Now
}

// Has reports whether any of some reasons applies.
func (p Pauses) Has(reasons PauseReason) bool { return p.Reasons&reasons != 0 }

// MayLackHolds reports whether the shard may have lost holds that no receipt restores. Their holders pin again, and nothing is deleted meanwhile.
func (s State) MayLackHolds() bool {
	return s.Pauses.Has(PausedBySalvage | PausedByAcceptedLoss | PausedByEarlierVersion)
}

// HasAlarm reports whether an alarm stops deletion.
func (s *State) HasAlarm() bool { return s.Pauses.Has(PausedByAlarm) || s.Losses.Alarms > 0 }

// HasUncleanStop reports whether deletion waits for an operator to vouch for an unclean stop.
func (s *State) HasUncleanStop() bool {
	return s.Doubt.NeedsOperator || s.Pauses.Has(PausedByEarlierVersion)
}

// WhyPaused says why nothing may be condemned or deleted, or returns "".
func (s *State) WhyPaused() string {
	if halt := s.Mode.Halt(); halt != nil {
		return halt.Error()
	}
	var texts []string
	add := func(applies bool, text string) {
		if applies {
			texts = append(texts, text)
		}
	}
	p := s.Pauses
	if s.Losses.Alarms > 0 {
		texts = append(texts, s.Losses.alarm())
	}
	add(p.Has(PausedByAlarm), p.Alarm)
	add(p.Has(PausedBySalvage), "the catalog was salvaged; run tidemark fsck, and then gc resume --restored")
	add(p.Has(PausedByAcceptedLoss), "an operator accepted the loss of layers; run tidemark fsck, and then gc resume")
	add(p.Has(PausedByEarlierVersion), "the earlier version had an unclean stop, and its disks may have been rolled back; "+
		"if they were not, run tidemark gc resume --unclean-stop, and otherwise tidemark salvage --disk")
	add(s.Recovered.Paused, "the shard was recovered, and waits until every shard has found its layers in the bucket and has no alarm")
	add(p.Has(PausedByOperator), p.Operator)
	return strings.Join(texts, "; besides, ")
}
