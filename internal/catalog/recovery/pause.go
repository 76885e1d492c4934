package recovery

import (
	"cmp"
	"strings"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Pause stops condemning and deleting, for an alarm. The first alarm's reason stands.
func Pause(tx *catalog.Tx, reason string) {
	if s := tx.State; s.Paused == s.OperatorsPause {
		addPause(s, reason)
	}
}

// PauseForOperator stops condemning and deleting, for an operator. The first reason stands.
func PauseForOperator(tx *catalog.Tx, reason string) {
	s := tx.State
	s.OperatorsPause = cmp.Or(s.OperatorsPause, reason)
	s.Paused = cmp.Or(s.Paused, reason)
}

// InheritPauses gives a shard that joins those pauses of shard 0 that are meant for the whole
// repository: an operator's, and a restore's.
func InheritPauses(tx *catalog.Tx, operatorsPause string, restored bool) {
	if operatorsPause != "" {
		PauseForOperator(tx, operatorsPause)
	}
	if restored {
		r := &tx.State.Recovery
		r.Restored = true
		r.Phase = cmp.Or(r.Phase, schema.PhaseRecovered) // A shard that is new has nothing to repair.
		addPause(tx.State, restoredPause)
	}
}

// addPause adds a reason to the earlier ones. One resume ends them all, so the operator must see
// them all.
func addPause(s *schema.State, reason string) {
	if s.Paused == "" {
		s.Paused = reason
	} else if !strings.Contains(s.Paused, reason) {
		s.Paused = reason + "; before that, " + s.Paused
	}
}

// Resume undoes Pause, and ends the alarms for missing objects.
func Resume(tx *catalog.Tx) {
	tx.State.Paused = ""
	tx.State.OperatorsPause = ""
	dismissAlarms(tx)
}
