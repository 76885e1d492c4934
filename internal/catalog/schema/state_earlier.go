package schema

// Formats 8 to 10 had flags, the phase of a recovery, and a text in place of the mode and the pauses.
// The state is one row, so it is converted as it is read (C3).

// These were the phases of a recovery, which followed a restore, a forced start, an accepted loss or an unclean stop.
const (
	phaseResumed = iota
	phaseScanning
	phaseRepairing
	phaseRecovered
)

type earlierState struct {
	phase                 uint8
	restored, uncleanStop bool
	granting              bool // an unclean stop was the only cause of the repair
	foreign, waiting      bool
	paused                string // all the reasons
}

// earlierFields reads what those formats have between the state's flags and its losses.
func (s *State) earlierFields(c *codec, e *earlierState) {
	var unusedFlag bool
	var unusedNumber uint64
	var unusedText string
	c.flags(&e.restored, &e.uncleanStop, &e.granting)
	number(c, &e.phase)
	number(c, &unusedNumber)
	s.Drop.countFields(c)

	o := &s.Ownership
	c.flags(&e.foreign, &e.waiting, &unusedFlag, &o.Founded, &o.LostNothing)
	number(c, &o.ColdStart)
	number(c, &o.Number)
	number(c, &o.StartedAt)
	c.text(&unusedText)
	number(c, &o.LastComplete)
	number(c, &o.Written)
	if s.Version != 8 {
		o.Wait.fields(c)
		return
	}
	c.flags()
	o.Wait.fields(c)
	number(c, &unusedNumber)
	number(c, &unusedNumber)
	c.text(&unusedText)
	if c.reading {
		o.LastComplete = o.Number // Format 8 has something else there, and does not say whether that record was final.
	}
}

func (e earlierState) convert(s *State) {
	s.Mode = e.mode(s.Ownership.Founded)
	s.Drop.UnderWay = s.Mode == ModeStranded // It may have been dropping layers, and goes on after the salvage.
	add := func(applies bool, reason PauseReason) {
		if applies {
			s.Pauses.Reasons |= reason
			s.Pauses.Version = 1 // No request of an earlier release has a version.
		}
	}
	// The text does not say reliably whether an alarm is among the reasons, so it counts as one.
	otherReasons := e.paused != s.Pauses.Operator
	if otherReasons {
		s.Pauses.Alarm = e.paused
	}
	add(s.Pauses.Operator != "", PausedByOperator)
	add(otherReasons, PausedByAlarm)
	add(e.restored, PausedBySalvage)
	add(e.uncleanStop, PausedByEarlierVersion)
	if e.phase != phaseResumed && !e.restored {
		add(otherReasons, PausedByAcceptedLoss)
	}
}

func (e earlierState) mode(founded bool) Mode {
	switch {
	case e.phase == phaseScanning, e.phase == phaseRepairing && !e.granting:
		return ModeStranded
	case e.foreign:
		return ModeSuperseded
	case e.waiting:
		return ModeClaimed
	case !founded:
		return ModeFounding
	}
	return ModeServing
}
