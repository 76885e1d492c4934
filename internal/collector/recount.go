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

// Every deletion waits for one lap, whose length is not known in advance. So a recount starts slowly, and speeds up
// evenly while anything waits. Short laps then cost little, and long ones end in time. See journal/recount.md.
const (
	// By longestLap it has read all of the shard's rows, and at least leastRows.
	longestLap = 25 * time.Second
	leastRows  = 50_000_000
	// A step reads at least leastPages. Its pause is shortened if it would read more than usualPages, which take a millisecond.
	leastPages, usualPages = 4, 32
)

// recount is the task that runs a catalog.Recount.
type recount struct {
	*Collector
	condemned task.Notifier

	counting catalog.Recount
	alarm    string        // it has yet to be committed
	rows     int64         // of the shard
	admitted time.Duration // when the queues were last read to their ends
	stepped  time.Duration // when the last step began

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

func (r *recount) isBusy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.busy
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
	more := r.admit(view, now)
	hadWork := r.counting.Busy()
	limit, pause := r.pace(r.counting.Waited(now), now-r.stepped)
	r.stepped = now
	_, lost := r.counting.Read(view, limit)
	if len(lost) > 0 {
		r.alarm = fmt.Sprintf("alarm: %v was condemned while it is in use, and is kept; run tidemark fsck", view.LayerID(lost[0].Layer))
		r.Log.Error(r.alarm, "rows", len(lost))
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
	r.busy = hadWork
	r.mu.Unlock()
	switch {
	case view.Err() != nil, more:
		return 0, view.Err()
	case !hadWork:
		return task.Idle(ctx, slowInterval/4), nil // Orphan objects and some links are condemned without a notice.
	}
	return pause, nil
}

// pace returns how many rows a step should read, and how long to pause after it.
func (r *recount) pace(waited, sinceLastStep time.Duration) (limit int, pause time.Duration) {
	lap := longestLap.Seconds()
	rowsPerSecond := 2 * float64(max(r.rows, leastRows)) * waited.Seconds() / (lap * lap)
	owed := rowsPerSecond * min(sinceLastStep, 2*pollInterval).Seconds()
	usualSeconds := float64(usualPages*r.Sizes.Page) / max(rowsPerSecond, 1)
	pause = time.Duration(usualSeconds * float64(time.Second))
	return max(int(owed), leastPages*r.Sizes.Page), min(max(pause, pageInterval), pollInterval)
}

// admit lets what has been condemned join the recount, in cohorts that make good batches of DELETEs.
func (r *recount) admit(view catalog.Committed, now time.Duration) (more bool) {
	if r.counting.Busy() && now < r.admitted+pollInterval {
		return false
	}
	more = r.counting.Admit(view, now, r.Sizes.Page)
	if !more {
		r.admitted = now
	}
	if r.counting.Busy() {
		n := view.State().Counts
		r.rows = n.Layers + n.Snapshots + n.Holds
	}
	return more
}
