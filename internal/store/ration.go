package store

import (
	"sync"
	"time"
)

// When a store stalls, every committee is late at once. If each poll then asked all peers, sixty nodes would
// send that store twenty times its usual requests (journal/run-at-scale.md).
const (
	furtherAtOnce = 64
	furtherEvery  = 50 * time.Millisecond
)

// A ration limits how many witnesses a node asks beyond its committees. Its zero value is full.
// A poll that gets none goes on waiting, so it still asks every peer before it does without their votes.
type ration struct {
	mu     sync.Mutex
	fullAt time.Time
}

// take returns how many of the wanted witnesses may be asked now.
func (r *ration) take(wanted int, now time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	owed := max(r.fullAt.Sub(now), 0)
	taken := max(min(wanted, furtherAtOnce-int(owed/furtherEvery)), 0)
	r.fullAt = now.Add(owed + time.Duration(taken)*furtherEvery)
	return taken
}
