package hosts

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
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
//
// Once a request for a holder has been refused, any try may be a late one of that request. So its silence then counts
// only from a try, and it takes a caller that is still asking to end its holds.
func (w *Detector) Liveness(holder uint32) (api.Liveness, error) {
	view := w.arbiter.Committed()
	row, watched := view.Watched(holder)
	w.mu.Lock()
	defer w.mu.Unlock()
	askedAgain, refused := w.refused[holder]
	if !watched || row.Salvaged || row.SuspectSince != 0 && !refused {
		return api.Liveness_LIVENESS_SILENT, view.Err()
	}
	now := w.clock.Monotonic()
	if refused && askedAgain <= w.heard[holder] {
		askedAgain = now
		w.refused[holder] = now
	}
	q, repeated := w.questions[holder]
	if !repeated || now-q.last > questionLife {
		q.first = now
	}
	delete(w.questions, holder)
	inFlight := w.interval / 10 // The last heartbeat of a dead host may take this long to arrive.
	if w.heard[holder] > q.first+inFlight {
		w.noteRefusal(holder)
		return api.Liveness_LIVENESS_ALIVE, nil
	}
	unheard := now - max(w.heard[holder], w.began, w.lastStalled, askedAgain)
	if unheard > quietBeats*w.interval && !w.stalled(now) {
		return api.Liveness_LIVENESS_SILENT, nil
	}
	q.last = now
	w.questions[holder] = q
	return api.Liveness_LIVENESS_UNSPECIFIED, nil
}

// LivenessOfAll is Liveness for a request that is refused for all its holders if one is alive.
// It asks about every holder, so that the waits for their heartbeats run side by side.
func (w *Detector) LivenessOfAll(holders []ids.Holder) ([]api.Liveness, error) {
	all := make([]api.Liveness, len(holders))
	for i, holder := range holders {
		var err error
		if all[i], err = w.Liveness(holder.Number); err != nil {
			return nil, err
		}
	}
	if slices.Contains(all, api.Liveness_LIVENESS_ALIVE) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, holder := range holders {
			w.noteRefusal(holder.Number)
		}
	}
	return all, nil
}

// noteRefusal keeps the time of a try, so that a caller who is refused again and again holds up no other. The caller holds mu.
func (w *Detector) noteRefusal(holder uint32) {
	if _, isNoted := w.refused[holder]; !isNoted {
		w.refused[holder] = 0
	}
}

// forgetOldQuestions must be called with the lock held.
func (w *Detector) forgetOldQuestions(now time.Duration) {
	maps.DeleteFunc(w.questions, func(_ uint32, q question) bool { return now-q.last > questionLife })
	maps.DeleteFunc(w.refused, func(holder uint32, _ time.Duration) bool {
		_, isWatched := w.heard[holder]
		return !isWatched
	})
}
