package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The bucket fences the catalog (I15). A copy of a shard's disks, or a set of old
// ones, is a second history of the shard, and no row can tell it from the first.
// So each shard keeps an ownership record in every bucket, which names one commit.
// The leader reads the records, judges them in a commit, and replaces them on
// condition that they have not changed. Only a history that contains the named
// commit can do that, and a shard deletes only what it condemned before a commit
// that has reached the records. Package ownership does the reading and writing.

// These say why a shard answers no call. They decide nothing.
var (
	ErrColdStart = errors.New("the shard has just started, and must first find its ownership record in every bucket")
	ErrStopping  = errors.New("the shard is stopping")
	ErrForeign   = errors.New("another history of this shard owns the bucket; tidemark status says what to do")
)

// These say why a shard may not write its record yet.
var (
	ErrRecordMissing = errors.New("a bucket says that the shard's ownership record does not exist")
	ErrRecordStale   = errors.New("a bucket has an older ownership record than the shard has written, so it is a copy or has been rolled back")
	ErrMustWait      = errors.New("the shard leaves time for a running original to write first")

	errReadOvertaken = errors.New("the shard has written its ownership record since this read began, so it must read again")
)

// A Record is the value of an ownership record. No two writes have the same one.
type Record struct {
	Epoch      string `json:"epoch"`             // a random value
	Number     uint64 `json:"number"`            // it rises with each write
	Block      uint64 `json:"block"`             // of serials, which the writer was using
	Generation int    `json:"generation"`        // how many restores came before the writer
	Final      bool   `json:"final,omitempty"`   // the writer had stopped granting
	Buckets    int    `json:"buckets,omitempty"` // how many the repository has, in case their markers are lost
}

// ParseRecord reads a record. Anything else that a store may return is an error.
func ParseRecord(value string) (Record, error) {
	var r Record
	err := json.Unmarshal([]byte(value), &r)
	if err != nil || r.Epoch == "" || r.Number == 0 || r.String() != value {
		return Record{}, fmt.Errorf("%.100q is not an ownership record", value)
	}
	return r, nil
}

// String returns the record as it is stored.
func (r Record) String() string {
	text, _ := json.Marshal(r) // these fields cannot fail
	return string(text)
}

// Ownership is the part of the state that says whether this history owns the shard.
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

	unchecked bool   // the records have not been read since then
	founded   bool   // this history has had a record in every bucket
	coldStart uint64 // the engine's name for the last one
	number    uint64 // of the last record that was prepared
	startedAt uint64 // what number was at the last cold start or takeover
	accepted  string // the values that an operator has taken over, a line for each bucket

	// stopping ends this epoch's grants. It is not stored.
	stopping bool
}

func (o *Ownership) fields(c *codec) {
	c.flags(&o.Foreign, &o.Waiting, &o.unchecked, &o.founded, &o.Searching)
	number(c, &o.coldStart)
	number(c, &o.number)
	number(c, &o.startedAt)
	c.text(&o.accepted)
	number(c, &o.Unissued)
	number(c, &o.Written)
	o.Wait.fields(c)
}

// checked reports whether the records were this history's when they were last read.
func (o *Ownership) checked() bool { return o.founded && !o.unchecked && !o.Foreign }

// Serving returns nil if the shard may answer calls, or else why it may not.
func (s *State) Serving() error {
	switch {
	case s.Ownership.Foreign:
		return ErrForeign
	case s.Ownership.stopping:
		return ErrStopping
	case !s.Ownership.checked():
		return ErrColdStart
	case s.serials.inherited, s.serials.exhausted():
		return ErrNoBlock
	}
	return nil
}

// NoteColdStart comes first in each epoch, with the engine's name for the last
// time that the shard started with no majority of its replicas running.
func (tx *Tx) NoteColdStart(coldStart uint64) {
	if o := &tx.State.Ownership; o.coldStart != coldStart {
		o.coldStart = coldStart
		tx.State.doubtHistory()
		if !tx.State.Recovery.Unsettled() { // a recovery does more than the search
			o.Searching = true
			o.Unissued = cmp.Or(o.Unissued, tx.State.NextSerial())
		}
	}
}

// doubtHistory makes the shard assume that another history has got ahead of it.
func (s *State) doubtHistory() {
	o := &s.Ownership
	o.unchecked = true
	o.Waiting = true
	o.Wait = Wait{Number: o.Wait.Number + 1} // these disks may be a copy of some that have waited
	o.startedAt = o.number
	s.serials.inherited = true
	s.serials.claimed = false
}

// TakeOver accepts exactly the values that an operator has seen, one for each
// bucket and empty where there is no record. The shard has lost whatever their
// history did, so it must recover (I12). The caller then ends the epoch.
func (tx *Tx) TakeOver(values []string) {
	tx.State.accept(values)
	tx.goBack(takenOverPause)
}

