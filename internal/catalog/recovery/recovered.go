package recovery

import (
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
)

// A recovery may be from a copy of the bucket whose layers are older than its logs. What the rows call garbage may then be
// all that is left of a snapshot, because the copy lacks the layer that replaced it. That layer may be on any shard.
// So a recovered shard deletes nothing until each recovered shard has looked for all its layers, and no shard has an alarm.

// NoteGroup comes first in each epoch, with the engine's group.
func NoteGroup(tx *catalog.Tx, group uint64) {
	s := tx.State
	recovered := s.Mode.Starting() && engine.RecoveredBetween(s.Recovered.Group, group)
	s.Recovered.Group = group
	if recovered && !s.Pauses.Has(schema.PausedBySalvage) { // A salvage has looked for the layers.
		s.Recovered.Unscanned, s.Recovered.Paused = true, true
	}
}

// NoteScanned records that the shard has looked for all its layers, and has raised an alarm if it has not found one.
func NoteScanned(tx *catalog.Tx) { tx.State.Recovered.Unscanned = false }

// MayLackLayers reports whether recovered shards must wait for this one.
func MayLackLayers(s *schema.State) bool { return s.Recovered.Unscanned || s.HasAlarm() }

// EndRecoveryPause lets the shard delete again, given that MayLackLayers was false on every shard.
func EndRecoveryPause(tx *catalog.Tx) { tx.State.Recovered.Paused = false }
