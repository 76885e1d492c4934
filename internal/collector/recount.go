package collector

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/task"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
)

const (
	// A recount reads this many rows a second, unless a lap would then take longer than longestLap.
	// Every deletion waits for one lap. See journal/recount.md.
	recountRate = 1_000_000
	longestLap  = 20 * time.Second
	// pagesInAStep makes a step take less than a millisecond.
	pagesInAStep = 32
)

// recount is the task that runs a catalog.Recount.
type recount struct {
	*Collector
	condemned task.Notifier

	counting catalog.Recount
	alarm    string        // it has yet to be committed
	rate     float64       // in rows a second
	admitted time.Duration // when the queues were last read to their ends
	due      time.Duration // when the next page should be read

	mu      sync.Mutex
	cleared catalog.Recounted
	busy    bool
}

// wake says that something has been condemned. A busy recount keeps its pace, and will see that by itself.
func (r *recount) wake() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.busy {
		r.condemned.Notify()
	}
}

// proofs returns what may be deleted now. It may be called by any task.
func (r *recount) proofs() catalog.Proofs {
	covered := r.Owner.Covered()
	r.mu.Lock()
	defer r.mu.Unlock()
	return catalog.Proofs{Covered: covered, Recounted: r.cleared}
}

func (r *recount) step(ctx context.Context) (time.Duration, error) {
	view := r.Arbiter.Committed()
	now := r.Clock.Monotonic()
	r.due = max(r.due, now-slowInterval) // It makes up for late timers, but not for a long stall.
	if !r.counting.Busy() {
		r.due = now
	}
	more := r.admit(view, now)
	hadWork := r.counting.Busy()
	limit := pagesInAStep * r.Sizes.Page
	seen, lost := r.counting.Read(view, limit)
	if len(lost) > 0 {
		r.alarm = fmt.Sprintf("alarm: %v was condemned while it is in use, and is kept; run tidemark fsck", view.LayerID(lost[0].Layer))
	}
	if r.alarm != "" {
		alarm := r.alarm
		if err := r.do(ctx, func(tx *catalog.Tx) { recovery.Pause(tx, alarm) }); err != nil {
			return 0, err
		}
		r.alarm = ""
	}
	r.mu.Lock()
	r.cleared = r.counting.Proof()
	r.busy = r.counting.Busy()
	r.mu.Unlock()
	switch {
	case view.Err() != nil, more:
		return 0, view.Err()
	case !hadWork:
		return slowInterval / 4, nil // Orphan objects and some links are condemned without a notice.
	case seen < limit: // It has finished, or waits for a drop.
		return pollInterval, nil
	}
	r.due += time.Duration(float64(seen) / r.rate * float64(time.Second))
	return r.due - r.Clock.Monotonic(), nil
}

// admit lets what has been condemned join the recount, in cohorts that make good batches of DELETEs.
func (r *recount) admit(view catalog.Committed, now time.Duration) (more bool) {
	if r.counting.Busy() && now < r.admitted+pollInterval {
		return false
	}
	more = r.counting.Admit(view, r.Sizes.Page)
	if !more {
		r.admitted = now
	}
	if r.counting.Busy() {
		n := view.State().Counts
		rows := max(n.Layers+n.Snapshots+n.Holds, r.counting.LastLap()) // Only the latter includes tombstones.
		r.rate = max(recountRate, float64(rows)/longestLap.Seconds())
	}
	return more
}
