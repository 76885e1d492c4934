package hosts

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// TimeForLostHosts returns how much longer a roll call must stay open, although every known ticket has answered.
// A salvage may have lost the newest hosts with their tickets, and cannot always tell that it has. They enrol
// again by themselves once shard 0 serves, so call this only while it does.
func (w *Detector) TimeForLostHosts(state *schema.State) time.Duration {
	if !state.Pauses.Has(schema.PausedBySalvage) {
		return 0
	}
	return max(w.firstRollCall()+w.waitAfterSalvage-w.clock.Monotonic(), 0)
}
