package schema

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// Recent says which layers are new enough that an upload of them may still be on its way.
// It only tells the collector where to look more often, so no promise depends on it.
type Recent struct {
	// From is a serial from between one and two lives of an upload's URL ago. It is 0
	// until the shard is that old.
	From uint64

	next   uint64 // what From will be next
	nextAt int64  // the horizon when the counter was there
}

func (r *Recent) fields(c *codec) {
	number(c, &r.From)
	number(c, &r.next)
	number(c, &r.nextAt)
}

// AgeRecent moves Recent on, given the life of an upload's URL in milliseconds. It goes
// by the horizon, which one wild clock cannot move.
func (tx *Tx) AgeRecent(life int64) {
	s := tx.State
	if s.Horizon-s.Recent.nextAt >= life {
		s.Recent = Recent{From: s.Recent.next, next: s.NextSerial(), nextAt: s.Horizon}
	}
}

// FormatVersion must be raised with every change to how rows are stored, and with every rule that
// an older leader would break. That includes a new table which protects something, since an older
// leader would ignore it. The rows of format 9 are read like those of format 10, and those of 11 and 12 like those of 13.
const FormatVersion = 13

// FirstShippedFormat is the first format whose shards keep a log in the bucket.
const FirstShippedFormat = 11

// oldestFormat is the oldest format that is read. Those before it were never released.
const oldestFormat = 8

// State is a shard's one row of settings, cursors and counters. The arbiter
// keeps it in memory, and writes it with every commit that changes it.
type State struct {
	Ready   bool   // it is on the list of shards and has copied the fences
	Secret  string // signs holder IDs
	Shards  int    // exact on shard 0, and a lower bound elsewhere
	Horizon int64  // Unix milliseconds; see catalog/token.go

	Mark, Reconcile Pass
	Counts          Counts
	Recent          Recent
	Mode            Mode
	Pauses          Pauses
	Drop            Drop
	Ownership       Ownership
	Losses          Losses
	Migration       Migration
	Shipping        Shipping
	Doubt           Doubt
	Recovered       Recovered

	Version     int
	Serials     Serials
	LastHolder  uint32
	ExpiredTo   ids.Token // records below this were dropped, unless their hold or snapshot existed
	ForgottenTo uint64    // no tombstone is due before this horizon

	// FingerprintKey is the first Secret that the shard had. A salvage changes
	// the Secret, but the records of tokens must go on matching their retries.
	FingerprintKey string

	// Trail is how far the horizon is behind the time that it has reached, or 0 while it has no horizon. See Reached.
	Trail int64

	// These are not stored.
	HorizonPace HorizonPace
	Cache       *Cache
}

// A Pass is the checkpoint of a scan of all of a shard's layers.
type Pass struct {
	After      uint64 // the last serial seen; 0 between passes
	Seen       int64
	Began      int64
	Finished   int64 // how many passes
	LastMillis int64 // how long the last one took
}

// Counts are for people, metrics and placement. No promise depends on them.
type Counts struct {
	Layers, Bytes               int64 // not yet deleted; only sealed layers have bytes
	DeletedLayers, DeletedBytes int64
	Snapshots, Holds, Links     int64
	Expired                     int64 // snapshots that retention has deleted
}

