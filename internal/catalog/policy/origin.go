package policy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A push that counts as having begun too late displaces pushes that are newer than itself. So a writer
// asks a node for the time before it begins, and that time needs no correction. For other callers, their holds
// are the evidence. They show how fast a clock was, even if the publish arrives late. And a caller that does
// not say when it began has been writing for as long as it has held what it builds on. Each of its publishes
// hands that time on to the hold on the new head.

// LongAgo is the beginning of a writer that is not known to have begun after anything.
const LongAgo = 1

// Holdings are what a publisher's holds say about its writer.
type Holdings struct {
	Holder ids.Holder
	Head   schema.Hold // its oldest hold on the head, or zero
	// Since is the earliest HeldSince of the head, its parent, and the layer that it follows.
	// It is needed only if the caller does not say when it began.
	Since int64
}

// WriterID identifies a holder's writer. Two hosts may choose the same name for theirs.
func WriterID(holder, name string) uint64 {
	sum := sha256.Sum256([]byte(holder + " " + name))
	return binary.BigEndian.Uint64(sum[:])
}

// ClockLead returns how far a token is in the future. The caller's clock is fast by at least that much.
func ClockLead(tx *schema.Tx, token ids.Token) int64 {
	return max(token.UnixMilli()-medianTime(tx, token), 0)
}

// mostHolds is how many holds of a layer are looked through. A new layer has one, and a template may have thousands.
const mostHolds = 256

// OldestHold returns a holder's oldest hold on a layer, or zero. With zero, mayHold says
// that the layer has too many holds to look through.
func OldestHold(v *schema.View, holder uint32, layer ids.Layer) (_ schema.Hold, mayHold bool) {
	serials := v.Referrers(layer.Serial, schema.ByHold, 0, mostHolds)
	for _, serial := range serials {
		if hold, found := v.Hold(ids.Hold{Shard: v.Shard, Holder: holder, Serial: serial}); found {
			return hold, true
		}
	}
	return schema.Hold{}, len(serials) == mostHolds
}

// HeldSince returns a time that is not after a holder began to hold a layer, or the layers from which
// it made that one. It returns 0 if the holder does not hold the layer.
func HeldSince(v *schema.View, holder uint32, layer ids.Layer) int64 {
	hold, mayHold := OldestHold(v, holder, layer)
	row, _ := v.LayerOrLink(layer.Serial)
	switch {
	case row.Lent: // Its oldest hold may be on another shard.
		return LongAgo
	case !mayHold:
		return 0
	case hold.ID.Serial == 0:
		return LongAgo
	case hold.Since != 0:
		return hold.Since
	case !pinsLayer(v, hold):
		return max(hold.Token.UnixMilli()-hold.Lead, LongAgo)
	}
	first := snapshotsOf(v, layer.Serial, 1)
	if len(first) == 0 {
		return LongAgo
	}
	return max(first[0].Origin.Began, LongAgo)
}

// pinsLayer reports whether a hold is from a pin that named a layer, and no snapshot. That is how a writer
// goes on after it has lost its hold or its holder, so such a pin is no new beginning.
func pinsLayer(v *schema.View, hold schema.Hold) bool {
	if hold.Snapshot != 0 {
		return false
	}
	decided, found := v.Token(v.RecordOf(hold.Token, hold.ID.Holder))
	return !found || decided.Added == 0
}

// originOf returns the origin of a new snapshot that is no copy. Its Began is never 0.
func originOf(tx *schema.Tx, req Publication) schema.Origin {
	origin := req.Origin
	if req.BeganConfirmed {
		origin.Began = min(origin.Began, present(tx, req.Token))
		return origin
	}
	sent := req.Token.UnixMilli()
	held := req.Holdings
	lead := max(ClockLead(tx, req.Token), held.Head.Lead)
	earliest := func(claimed int64) int64 { return max(min(claimed, sent)-lead, LongAgo) }

	if origin.Began != 0 {
		origin.Began = earliest(origin.Began)
		return origin
	}
	uploaded := earliest(sent)
	if held.Head.ID.Serial != 0 { // the publish's own token is made after an upload that may have stalled
		uploaded = earliest(held.Head.Token.UnixMilli())
	}
	origin.Began = min(uploaded, cmp.Or(held.Since, uploaded))
	if origin.Writer == 0 {
		origin.Uploaded = uploaded
	}
	held.handOn(tx, origin.Began)
	return origin
}

// handOn records a writer's beginning in the hold on the head, unless that has been released.
func (h Holdings) handOn(tx *schema.Tx, began int64) {
	if h.Head.ID.Serial == 0 {
		return
	}
	hold, found := tx.Hold(h.Head.ID)
	if !found {
		return
	}
	hold.Since = began
	hold.Home = h.Holder.Home
	hold.HasHome = true
	tx.PutHoldRow(hold)
}
