package catalog

import (
	"math"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// Committed is a view with no uncommitted decision in it. It may be stale.
// Only it can read the queues of things to destroy, and a Tx cannot become
// one (I6).
type Committed struct {
	*View
}

// NewCommitted returns a view of what the engine has committed.
func NewCommitted(id ids.Shard, shard engine.Shard) Committed { return Committed{NewView(id, shard)} }

// A queued is an entry in a queue. Entries are keyed by their order of
// arrival, so a reader that remembers its place never wades through the
// deleted entries behind it.
type queued struct {
	place  uint64
	serial uint64
	since  int64  // when its chain lost its last reference
	why    reason // of a proposal
}

func (q *queued) fields(c *codec) {
	number(c, &q.serial)
	number(c, &q.since)
	if c.optional(q.why != reason{}) {
		q.why.fields(c)
	}
}

// Place returns where the entry is in its queue.
func (q queued) Place() uint64 { return q.place }

// A Span is the places after After, up to and including Through.
type Span struct {
	After, Through uint64
}

// From returns the span of all places after one.
func From(after uint64) Span { return Span{after, math.MaxUint64 - 1} }

func (tx *Tx) enqueue(table byte, serial uint64, why reason, since int64) (place uint64) {
	place = tx.newSerial()
	tx.put(in(table).serial(place), &queued{serial: serial, since: since, why: why})
	return place
}

// dequeue reports whether the entry was still there.
func (tx *Tx) dequeue(table byte, q queued) bool {
	k := in(table).serial(q.place)
	if !tx.has(k) {
		return false
	}
	tx.remove(k)
	return true
}

func (v *View) queue(table byte, span Span, limit int) []queued {
	var entries []queued
	v.scan(in(table).serial(span.After+1), in(table).serial(span.Through+1), limit, func(k key, data []byte) {
		q := queued{place: k.lastSerial()}
		v.decode(k, data, &q)
		entries = append(entries, q)
	})
	return entries
}

// A Backlog is the work that waits for the collector.
type Backlog struct {
	Proposed, Condemned int
	OldestCondemned     int64 // Unix milliseconds; 0 if there is none
	Oldest              int64 // likewise, of all three queues
}

// Backlog counts each queue, up to a limit. A parent inherits its age from its
// child, so the oldest entry need not be the first.
func (v *View) Backlog(limit int) (b Backlog) {
	for _, table := range []byte{tableProposed, tableCondemned, tableDyingLink} {
		for _, q := range v.queue(table, From(0), limit) {
			b.Oldest = earlier(b.Oldest, q.since)
			if table == tableProposed {
				b.Proposed++
				continue
			}
			b.Condemned++
			if table == tableCondemned {
				b.OldestCondemned = earlier(b.OldestCondemned, q.since)
			}
		}
	}
	return b
}

// earlier returns the earlier of two times, of which the first may be 0 for none.
func earlier(a, b int64) int64 {
	if a == 0 {
		return b
	}
	return min(a, b)
}