func (s *State) fields(c *codec) {
	number(c, &s.Version)
	c.flags(&s.Ready)
	var earlier earlierState
	isEarlier := s.Version < FirstShippedFormat
	if isEarlier {
		s.earlierFields(c, &earlier)
	}
	s.Losses.fields(c)
	s.Recent.fields(c)
	s.Serials.fields(c, s.Version)
	c.text(&s.Secret)
	c.text(&s.FingerprintKey)
	number(c, &s.Shards)
	number(c, &s.Horizon)
	if isEarlier {
		c.text(&earlier.paused)
		c.text(&s.Pauses.Operator)
	}
	number(c, &s.LastHolder)
	c.fixed(s.ExpiredTo[:])
	number(c, &s.ForgottenTo)
	for _, p := range []*Pass{&s.Mark, &s.Reconcile} {
		number(c, &p.After)
		number(c, &p.Seen)
		number(c, &p.Began)
		number(c, &p.Finished)
		number(c, &p.LastMillis)
	}
	n := &s.Counts
	for _, count := range []*int64{&n.Layers, &n.Bytes, &n.DeletedLayers, &n.DeletedBytes, &n.Snapshots, &n.Holds, &n.Links, &n.Expired} {
		number(c, count)
	}
	if isEarlier {
		if c.optional(s.Trail != 0) {
			number(c, &s.Trail)
		}
		if c.reading {
			earlier.convert(s)
		}
		return
	}
	number(c, &s.Trail)
	s.modeField(c)
	s.Pauses.fields(c, s.Version)
	s.Drop.fields(c)
	s.Ownership.fields(c)
	s.Migration.fields(c)
	s.Shipping.fields(c)
	s.Doubt.fields(c)
	if s.Version >= 12 {
		s.Recovered.fields(c)
	}
}

// Reached returns a time that has certainly passed, and that no one clock can move. It is a window after the horizon,
// except after the window was raised. The horizon then stands still until the present is a whole window ahead of it.
func (s State) Reached(window int64) int64 { return reached(s.Horizon, s.Trail, window) }

func reached(horizon, trail, window int64) int64 { return horizon + min(cmp.Or(trail, window), window) }

// Carried returns the time that was reached when this arbiter began, or its shard joined, carried forward by the monotonic clock.
func (tx *Tx) Carried() int64 {
	p := &tx.State.HorizonPace
	return reached(p.FirstHorizon, p.FirstTrail, tx.Env.Window) + tx.Env.Uptime - p.FirstAt
}

// Load reads the state for an arbiter that has just taken an epoch.
func Load(rows engine.Reader) (State, error) {
	v := NewView(0, rows)
	s := v.State()
	if v.err != nil {
		return State{}, v.err
	}
	s.raiseFormat()
	s.Serials.Next = max(s.Serials.Next, 1)
	s.HorizonPace = HorizonPace{FirstHorizon: s.Horizon, FirstTrail: s.Trail}
	s.Cache = &Cache{began: s.Serials.Next, Loads: map[ids.Shard]HeardLoad{}}
	return s, nil
}

// Save adds the state to a batch.
func (s *State) Save(batch *engine.Batch) { batch.Add(engine.Put, Table(TableState), Encode(s)) }

// ErrFormat means that the rows were written in a format that this binary does not read.
var ErrFormat = errors.New("unreadable format")

// State reads the stored state. A new shard has the zero state.
func (v *View) State() (s State) {
	data, found := v.read(Table(TableState))
	if !found {
		return s
	}
	v.Fail(s.Decode(data))
	return s
}

// Decode reads a stored state. The version comes first in every format, so that the rows of
// another format are refused as such, and not reported as damaged.
func (s *State) Decode(data []byte) error {
	c := codec{data: data, reading: true}
	s.fields(&c)
	switch {
	case s.Version > FormatVersion:
		return fmt.Errorf("%w: it has format %d, and this binary reads %d; run the version that wrote it", ErrFormat, s.Version, FormatVersion)
	case s.Version < oldestFormat:
		return fmt.Errorf("%w: format %d was never released, and cannot be upgraded to %d; keep its bucket, and start a new repository in another", ErrFormat, s.Version, FormatVersion)
	case !c.intact():
		return errors.New("the row with the shard's state is damaged")
	}
	return nil
}

// Checkpoint records how far a pass has come, so that the next arbiter
// resumes it. An after of 0 ends the pass.
func (tx *Tx) Checkpoint(p *Pass, after uint64, seen int) {
	if p.After == 0 {
		p.Began = tx.Env.Now
		p.Seen = 0
	}
	p.After = after
	p.Seen = p.Seen + int64(seen)
	if after == 0 {
		p.Finished = p.Finished + 1
		p.LastMillis = max(tx.Env.Now-p.Began, 0)
		p.Seen = 0
	}
}