func (s *State) accept(values []string) {
	s.lastHolder |= holderBlock - 1 // even an empty catalog may be following one that issued some
	s.Ownership.Foreign = false
	s.Ownership.accepted = strings.Join(values, "\n") + "\n"
}

func (o *Ownership) accepts(bucket int, value string) bool {
	lines := slices.Collect(strings.Lines(o.accepted))
	return bucket < len(lines) && lines[bucket] == value+"\n"
}

// StopGranting ends this epoch's grants, and makes its later records final.
func (tx *Tx) StopGranting() { tx.State.Ownership.stopping = true }

// A Reading is what a leader has read from the buckets, and what it knows of itself.
type Reading struct {
	Values     []string // one for each bucket; empty where it said that there is no record
	Epoch      string
	Generation int
	// These are about the wait after a cold start, and are from before the read.
	Wait       uint64        // its number
	Waited     time.Duration // in this epoch and the earlier ones
	LongEnough bool
	// WrittenBefore is Ownership.Written as it was before the read began. A write
	// that was confirmed later may have overtaken the read.
	WrittenBefore uint64
}

// A RecordWrite is a new value for the records. It may be written once the
// decision that prepared it is committed.
type RecordWrite struct {
	Record
	covers uint64
}

// JudgeRecords decides whether the records belong to this history. If they do,
// and may be replaced, it prepares the next value.
func (tx *Tx) JudgeRecords(read Reading) (RecordWrite, error) {
	o := &tx.State.Ownership
	var absent, old, stale bool
	for bucket, value := range read.Values {
		if value == "" {
			absent = absent || !o.accepts(bucket, value)
			continue
		}
		record, err := ParseRecord(value)
		if err != nil && !o.accepts(bucket, value) {
			return RecordWrite{}, err
		}
		own := tx.inHistory(record)
		if !own && !o.accepts(bucket, value) {
			// It may be the value that a takeover accepted, and that the shard has replaced since.
			if read.WrittenBefore < o.Written && !o.Foreign {
				return RecordWrite{}, errReadOvertaken
			}
			o.Foreign = true
		}
		stale = stale || own && record.Number < read.WrittenBefore && !o.accepts(bucket, value)
		writtenSinceStart := own && record.Number > o.startedAt
		old = old || !writtenSinceStart && !record.Final
		if record.Block > tx.State.serials.block() {
			tx.State.serials.lowestBlock = max(tx.State.serials.lowestBlock, record.Block+1)
		}
	}
	switch {
	case o.Foreign:
		return RecordWrite{}, ErrForeign
	case stale:
		return RecordWrite{}, ErrRecordStale
	case absent && o.founded:
		return RecordWrite{}, ErrRecordMissing
	}
	if !absent {
		if !o.founded {
			o.Wait.Poll = Poll{} // it has had no pins repeated so far
		}
		o.founded = true
		o.unchecked = false
	}
	o.noteReading(read)
	// No other shard can join, and so none can confirm, until shard 0 has been founded.
	awaitsOthers := !o.Wait.Poll.Done && (o.founded || tx.shard != 0)
	if o.Waiting && old && (!o.Wait.Confirmed || awaitsOthers) {
		return RecordWrite{}, ErrMustWait
	}
	o.number++
	tx.put(epochKey(read.Epoch), &pointer{o.number})
	next := Record{
		Epoch: read.Epoch, Number: o.number, Block: tx.State.serials.block(), Generation: read.Generation, Final: o.stopping,
		Buckets: len(read.Values),
	}
	return RecordWrite{Record: next, covers: tx.State.NextSerial()}, nil
}

// inHistory reports whether this history contains the commit that prepared a record.
func (tx *Tx) inHistory(r Record) bool {
	var last pointer
	return tx.get(epochKey(r.Epoch), &last) && r.Number <= last.to
}

// A Covered is the proof that a commit has reached the record in every bucket.
// Nothing is deleted without one. The zero value covers nothing.
type Covered struct {
	below uint64
}

// Covers reports whether a place in a queue was taken before that commit.
func (c Covered) Covers(place uint64) bool { return place < c.below }

// Later returns the one that covers more.
func (c Covered) Later(other Covered) Covered { return Covered{max(c.below, other.below)} }

// RecordWritten takes the news that every bucket has accepted a write.
func (tx *Tx) RecordWritten(w RecordWrite) Covered {
	o := &tx.State.Ownership
	if w.Number <= o.startedAt { // an operator has taken over since it was prepared
		return Covered{}
	}
	o.founded = true
	o.unchecked = false
	o.Waiting = false
	o.endSearch()
	o.accepted = ""
	o.Written = max(o.Written, w.Number)
	return Covered{below: w.covers}
}
