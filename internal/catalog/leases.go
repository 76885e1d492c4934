package catalog

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An OnLoan error aborts a decision that would delete a snapshot, or unmark a name, of which other nodes may still have
// leases (see package loans). The arbiter runs it again once the time has passed.
type OnLoan struct{ Left time.Duration }

func (OnLoan) Error() string {
	return "other nodes rely on that snapshot or name for another moment; retry"
}

// RecallLeases returns how long the deletion of a snapshot must wait for its leases, and keeps it from getting new ones.
func RecallLeases(v *schema.View, state *schema.State, leases schema.Leases, id ids.Snapshot) time.Duration {
	return recall(state, leases, id.Serial, func() bool {
		snapshot, gone := v.BriefSnapshot(id)
		if gone != nil {
			return v.Err() != nil
		}
		layer, _ := v.LayerOrLink(snapshot.Head.Serial)
		return layer.Lent || v.Err() != nil
	})
}

// RequireNoLease aborts the decision while a subject that may have been leased still is.
func (tx *Tx) RequireNoLease(subject uint64) {
	if left := recall(tx.State, tx.Env.Leases, subject, func() bool { return true }); left > 0 {
		tx.Abort(OnLoan{left})
	}
}

func recall(state *schema.State, leases schema.Leases, subject uint64, isLent func() bool) time.Duration {
	const untilServing = 500 * time.Millisecond
	switch {
	case leases == nil:
		return 0
	case state.Serving() == nil:
		return leases.Recall(subject, isLent)
	case isLent(): // The history that this one replaces may still be giving leases.
		return untilServing
	}
	return 0
}
