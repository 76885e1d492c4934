package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// Users delete snapshots by their age, so a wrong age loses data. A snapshot's
// time of creation is the shard's idea of the present, which no single clock
// decides, raised to come strictly after the snapshots that it follows. A copy
// keeps the time of its original. See journal/snapshot-ages.md.

// clockTolerance is how far apart, in milliseconds, two clocks may be and still agree.
const clockTolerance = 1000

// compareClocks remembers the time if a caller's clock confirms the node's.
func (tx *Tx) compareClocks(token ids.Token) {
	apart := tx.env.Now - token.UnixMilli()
	if -clockTolerance <= apart && apart <= clockTolerance {
		tx.State.memo.confirmedStart = tx.env.Now - tx.env.Uptime
	}
}

// present returns the median of three clocks: the node's, the caller's, and the
// last confirmed time, carried forward by the monotonic clock. So it is right
// if any two of them are.
func (tx *Tx) present(token ids.Token) int64 {
	node := tx.env.Now
	caller := token.UnixMilli()
	carried := tx.State.memo.confirmedStart + tx.env.Uptime
	if tx.State.memo.confirmedStart == 0 {
		// No caller has agreed with this leader yet, so the horizon has to serve.
		// It lags by the time that the shard spent without a leader. A node that
		// is behind even the horizon leaves the caller as the best witness.
		carried = tx.State.pace.firstHorizon + tx.env.Window + tx.env.Uptime
		if node < carried-clockTolerance {
			return caller
		}
	}
	return max(min(node, caller), min(max(node, caller), carried))
}

// LastPublished returns the creation time of the latest snapshot of a layer or,
// if it has had none, of its nearest ancestor that has. Deleted snapshots count.
// It returns 0 if there is no such snapshot.
func (v *View) LastPublished(id ids.Layer) int64 {
	serial := id.Serial
	for depth := 0; serial != 0 && depth <= MaxDepth; depth++ {
		l, found := v.row(serial)
		if !found || l.published != 0 {
			return l.published
		}
		serial = l.keeps
	}
	return 0
}

// notePublished makes later snapshots of a layer, or of what is stacked on a
// layer or a link, come after a time.
func (tx *Tx) notePublished(l *Layer, created int64) {
	if created > l.published {
		l.published = created
		tx.putLayer(*l)
	}
}

// agesDescendants reports whether later snapshots on a head must come after this one. Anybody who may read
// a template can publish its head again, at a time that they have pushed into the future. If that counted,
// other tenants' forks would look newer than their later snapshots, which retention would then delete.
func (req Publish) agesDescendants(head Layer) bool {
	return !req.Confined || tenants.Namespace(head.payer.Namespace) == tenants.Namespace(req.Namespace)
}

// An Original is what a snapshot's own shard said about it to a publish that
// claims to be a copy of it.
type Original struct {
	Created int64   // 0 if that shard has not answered
	Refusal Refusal // if the snapshot is gone

	Expires, LatestCreated int64 // as in Snapshot
}

// creationTime decides the time of a new snapshot.
func (tx *Tx) creationTime(req Publish, head Layer) (int64, error) {
	switch original := req.CopyOf; {
	case original == nil:
		// An earlier snapshot of the same head has the same content, so it may tie.
		after := max(tx.LastPublished(tx.layerID(head.keeps)), req.After)
		return max(tx.present(req.Token), head.published, after+1), nil
	case original.Refusal != 0:
		return 0, original.Refusal
	case original.Created == 0:
		return 0, ErrOriginalUnknown
	default:
		return original.Created, nil
	}
}
