package schema

import "errors"

// These say why a shard answers no call. They are not final, so a request may be sent again.
var (
	ErrColdStart = errors.New("the shard has just started, and must first replace its ownership record in every bucket")
	ErrStopping  = errors.New("the shard is stopping")
	ErrForeign   = errors.New("another history of this shard owns the bucket; see tidemark status and tidemark recover --help")
	ErrStranded  = errors.New("the shard was upgraded in the middle of a recovery; see tidemark status and tidemark salvage --help")
)

// A Mode says what a shard that has a leader may do. The engine's gate has the modes before that. The values are stored.
type Mode uint8

const (
	ModeFounding    Mode = iota // it has yet to write its first head
	ModeClaimed                 // it has started cold, and has yet to replace its head
	ModeServing                 // it answers everything
	ModeDoubting                // it answers everything, and spares its older layers (B9)
	ModeStopping                // its heads are final (B6)
	ModeWithdrawing             // it is stopping, and has yet to replace its head
	ModeSuperseded              // another history has written its head
	ModeStranded                // an earlier version had yet to make it agree with the other shards (C3)
)

// An Event is what changes a shard's mode.
type Event uint8

const (
	StartedCold Event = iota
	HeadWritten
	DoubtEnded
	StopBegun
	EpochEnded
	ForeignHeadRead
)

// transitions has every change of mode. An event that a mode lacks changes nothing.
// ModeServing stands for ModeDoubting while a doubt is unfinished.
var transitions = map[Mode]map[Event]Mode{
	ModeFounding:    {StartedCold: ModeClaimed, HeadWritten: ModeServing, StopBegun: ModeWithdrawing, ForeignHeadRead: ModeSuperseded},
	ModeClaimed:     {HeadWritten: ModeServing, StopBegun: ModeWithdrawing, ForeignHeadRead: ModeSuperseded},
	ModeServing:     {StartedCold: ModeClaimed, StopBegun: ModeStopping, ForeignHeadRead: ModeSuperseded},
	ModeDoubting:    {StartedCold: ModeClaimed, DoubtEnded: ModeServing, StopBegun: ModeStopping, ForeignHeadRead: ModeSuperseded},
	ModeStopping:    {EpochEnded: ModeServing, ForeignHeadRead: ModeSuperseded},
	ModeWithdrawing: {EpochEnded: ModeClaimed, HeadWritten: ModeStopping, ForeignHeadRead: ModeSuperseded},
	// Only a recovery or a salvage ends these, by replacing the rows.
	ModeSuperseded: {},
	ModeStranded:   {},
}

// Undergo applies an event to the shard's mode.
func (s *State) Undergo(e Event) { s.Mode = s.modeAfter(e) }

func (s *State) modeAfter(e Event) Mode {
	next, changes := transitions[s.Mode][e]
	switch {
	case !changes:
		return s.Mode
	case next == ModeServing && s.InDoubt():
		return ModeDoubting
	}
	return next
}

// Starting reports whether the shard has yet to replace its head after a cold start.
func (m Mode) Starting() bool { return m == ModeClaimed || m == ModeWithdrawing }

// Stopping reports whether the shard's heads are final.
func (m Mode) Stopping() bool { return m == ModeStopping || m == ModeWithdrawing }

// Halt returns why the shard will never write its head again, or nil.
func (m Mode) Halt() error {
	switch m {
	case ModeSuperseded:
		return ErrForeign
	case ModeStranded:
		return ErrStranded
	}
	return nil
}

// IsHalt reports whether an error is one that Halt returns.
func IsHalt(err error) bool { return errors.Is(err, ErrForeign) || errors.Is(err, ErrStranded) }

// Serving returns nil if the shard may answer calls, or else why it may not.
func (s *State) Serving() error {
	switch s.Mode {
	case ModeSuperseded, ModeStranded:
		return s.Mode.Halt()
	case ModeStopping, ModeWithdrawing:
		return ErrStopping
	case ModeFounding, ModeClaimed:
		return ErrColdStart
	}
	if s.Serials.Inherited || s.Serials.Exhausted() {
		return ErrNoBlock
	}
	return nil
}

// modeField stores the mode in which the next epoch begins.
func (s *State) modeField(c *codec) {
	stored := s.modeAfter(EpochEnded)
	number(c, &stored)
	if c.reading {
		s.Mode = stored
	}
}
