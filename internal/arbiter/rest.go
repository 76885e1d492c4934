package arbiter

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

// staleAfter is a little more than the time in which a shard that is awake advances its horizon.
const staleAfter = 400 * time.Millisecond

// catchUp makes up for the housekeeping that a sleeping shard has left out. It comes first in each group, so
// that no decision goes by the time at which the shard fell asleep.
func (o *Order) catchUp() {
	if len(o.open.answers) > 0 || !o.settings.Rest.HasBegun() {
		return
	}
	if (o.uptime() - staleAfter).Milliseconds() < o.state.HorizonPace.AdvancedAt {
		return
	}
	o.decide(func(tx *catalog.Tx) {
		tx.Housekeeping()
		tx.AdvanceHorizon()
		if o.settings.CatchUp != nil {
			o.settings.CatchUp(tx)
		}
	}, func(error) {})
}
