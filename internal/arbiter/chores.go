package arbiter

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog"
)

const (
	// A background decision that writes this many bytes is part of a backlog, and worth a commit of its own.
	bulkBytes = 1 << 10
	// A shard has credit for this many other commits of its background work, which is enough to
	// delete the deepest chain without a pause. It earns one in each choreEarnedEvery.
	mostChoreCredit  = 256
	choreEarnedEvery = time.Second
)

// A choreCredit decides which background decisions wait up to longestRide for another's commit. A commit costs the same
// whatever its size, so a lightly used shard would otherwise spend most of its commits on chores (journal/lateness.md). Its zero value is full.
type choreCredit struct{ spentUntil time.Time }

// mayRide is given a background decision that has just run.
func (c *choreCredit) mayRide(tx *catalog.Tx, now time.Time) bool {
	if tx.Written() >= bulkBytes {
		return false
	}
	isRoutine := tx.IsHousekeeping() && !tx.HasChanged()
	if isRoutine || c.spentUntil.Sub(now) > (mostChoreCredit-1)*choreEarnedEvery {
		return true
	}
	if c.spentUntil.Before(now) {
		c.spentUntil = now
	}
	c.spentUntil = c.spentUntil.Add(choreEarnedEvery)
	return false
}
