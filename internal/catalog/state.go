package catalog

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// formatVersion changes whenever an older binary would misread the rows.
// This one reads every format from oldestFormat on. Only a shard that takes part
// in settling needs settlingFormat, so the others can still go back a version.
const oldestFormat, formatVersion, settlingFormat = 3, 4, 5

// State is a shard's one row of settings, cursors and counters. The arbiter
// keeps it in memory, and writes it with every commit that changes it.
type State struct {
	Ready   bool   // it is on the list of shards and has copied the fences
	Secret  string // signs holder IDs
	Shards  int    // exact on shard 0, and a lower bound elsewhere
	Horizon int64  // Unix milliseconds; see token.go
	Paused  string // why nothing may be condemned or deleted

	Mark, Reconcile Pass
	Counts          Counts
	Recovery        Recovery

	version     int
	nextSerial  uint64
	lastHolder  uint32
	expiredTo   ids.Token // records below this were dropped, unless their thing lived
	forgottenTo uint64    // no tombstone is due before this horizon

	// fingerprintKey is the first Secret that the shard had. A restore changes
	// the Secret, but the records of tokens must go on matching their retries.
	fingerprintKey string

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
	Layers, Bytes               int64 // not yet deleted
	DeletedLayers, DeletedBytes int64
	Snapshots, Holds, Links     int64
}

func (s *State) readable() bool { return oldestFormat <= s.version && s.version <= settlingFormat }

func (s *State) fields(c *codec) {
	number(c, &s.version)
	recovered := s.Recovery != Recovery{}
	if c.flags(&s.Ready, &recovered, &s.Recovery.Forced); recovered {
		s.Recovery.fields(c)
	}
	c.text(&s.Secret)
	c.text(&s.fingerprintKey)
	number(c, &s.Shards)
	number(c, &s.Horizon)
	c.text(&s.Paused)
	number(c, &s.nextSerial)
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
	for _, count := range []*int64{&n.Layers, &n.Bytes, &n.DeletedLayers, &n.DeletedBytes, &n.Snapshots, &n.Holds, &n.Links} {
		number(c, count)
	}
}

// Load reads the state for an arbiter that has just taken an epoch.
func Load(rows engine.Reader, now int64) (State, error) {
	v := NewView(0, rows)
	s := v.State()
	if v.err != nil {
		return State{}, v.err
	}
	if s.Recovery.Unsettled() && s.version < settlingFormat {
		return State{}, errors.New("an older version began to restore this catalog; let it finish with tidemark fsck, or restore again")
	}
	s.version = max(s.version, formatVersion)

	// The counter alone keeps serials unique. Starting above the clock too
	// keeps object keys unique even after an operator accepts a loss of
	// commits, which takes the counter back (I4).
	const serialsPerMilli, latestMilli = 4096, 1 << 48
	s.nextSerial = max(s.nextSerial, 1, uint64(s.Recovery.generation)<<generationShift+uint64(min(max(now, 0), latestMilli))*serialsPerMilli)
	s.pace, s.memo = pace{firstHorizon: s.Horizon}, &memo{began: s.nextSerial, loads: map[ids.Shard]heardLoad{}}
	return s, nil
}

// Save adds the state to a batch.
func (s *State) Save(batch *engine.Batch) { batch.Add(engine.Put, in(tableState), encode(s)) }

// NextSerial returns a bound above every serial issued so far.
func (s *State) NextSerial() uint64 { return s.nextSerial }

// ErrFormat means that the rows were written in a format that this binary does not read.
var ErrFormat = errors.New("unreadable format")

// State reads the stored state. A new shard has the zero state.
func (v *View) State() (s State) {
	data, found := v.raw(in(tableState))
	if !found {
		return s
	}
	if ok := decode(data, &s); !s.readable() {
		v.fail(fmt.Errorf("%w: the catalog has format %d and this binary reads format %d; run the version that wrote it", ErrFormat, s.version, settlingFormat))
	} else if !ok {
		v.damaged(in(tableState))
	}
	return s
}
