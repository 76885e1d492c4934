package catalog

import "time"

// After a cold start or a takeover, a shard replaces no record from before it until three
// things have happened, in this order (I15):
//
//  1. It has waited long enough for a running original to write.
//  2. It has found its own history in a read that began after that. It is then confirmed.
//  3. Each other shard has said once that it is confirmed too. One shard's record can look
//     right to a copy while another's does not.
//
// The progress is committed, so a new leader goes on where the last one stopped.

// A Wait is that progress.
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

// noteReading takes a reading in which the records were this history's.
func (o *Ownership) noteReading(read Reading) {
	if o.Waiting && read.Wait == o.Wait.Number {
		o.Wait.Time = max(o.Wait.Time, read.Waited)
		o.Wait.Confirmed = o.Wait.Confirmed || read.LongEnough
	}
}

// Confirmed is the shard's answer to the polls of others.
func (o *Ownership) Confirmed() bool { return !o.Foreign && (!o.Waiting || o.Wait.Confirmed) }

// MustSearch is false for a shard that is not founded, which cannot search and has granted nothing.
func (o *Ownership) MustSearch() bool { return o.Searching && o.founded }

func (o *Ownership) endSearch() {
	o.Searching = false
	o.Unissued = 0
}

// NoteListing takes the result of searching the bucket from a serial on.
func (tx *Tx) NoteListing(unissued uint64, found bool) {
	if found {
		tx.NoteLostCommits()
	}
	if o := &tx.State.Ownership; o.Unissued == unissued {
		o.Unissued = 0
	}
}

// AdvancePoll takes the answer of a shard that has repeated pins, or is confirmed. asked is
// the ownership as it was before the question, nextPage is empty unless that shard has more
// pins to repeat, and shards is the length of its list.
func (tx *Tx) AdvancePoll(asked Ownership, nextPage []byte, shards uint32) {
	o := &tx.State.Ownership
	poll := &o.Wait.Poll
	if o.Wait.Number != asked.Wait.Number || *poll != asked.Wait.Poll || o.MustSearch() != asked.MustSearch() {
		return
	}
	poll.Shards = max(poll.Shards, shards, uint32(tx.State.Shards))
	poll.Page = string(nextPage)
	if poll.Page == "" {
		poll.Shard++
	}
	poll.Done = poll.Shard >= max(poll.Shards, 1)
	if poll.Done && o.MustSearch() {
		o.endSearch()
		*poll = Poll{Shards: poll.Shards}
	}
}
