package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// The bucket fences the catalog (I15). A copy of a shard's disks, or a set of old
// ones, is a second history of the shard, and no row can tell it from the first.
// So each shard keeps an ownership record in every bucket, which names one commit.
// The leader reads the records, judges them in a commit, and replaces them on
// condition that they have not changed. Only a history that contains the named
// commit can do that, and a shard deletes only what it condemned before a commit
// that has reached the records. Package ownership does the reading and writing.
//
// Disks that lack only the commits since the last record look like the right ones. So
// a shard begins a doubt when it starts cold, unless the record is complete or final. The
// record decides that, and not the shard's present setting, so the setting may change at any time.

// These say why a shard may not write its record yet.
var (
	ErrRecordMissing = errors.New("a bucket says that the shard's ownership record does not exist, or has a damaged one; put it back, or see tidemark salvage --help")
	ErrRecordStale   = errors.New("a bucket has an older ownership record than the shard has written, so it is a copy or has been rolled back; put it right, or see tidemark salvage --help")
	ErrMustWait      = errors.New("the shard leaves time for a running original to write first")
)

// A Record is the value of an ownership record. No two writes have the same one.
type Record struct {
	Epoch      string `json:"epoch"`             // a random value
	Number     uint64 `json:"number"`            // it rises with each write
	Block      uint64 `json:"block"`             // of serials, which the writer was using
	Generation int    `json:"generation"`        // how many salvages came before the writer
	Final      bool   `json:"final,omitempty"`   // the writer had stopped granting
	Buckets    int    `json:"buckets,omitempty"` // how many the repository has, in case their markers are lost
	// Complete says that no later commit is answered until this record has been replaced.
	Complete bool `json:"complete,omitempty"`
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

// NoteColdStart comes first in each epoch, with the engine's name for the last
// time that the shard started with no majority of its replicas running.
//
// Unless keptSince is 0, it is an earlier cold start since which the engine has certainly lost no
// commit. A copy may still have won the bucket meanwhile, so the shard waits and checks as after
// any cold start. It only needs no doubt.
func NoteColdStart(tx *catalog.Tx, coldStart, keptSince uint64) {
	o := &tx.State.Ownership
	if o.ColdStart == coldStart {
		return
	}
	s := tx.State
	doubtsEarlierStart := s.Mode.Starting() && !o.LostNothing
	s.Undergo(schema.StartedCold)
	o.LostNothing = keptSince != 0 && keptSince == o.ColdStart && !doubtsEarlierStart
	o.ColdStart = coldStart
	// The wait starts afresh, because these disks may be a copy of some that have already waited.
	o.Wait = schema.Wait{Number: o.Wait.Number + 1}
	o.StartedAt = o.Number
	s.Serials.Inherited = true
	s.Serials.InheritedAt = cmp.Or(s.Serials.InheritedAt, s.Serials.Next)
	s.Serials.Claimed = false
}

// noteUncleanStop records that the shard may have lost early grants (G9).
func noteUncleanStop(tx *catalog.Tx) {
	doubt.Begin(tx)
	grantedOnlyBeforeUpgrade := tx.State.Doubt.Group == 0 && tx.State.Serials.Block() != 0
	if grantedOnlyBeforeUpgrade {
		tx.NoteStop(schema.PausedByEarlierVersion)
	}
}

// StopGranting ends this epoch's grants, and prepares a final record. Its later records are final too.
func StopGranting(tx *catalog.Tx, w Writer) RecordWrite {
	tx.State.Undergo(schema.StopBegun)
	return prepareRecord(tx, w)
}

// A Writer is what a leader says of itself in its records.
type Writer struct {
	Epoch      string
	Generation int
	Buckets    int
	// Complete says that its answers wait for its records.
	Complete bool
	// LacksLease says that it may have been deposed, so every answer waits for a record too (G22).
	LacksLease bool
	// Now is the time on its monotonic clock.
	Now time.Duration
}

// A Reading is what a leader has read from the buckets, and what it knows of itself.
type Reading struct {
	Writer
	Values []string // one for each bucket; empty where it said that there is no record
	// These are about the wait after a cold start, and are from before the read.
	Wait       uint64        // its number
	Waited     time.Duration // in this epoch and the earlier ones
	LongEnough bool
	// WrittenBefore is Ownership.Written as it was before the read began. A write
	// that was confirmed later may have overtaken the read.
	WrittenBefore uint64
	// HeadBefore is the same for the log's bucket alone, which gets more records than the others.
	HeadBefore uint64
	LogBucket  int
}

// IsStale reports whether a bucket has had a later record than the one that was read from it.
func (r Reading) IsStale(bucket int, record Record) bool {
	if bucket == r.LogBucket && record.Number < r.HeadBefore {
		return true
	}
	return record.Number < r.WrittenBefore
}

// A RecordWrite is a new value for the records. It may be written once the
// decision that prepared it is committed.
type RecordWrite struct {
	Record
	covers      uint64
	awaited     uint64 // the stamp on which its answer rests, or 0 if that needs this very record
	preparedAt  time.Duration
	addsNothing bool
	urgent      bool
}

// JudgeRecords decides whether the records belong to this history. If they do,
// and may be replaced, it prepares the next value.
func JudgeRecords(tx *catalog.Tx, read Reading) (RecordWrite, error) {
	o := &tx.State.Ownership
	var absent bool  // Some bucket has no record.
	var old bool     // Some record is from before this start, and its writer may still be running.
	var stale bool   // Some bucket has an older record than one that it has confirmed.
	var damaged bool // Some bucket has something else in the record's place.
	var unclean bool // Commits may have been answered after some record from before this start.
	for bucket, value := range read.Values {
		if value == "" {
			absent = true
			continue
		}
		record, err := ParseRecord(value)
		if err != nil {
			damaged = true
			continue
		}
		own := inHistory(tx, record)
		if !own {
			tx.State.Undergo(schema.ForeignHeadRead)
		}
		stale = stale || own && read.IsStale(bucket, record)
		writtenSinceStart := own && record.Number > o.StartedAt
		old = old || !writtenSinceStart && !record.Final
		unclean = unclean || own && !writtenSinceStart && !record.Final && !record.Complete
		if record.Block > tx.State.Serials.Block() {
			tx.State.Serials.LowestBlock = max(tx.State.Serials.LowestBlock, record.Block+1)
		}
	}
	if halt := tx.State.Mode.Halt(); halt != nil {
		return RecordWrite{}, halt
	}
	switch {
	case stale:
		return RecordWrite{}, ErrRecordStale
	case damaged, absent && o.Founded:
		return RecordWrite{}, ErrRecordMissing
	}
	if !absent {
		o.Founded = true
	}
	starting := tx.State.Mode.Starting()
	if starting && unclean && !o.LostNothing {
		noteUncleanStop(tx)
	}
	thisWait := read.Wait == o.Wait.Number
	if starting && thisWait {
		o.Wait.Time = max(o.Wait.Time, read.Waited)
	}
	if starting && old && !(thisWait && read.LongEnough) {
		return RecordWrite{}, ErrMustWait
	}
	return prepareRecord(tx, read.Writer), nil
}

// prepareRecord makes a record that names this decision's commit.
func prepareRecord(tx *catalog.Tx, w Writer) RecordWrite {
	o := &tx.State.Ownership
	o.Number++
	tx.PutRow(schema.EpochKey(w.Epoch), &schema.Pointer{To: o.Number})
	next := Record{
		Epoch: w.Epoch, Number: o.Number, Block: tx.State.Serials.Block(), Generation: w.Generation, Final: tx.State.Mode.Stopping(),
		Buckets: w.Buckets, Complete: w.Complete,
	}
	if next.Complete || next.Final {
		o.LastComplete = o.Number
	}
	tx.NewSerial() // Later decisions get higher stamps than the earlier ones.
	return RecordWrite{Record: next, covers: tx.State.NextSerial(), preparedAt: w.Now}
}

// inHistory reports whether this history contains the commit that prepared a record.
func inHistory(tx *catalog.Tx, r Record) bool {
	var last schema.Pointer
	return tx.Get(schema.EpochKey(r.Epoch), &last) && r.Number <= last.To
}

// Lacks reports whether a value is a record of a commit that this history does not contain.
func Lacks(tx *catalog.Tx, value string) bool {
	record, err := ParseRecord(value)
	return err == nil && !inHistory(tx, record)
}

// ShownBy is inHistory for a caller that has no catalog, but a value of the row at schema.EpochKey.
func (r Record) ShownBy(value []byte) bool {
	var last schema.Pointer
	return schema.Decode(value, &last) && last.To >= r.Number
}

// RecordWritten records that every bucket has accepted a write. It returns the proof that allows
// what was condemned before that write was prepared to be deleted.
func RecordWritten(tx *catalog.Tx, w RecordWrite) catalog.Covered {
	o := &tx.State.Ownership
	tx.State.Undergo(schema.HeadWritten)
	o.Founded = true
	o.Written = max(o.Written, w.Number)
	return catalog.NewCovered(w.covers)
}
