package recovery

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// After a cold start or a takeover, a shard replaces no record from before it until three
// things have happened, in this order (I15):
//
//  1. It has waited long enough for a running original to write.
//  2. It has found its own history in a read that began after that. It is then confirmed.
//  3. Each other shard has said once that it is confirmed too. One shard's record can look
//     right to a copy while another's does not.
//
// The progress is committed, so a new leader goes on where the last one stopped.

// noteReading advances the wait, after a read in which the records were this history's.
func noteReading(o *schema.Ownership, read Reading) {
	if o.Waiting && read.Wait == o.Wait.Number {
		o.Wait.Time = max(o.Wait.Time, read.Waited)
		o.Wait.Confirmed = o.Wait.Confirmed || read.LongEnough
	}
}

func endSearch(o *schema.Ownership) {
	o.Searching = false
	o.Unissued = 0
}

// NoteListing records the result of searching the bucket from a serial on.
func NoteListing(tx *catalog.Tx, unissued uint64, found bool) {
	if found {
		NoteLostCommits(tx)
	}
	if o := &tx.State.Ownership; o.Unissued == unissued {
		o.Unissued = 0
	}
}

// AdvancePoll records the answer of a shard that has repeated pins, or is confirmed. asked is
// the ownership as it was before the question, nextPage is empty unless that shard has more
// pins to repeat, and shards is the length of its list.
func AdvancePoll(tx *catalog.Tx, asked schema.Ownership, nextPage []byte, shards uint32) {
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
		endSearch(o)
		*poll = schema.Poll{Shards: poll.Shards}
	}
}
