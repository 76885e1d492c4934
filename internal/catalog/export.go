package catalog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/tidemark/tidemark/internal/engine"
)

// Export visits the shard's rows as they were at one moment, until visit fails.
// It leaves out the state, and returns that as stored and as read.
func (c Committed) Export(visit func(key, value []byte) error) (stored []byte, s State) {
	c.scan(key(" "), key("\x7f"), math.MaxInt, func(k key, data []byte) {
		if k[0] != tableState {
			c.fail(visit(k, data))
		} else if c.decode(k, data, &s) {
			stored = append(stored, data...)
		}
	})
	return stored, s
}

// Import adds an exported row to a batch for a shard that has no state yet.
func Import(batch *engine.Batch, k, value []byte) {
	switch {
	case k[0] == tableWatched:
		// No host can send a heartbeat under its old ID, and the fence agent would turn them all off.
		return
	case k[0] == tableEra:
		// The new cluster counts its forced starts from the beginning.
		return
	}
	batch.Add(engine.Put, k, value)
}

// HasState reports whether a shard has served, or has been imported whole.
func (v *View) HasState() bool { return v.has(in(tableState)) }

// HasRow reports whether an import has got as far as a key.
func (v *View) HasRow(k []byte) bool { return v.has(k) }

// ImportState ends an import. The shard starts paused and unsettled.
func ImportState(batch *engine.Batch, stored []byte, generation int) error {
	var s State
	if !decode(stored, &s) || !s.readable() {
		return errors.New("this binary cannot read the backup; run the version that wrote it")
	}
	// Holder numbers that were issued after the backup will be issued again. A
	// new secret keeps two hosts from sharing an ID, and a fence.
	s.Secret = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s/%d", s.Secret, generation)))
	s.version = settlingFormat
	s.Recovery = Recovery{generation: generation, phase: unwalked, before: s.nextSerial}
	s.Paused, s.Mark.After, s.Reconcile.After = restoredPause, 0, 0
	s.Save(batch)
	return nil
}

// ImportNothing starts a shard that is younger than the backup. If it has
// objects all the same, it was lost whole, and they too wait for the operator.
func ImportNothing(batch *engine.Batch, generation int, hasObjects bool) {
	s := State{version: formatVersion, Recovery: Recovery{generation: generation}}
	if hasObjects {
		s.Recovery.phase, s.Paused = settled, restoredPause
	}
	s.Save(batch)
}
