package hosts

import (
	"maps"
	"time"

	"github.com/tidemark/tidemark/api"
)

const (
	// quietBeats is how many heartbeats a holder must have missed before somebody may attest that it is dead.
	quietBeats = 2
	// questionLife is how long a question is remembered if nobody repeats it. Callers retry sooner than that.
	questionLife = 5 * time.Second
)

// A question is the wish to end a holder's holds, as several tries of one request have made it known.
type question struct{ first, last time.Duration }

// Liveness says whether a holder still sends heartbeats. A recent one proves nothing, because a host is often fenced just after
// it was powered off. So the answer stays undecided until the holder is heard after the first try, or has missed two heartbeats.
func (w *Detector) Liveness(holder uint32) (api.Liveness, error) {
	view := w.arbiter.Committed()
	row, watched := view.Watched(holder)
	w.mu.Lock()
	defer w.mu.Unlock()
	if !watched || row.Salvaged || row.SuspectSince != 0 {
		return api.Liveness_LIVENESS_SILENT, view.Err()
	}
	now := w.clock.Monotonic()
	q, repeated := w.questions[holder]
	if !repeated || now-q.last > questionLife {
		q.first = now
	}
	delete(w.questions, holder)
	inFlight := w.interval / 10 // The last heartbeat of a dead host may take this long to arrive.
	if w.heard[holder] > q.first+inFlight {
		return api.Liveness_LIVENESS_ALIVE, nil
	}
	unheard := now - max(w.heard[holder], w.began, w.lastStalled)
	if unheard > quietBeats*w.interval && !w.stalled(now) {
		return api.Liveness_LIVENESS_SILENT, nil
	}
	q.last = now
	w.questions[holder] = q
	return api.Liveness_LIVENESS_UNSPECIFIED, nil
}

// forgetOldQuestions must be called with the lock held.
func (w *Detector) forgetOldQuestions(now time.Duration) {
	maps.DeleteFunc(w.questions, func(_ uint32, q question) bool { return now-q.last > questionLife })
}
