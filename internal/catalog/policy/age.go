package policy

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// Users delete snapshots by their age, so a wrong age loses data. A snapshot's
// time of creation is the shard's idea of the present, which no single clock
// decides, raised to come strictly after the snapshots that it follows. A copy
// keeps the time of its original. That is only the best guess, so retention goes by two bounds
// instead: the snapshot's writer began no earlier than Origin.Began, and it was published no later
// than LatestCreated. See origin.go, and journal/snapshot-ages.md.

// clockTolerance is how far apart, in milliseconds, two clocks may be and still agree.
const clockTolerance = 1000

// storePrecision is how many milliseconds Env.StoreTime may be behind. A store tells the time in whole seconds, and its answer takes a while.
const storePrecision = 2000

// CompareClocks remembers the time if a caller's clock confirms the node's. A request that is as
// late as the node is slow seems to do so too, so the remembered time never takes a big step back.
func CompareClocks(tx *schema.Tx, token ids.Token) {
	apart := tx.Env.Now - token.UnixMilli()
	agree := -clockTolerance <= apart && apart <= clockTolerance
	start := tx.Env.Now - tx.Env.Uptime
	if agree && start >= tx.State.Cache.ConfirmedStart-clockTolerance {
		tx.State.Cache.ConfirmedStart = start
	}
}

// medianTime returns the median of three clocks: the node's, the caller's, and the
// last confirmed time, carried forward by the monotonic clock. So it is right
// if any two of them are.
func medianTime(tx *schema.Tx, token ids.Token) int64 {
	node := tx.Env.Now
	caller := token.UnixMilli()
	carried := tx.State.Cache.ConfirmedStart + tx.Env.Uptime
	if tx.State.Cache.ConfirmedStart == 0 {
		// No caller has agreed with this leader yet, so the horizon has to serve.
		// It lags by the time that the shard spent without a leader. A node that
		// is behind even the horizon leaves the caller as the best witness.
		carried = tx.Carried()
		if node < carried-clockTolerance {
			return caller
		}
	}
	// The carried time may be as slow as the node, if it is the horizon or a late request has confirmed it.
	carried = max(carried, tx.Env.StoreTime)
	median := max(min(node, caller), min(max(node, caller), carried))
	return median
}

// present returns the best guess at the time. That is the median, unless the caller's time is later
// by no more than the median may be early.
func present(tx *schema.Tx, token ids.Token) int64 {
	median := medianTime(tx, token)
	// A node that is slow by less than the tolerance has set the carried time too, and so has two votes.
	latest := median + clockTolerance
	if tx.Env.Now < median && median == tx.Env.StoreTime {
		latest = median + storePrecision
	}
	// If the store's replies are slow, its clock may agree with a caller that is later still.
	latest = max(latest, tx.Env.StoreTime+tx.Env.StoreLag)
	if caller := token.UnixMilli(); median < caller && caller <= latest {
		return caller
	}
	return median
}

// MostAhead is how far in the future one wrong clock can date a snapshot.
const MostAhead = clockTolerance * time.Millisecond

// LastPublished is schema.View.LastPublished, given an ID.
func LastPublished(v *schema.View, id ids.Layer) int64 { return v.LastPublished(id.Serial) }

// MayHaveForeignDescendants reports whether another shard may have a link to a layer, or to one that is stacked on it.
func MayHaveForeignDescendants(v *schema.View, id ids.Layer) bool {
	const mostLayers = 2 * schema.MaxDepth // a larger family is not worth reading
	family := []uint64{id.Serial}
	for i := 0; i < len(family); i++ {
		_, linked := OldestHold(v, schema.LinkHolder, ids.Layer{Shard: id.Shard, Serial: family[i]})
		if linked || len(family) > mostLayers {
			return true
		}
		children := v.Referrers(family[i], schema.ByChild, 0, popular)
		if len(children) == popular { // a child may be on its way to another shard
			return true
		}
		family = append(family, children...)
	}
	return false
}

// NotePublished makes later snapshots of a layer, or of what is stacked on a
// layer or a link, come after a time.
func NotePublished(tx *schema.Tx, l *schema.Layer, created int64) {
	if created > l.Published {
		l.Published = created
		tx.PutLayer(*l)
	}
}

// agesDescendants reports whether later snapshots on a head must come after this one. Anybody who may read
// a template can publish its head again, at a time that they have pushed into the future. If that counted,
// other tenants' forks would look newer than their later snapshots, which retention would then delete.
func (req Publication) agesDescendants(head schema.Layer) bool {
	return !req.Confined || tenants.Namespace(head.Payer.Namespace) == tenants.Namespace(req.Namespace)
}

// An Original is what a snapshot's own shard said about it to a publish that
// claims to be a copy of it.
type Original struct {
	ID      ids.Snapshot
	Created int64          // 0 if that shard has not answered
	Refusal schema.Refusal // if the snapshot is gone

	// These are as in Snapshot.
	Expires, LatestCreated, Released, Undeleted int64
	Origin                                      schema.Origin

	Marks []schema.Mark // as from MarksOf
}

// creationTime decides the time of a new snapshot.
func creationTime(tx *schema.Tx, req Publication, head schema.Layer) (int64, error) {
	switch original := req.CopyOf; {
	case original == nil:
		// An earlier snapshot of the same head has the same content, so it may tie.
		after := max(LastPublished(&tx.View, tx.LayerID(head.ParentRow)), req.After)
		date := present(tx, req.Token)
		if req.Created != 0 {
			date = min(date, req.Created)
		}
		return max(date, head.Published, after+1), nil
	case original.Refusal != 0:
		return 0, original.Refusal
	case original.Created == 0:
		return 0, schema.ErrOriginalUnknown
	default:
		return original.Created, nil
	}
}

// latestPresent returns a time that is not before the present, even if one clock is wrong.
func latestPresent(tx *schema.Tx, token ids.Token) int64 {
	if tx.State.Cache.ConfirmedStart == 0 {
		// Only two clocks are known, they disagree, and the median may have chosen the slow one.
		return max(tx.Env.Now, token.UnixMilli())
	}
	return present(tx, token)
}

// ExpiryAfter returns the time at which a lifetime that begins now is certainly over, or 0 for none.
func ExpiryAfter(tx *schema.Tx, token ids.Token, ttl int64) int64 {
	if ttl == 0 {
		return 0
	}
	return max(latestPresent(tx, token), token.UnixMilli()) + ttl
}

// setLifetime gives a new snapshot the times that retention goes by.
func setLifetime(tx *schema.Tx, s *schema.Snapshot, req Publication) {
	if req.CopyOf != nil {
		s.Expires = req.CopyOf.Expires
		s.LatestCreated = req.CopyOf.LatestCreated
		s.Origin = req.CopyOf.Origin
		s.Released = req.CopyOf.Released
		s.Undeleted = req.CopyOf.Undeleted
		return
	}
	s.Expires = ExpiryAfter(tx, req.Token, req.TTL)
	if latest := max(latestPresent(tx, req.Token), req.Token.UnixMilli()); latest > s.Created && req.Created == 0 {
		s.LatestCreated = latest
	}
	s.Origin = originOf(tx, req)
	if s.Origin.Uploaded != 0 && !tx.HasHold(req.Holdings.Head.ID) {
		s.Released = s.Created
	}
}
