package schema

import "time"

// Ownership is the part of the state that follows the shard's ownership records. A history is
// one line of commits; copying a shard's disks starts a second. A cold start is a start with no
// majority of the replicas running, which is the only way that a copy can begin. Package recovery
// has the rules.
type Ownership struct {
	// Written is the number of the last record that every bucket has confirmed.
	Written uint64
	// LastComplete is the number of the last record that was prepared as complete or final. Such a
	// record promises that no later commit has been answered, so answers wait until it is replaced.
	LastComplete uint64
	// Wait is how far the shard has got in ModeClaimed.
	Wait Wait
	// LostNothing says that the engine has vouched for every commit from before the last cold start (G11).
	LostNothing bool

	Founded   bool   // this history has had a record in every bucket
	ColdStart uint64 // the engine's name for the last cold start
	Number    uint64 // of the last record that was prepared
	StartedAt uint64 // what Number was at the last cold start
}

func (o *Ownership) fields(c *codec) {
	c.flags(&o.Founded, &o.LostNothing)
	for _, n := range []*uint64{&o.ColdStart, &o.Number, &o.StartedAt, &o.LastComplete, &o.Written} {
		number(c, n)
	}
	o.Wait.fields(c)
}

// AllAnswersWait reports whether a complete or final record may stand, which promises that no later commit is answered (B6).
func (o *Ownership) AllAnswersWait() bool { return o.Written <= o.LastComplete }

// A Wait is the progress of the wait that follows a cold start with no claim. It is committed, so
// a new leader goes on where the last one stopped.
type Wait struct {
	// Number rises with each wait, so that nothing from one counts for the next.
	Number uint64
	// Time is the sum over all epochs, each by its own leader's monotonic clock.
	Time time.Duration
}

func (w *Wait) fields(c *codec) {
	number(c, &w.Number)
	number(c, &w.Time)
}
