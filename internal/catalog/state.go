package catalog

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// formatVersion changes whenever an older binary would misread the rows. Formats
// up to 6 counted no usage, were never released, and cannot be upgraded.
const formatVersion = 7

// State is a shard's one row of settings, cursors and counters. The arbiter
// keeps it in memory, and writes it with every commit that changes it.
type State struct {
	Ready   bool   // it is on the list of shards and has copied the fences
	Secret  string // signs holder IDs
	Shards  int    // exact on shard 0, and a lower bound elsewhere
	Horizon int64  // Unix milliseconds; see token.go
	Paused  string // why deletion is stopped until an operator resumes it; see WhyPaused

	Mark, Reconcile Pass
	Counts          Counts
	Recent          Recent
	Recovery        Recovery
	Ownership       Ownership
	Losses          Losses

	version     int
	serials     serials
	lastHolder  uint32
	expiredTo   ids.Token // records below this were dropped, unless their thing lived
	forgottenTo uint64    // no tombstone is due before this horizon

	// fingerprintKey is the first Secret that the shard had. A restore changes
	// the Secret, but the records of tokens must go on matching their retries.
	fingerprintKey string

	// operatorsPause is the reason of an operator's pause. Paused differs from it if there is an alarm too.
	operatorsPause string

	// These are not stored.
	pace pace
	memo *memo
}

// A Pass is the checkpoint of a walk over all of a shard's layers.
type Pass struct {
	After      uint64 // the last serial seen; 0 between passes
	Seen       int64
	Began      int64
	Finished   int64 // how many passes
	LastMillis int64 // how long the last one took
}

// Counts are for people, metrics and place. No promise rests on them.
type Counts struct {
	Layers, Bytes               int64 // not yet deleted; only sealed layers have bytes
	DeletedLayers, DeletedBytes int64
	Snapshots, Holds, Links     int64
	Expired                     int64 // snapshots that retention has deleted
}

func (s *State) fields(c *codec) {
	number(c, &s.version)
	c.flags(&s.Ready)
	s.Recovery.fields(c)
	s.Ownership.fields(c)
	s.Losses.fields(c)
	s.Recent.fields(c)
	s.serials.fields(c)
	c.text(&s.Secret)
	c.text(&s.fingerprintKey)
	number(c, &s.Shards)
	number(c, &s.Horizon)
	c.text(&s.Paused)
	c.text(&s.operatorsPause)
	number(c, &s.lastHolder)
	c.fixed(s.expiredTo[:])
	number(c, &s.forgottenTo)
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
}

// Load reads the state for an arbiter that has just taken an epoch.
func Load(rows engine.Reader) (State, error) {
	v := NewView(0, rows)
	s := v.State()
	if v.err != nil {
		return State{}, v.err
	}
	s.version = formatVersion
	s.serials.next = max(s.serials.next, 1)
	s.pace = pace{firstHorizon: s.Horizon}
	s.memo = &memo{began: s.serials.next, loads: map[ids.Shard]heardLoad{}}
	return s, nil
}

// Save adds the state to a batch.
func (s *State) Save(batch *engine.Batch) { batch.Add(engine.Put, in(tableState), encode(s)) }

// WhyPaused says why nothing may be condemned or deleted, or returns "".
func (s *State) WhyPaused() string {
	switch {
	case s.Ownership.Foreign:
		return "another history of this shard owns the bucket"
	case s.Recovery.Unsettled():
		return "it is not settled, and grants nothing; " + s.Paused
	case s.Paused != "" && s.Losses.Alarms > 0:
		return s.Losses.alarm() + "; besides, " + s.Paused
	}
	return cmp.Or(s.Paused, s.Losses.alarm())
}

// ErrFormat means that the rows were written in a format that this binary does not read.
var ErrFormat = errors.New("unreadable format")

// State reads the stored state. A new shard has the zero state.
func (v *View) State() (s State) {
	data, found := v.raw(in(tableState))
	if !found {
		return s
	}
	v.fail(s.decode(data))
	return s
}

func (s *State) decode(data []byte) error {
	intact := decode(data, s)
	switch {
	case s.version > formatVersion:
		return fmt.Errorf("%w: it has format %d, and this binary reads %d; run the version that wrote it", ErrFormat, s.version, formatVersion)
	case s.version < formatVersion:
		return fmt.Errorf("%w: format %d was never released, and cannot be upgraded; start a new repository in an empty bucket", ErrFormat, s.version)
	case !intact:
		return errors.New("the row with the shard's state is damaged")
	}
	return nil
}
