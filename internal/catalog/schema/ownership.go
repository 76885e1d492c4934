package schema

import (
	"errors"
	"time"
)

// These say why a shard answers no call. They are not final, so a request may be sent again.
var (
	ErrColdStart = errors.New("the shard has just started, and must first find its ownership record in every bucket")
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
	// Waiting is set from a cold start or a takeover until the next write.
	Waiting bool
	// Searching is set from a cold start until the shard has searched the bucket and the
	// other shards for traces of commits that it has lost, or a final record has shown
	// that there are none. Nothing is condemned meanwhile.
	Searching bool
	// Unissued is where the counter stood when that search became due. An object with
	// this serial, or a later one of its block, can only come from a lost commit (I14).
	// It is 0 once the bucket has been searched.
	Unissued uint64
	// Written is the number of the last record that every bucket has confirmed.
	Written uint64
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

func (o *Ownership) fields(c *codec) {
	c.flags(&o.Foreign, &o.Waiting, &o.Unchecked, &o.Founded, &o.Searching)
	number(c, &o.ColdStart)
	number(c, &o.Number)
	number(c, &o.StartedAt)
	c.text(&o.Accepted)
	number(c, &o.Unissued)
	number(c, &o.Written)
	o.Wait.fields(c)
}

// checked reports whether the records were this history's when they were last read.
func (o *Ownership) checked() bool { return o.Founded && !o.Unchecked && !o.Foreign }

// Serving returns nil if the shard may answer calls, or else why it may not.
func (s *State) Serving() error {
	switch {
	case s.Ownership.Foreign:
		return ErrForeign
	case s.Ownership.Stopping:
		return ErrStopping
	case !s.Ownership.checked():
		return ErrColdStart
	case s.Serials.Inherited, s.Serials.exhausted():
		return ErrNoBlock
	}
	return nil
}

// A Wait is the progress of the wait that follows a cold start or a takeover; see
// recovery/wait.go.
type Wait struct {
	// Number rises with each wait, so that nothing from one counts for the next.
	Number uint64
	// Time is the sum over all epochs, each by its own leader's monotonic clock.
	Time      time.Duration
	Confirmed bool
	Poll      Poll
}

// A Poll asks the other shards one after another. It goes round once for the search
// for lost commits, if one is due, and then once for their confirmations.
type Poll struct {
	Shard  uint32 // that is to be asked next
	Page   string // of that shard's links, in a search
	Shards uint32 // the longest list of shards that anybody has reported
	Done   bool
}

func (w *Wait) fields(c *codec) {
	c.flags(&w.Confirmed, &w.Poll.Done)
	number(c, &w.Number)
	number(c, &w.Time)
	number(c, &w.Poll.Shard)
	number(c, &w.Poll.Shards)
	c.text(&w.Poll.Page)
}

// Confirmed reports whether the shard has found its own history in the records after its wait, or
// has no need to wait. It is the shard's answer to the polls of others.
func (o *Ownership) Confirmed() bool { return !o.Foreign && (!o.Waiting || o.Wait.Confirmed) }

// MustSearch reports whether the shard has yet to search for lost commits. A shard that is not
// founded cannot search, and need not, because it has granted nothing.
func (o *Ownership) MustSearch() bool { return o.Searching && o.Founded }
