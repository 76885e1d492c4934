package schema

import (
	"errors"
	"time"
)

// These say why a shard answers no call. They are not final, so a request may be sent again.
var (
	ErrColdStart = errors.New("the shard has just started, and must first replace its ownership record in every bucket")
	ErrStopping  = errors.New("the shard is stopping")
	ErrForeign   = errors.New("another history of this shard owns the bucket; tidemark status says what to do")
)

// Ownership is the part of the state that says whether this history owns the shard. A history is
// one line of commits; copying a shard's disks starts a second. A cold start is a start with no
// majority of the replicas running, which is the only way that a copy can begin. Package recovery
// has the rules.
type Ownership struct {
	// Foreign is set when a record of another history has been read. Only an
	// operator's takeover clears it.
	Foreign bool
	// Waiting is set from a cold start or a takeover until the next write. The shard answers
	// nothing meanwhile.
	Waiting bool
	// LostNothing says that the engine has vouched for every commit from before the present wait.
	LostNothing bool
	// Written is the number of the last record that every bucket has confirmed.
	Written uint64
	// LastComplete is the number of the last record that was prepared as complete or final. Such a
	// record promises that no later commit has been answered, so answers wait until it is replaced.
	LastComplete uint64
	// Wait is how far the shard has got while it is Waiting.
	Wait Wait

	Unchecked bool   // the records have not been read since the last cold start or takeover
	Founded   bool   // this history has had a record in every bucket
	ColdStart uint64 // the engine's name for the last cold start
	Number    uint64 // of the last record that was prepared
	StartedAt uint64 // what Number was at the last cold start or takeover
	Accepted  string // the values that an operator has taken over, a line for each bucket

	// Stopping ends this epoch's grants. It is not stored.
	Stopping bool
}

func (o *Ownership) fields(c *codec, version int) {
	c.flags(&o.Foreign, &o.Waiting, &o.Unchecked, &o.Founded, &o.LostNothing)
	number(c, &o.ColdStart)
	number(c, &o.Number)
	number(c, &o.StartedAt)
	c.text(&o.Accepted)
	if version == 8 {
		o.fieldsOfFormat8(c)
		return
	}
	number(c, &o.LastComplete)
	number(c, &o.Written)
	number(c, &o.Wait.Number)
	number(c, &o.Wait.Time)
}

// fieldsOfFormat8 passes over the progress of a search and a poll, which no longer exist.
func (o *Ownership) fieldsOfFormat8(c *codec) {
	var unusedNumber uint64
	var unusedText string
	number(c, &unusedNumber)
	number(c, &o.Written)
	c.flags()
	number(c, &o.Wait.Number)
	number(c, &o.Wait.Time)
	number(c, &unusedNumber)
	number(c, &unusedNumber)
	c.text(&unusedText)
	if c.reading {
		o.LastComplete = o.Number // The format does not say whether that record was final.
	}
}

// AllAnswersWait reports whether a complete or final record may stand, which promises that no later commit is answered (B6).
func (o *Ownership) AllAnswersWait() bool { return o.Written <= o.LastComplete }

// checked reports whether the records were this history's when they were last read.
func (o *Ownership) checked() bool { return o.Founded && !o.Unchecked && !o.Foreign }

// Serving returns nil if the shard may answer calls, or else why it may not.
func (s *State) Serving() error {
	switch {
	case s.Ownership.Foreign:
		return ErrForeign
	case s.Ownership.Stopping:
		return ErrStopping
	case !s.Ownership.checked(), s.Ownership.Waiting:
		return ErrColdStart
	case s.Serials.Inherited, s.Serials.Exhausted():
		return ErrNoBlock
	}
	return nil
}

// A Wait is the progress of the wait that follows a cold start or a takeover. It is committed, so
// a new leader goes on where the last one stopped.
type Wait struct {
	// Number rises with each wait, so that nothing from one counts for the next.
	Number uint64
	// Time is the sum over all epochs, each by its own leader's monotonic clock.
	Time time.Duration
}
