package schema

import "math"

// A QueueEntry names a layer or link in one of the collector's queues. Its key is its place,
// which rises with the order of arrival. So a reader that remembers its place never has to skip
// over the removed entries before it.
type QueueEntry struct {
	Place  uint64
	Serial uint64
	Since  int64  // when its chain lost its last reference
	Why    Reason // of a proposal
}

func (q *QueueEntry) fields(c *codec) {
	number(c, &q.Serial)
	number(c, &q.Since)
	if c.optional(q.Why != Reason{}) {
		q.Why.fields(c)
	}
}

// A Span is the places after After, up to and including Through.
type Span struct {
	After, Through uint64
}

// From returns the span of all places after one.
func From(after uint64) Span { return Span{after, math.MaxUint64 - 1} }

// Enqueue adds a layer or link to the end of a queue.
func (tx *Tx) Enqueue(table byte, serial uint64, why Reason, since int64) (place uint64) {
	place = tx.NewSerial()
	q := QueueEntry{Serial: serial, Since: since, Why: why}
	c := tx.encoder()
	q.fields(&c)
	tx.put(Table(table).Serial(place), c.data)
	return place
}

// Dequeue removes an entry, and reports whether it was still there.
func (tx *Tx) Dequeue(table byte, q QueueEntry) bool {
	k := Table(table).Serial(q.Place)
	if !tx.Has(k) {
		return false
	}
	tx.DeleteRow(k)
	return true
}

// Queue reads up to limit entries of a queue.
func (v *View) Queue(table byte, span Span, limit int) []QueueEntry {
	var entries []QueueEntry
	v.Scan(Table(table).Serial(span.After+1), Table(table).Serial(span.Through+1), limit, func(k Key, data []byte) {
		q := QueueEntry{Place: k.LastSerial()}
		c := codec{data: data, reading: true}
		q.fields(&c)
		v.decoded(k, &c)
		entries = append(entries, q)
	})
	return entries
}

// StillProposed reports whether the proposal at a place waits for its recheck.
func (v *View) StillProposed(place uint64) bool { return v.Has(Table(TableProposed).Serial(place)) }
