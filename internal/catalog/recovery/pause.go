package recovery

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/doubt"
	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// Pause stops condemning and deleting, for an alarm. The first alarm's reason stands.
func Pause(tx *catalog.Tx, reason string) {
	p := &tx.State.Pauses
	if !p.Has(schema.PausedByAlarm) {
		p.Alarm = reason
	} else if p.Alarm == reason {
		return
	}
	tx.NoteStop(schema.PausedByAlarm)
}

// PauseForOperator stops condemning and deleting, for an operator. The first reason stands.
func PauseForOperator(tx *catalog.Tx, reason string) {
	if p := &tx.State.Pauses; !p.Has(schema.PausedByOperator) {
		p.Operator = reason
	}
	tx.NoteStop(schema.PausedByOperator)
}

// InheritPauses gives a shard that joins those pauses of shard 0 that are meant for the whole
// repository: an operator's, and a salvage's.
func InheritPauses(tx *catalog.Tx, operatorsPause string, salvaged bool) {
	if operatorsPause != "" {
		PauseForOperator(tx, operatorsPause)
	}
	if salvaged {
		tx.NoteStop(schema.PausedBySalvage)
	}
}

// MayResume returns nil unless deletion is stopped for a reason that the operator has not acknowledged.
// Each acknowledgement covers only its own reason. An operator's pause and an accepted loss need none.
func MayResume(s *schema.State, alarm, salvage bool) error {
	switch {
	case s.Pauses.Has(schema.PausedBySalvage) && !salvage:
		return errors.New("the catalog was salvaged; read docs/how-to/salvage.md, and use gc resume --restored")
	case s.HasUncleanStop():
		return errors.New("it waits after an unclean stop; see tidemark status, and use gc resume --unclean-stop first")
	case s.HasAlarm() && !alarm:
		return fmt.Errorf("it is paused by an alarm (%s); deal with that, and then add --alarm to gc resume", s.WhyPaused())
	}
	return nil
}

// Resume ends every pause and the alarms for missing objects. MayResume must have allowed it, and no drop may be under way.
func Resume(tx *catalog.Tx) {
	tx.RestsOnItself() // A deposed history may find nothing to change.
	tx.State.Pauses = schema.Pauses{}
	tx.State.Drop = schema.Drop{Version: tx.State.Drop.Version}
	dismissAlarms(tx)
}

// VouchForStop takes an operator's word that an unclean stop has lost nothing that is still needed. It ends no other pause.
func VouchForStop(tx *catalog.Tx) {
	tx.RestsOnItself() // as in Resume
	doubt.Vouch(tx)
	tx.State.Pauses.Reasons &^= schema.PausedByEarlierVersion
}
