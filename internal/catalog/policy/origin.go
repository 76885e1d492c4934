package policy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A writer that counts as having begun too late displaces snapshots that are newer than its own. Its holds
// are the evidence against that. They show how fast its clock was, even if its publish arrives late. And a
// caller that does not say when it began, such as an agent of the previous version, has been writing for as long
// as it has held what it builds on. Each of its publishes hands that time on to the hold on the new head.

// LongAgo is the beginning of a writer that is not known to have begun after anything.
const LongAgo = 1

// Holdings are what a publisher's holds say about its writer.
type Holdings struct {
	Holder ids.Holder
	Head   schema.Hold // its oldest hold on the head, or zero
	// Since is the least HeldSince of the head, of its parent, and of the layer that it follows, or 0 if
	// none of them is held. It is needed only if the caller does not say when it began.
	Since int64
}

// WriterID identifies a holder's writer. Two hosts may choose the same name for theirs.
func WriterID(holder, name string) uint64 {
	sum := sha256.Sum256([]byte(holder + " " + name))
	return binary.BigEndian.Uint64(sum[:])
}

// ClockLead returns how far a token is in the future. The caller's clock is fast by at least that much.
func ClockLead(tx *schema.Tx, token ids.Token) int64 {
	return max(token.UnixMilli()-present(tx, token), 0)
}

// OldestHold returns a holder's oldest hold on a layer, which is zero if it has none. The answer
// is not certain if the layer has too many holds to look through.
func OldestHold(v *schema.View, holder uint32, layer ids.Layer) (_ schema.Hold, certain bool) {
	const mostHolds = 256 // a new layer has one, and a template may have thousands
	holds := schema.Table(schema.TableHeld).Serial(layer.Serial)
	keys := v.Keys(holds, holds.End(), mostHolds)
	for _, key := range keys {
		hold := schema.Hold{ID: ids.Hold{Shard: v.Shard, Holder: holder, Serial: key.LastSerial()}}
		found := v.Get(schema.HoldKey(hold.ID), &hold)
		if found {
			return hold, true
		}
	}
	return schema.Hold{}, len(keys) < mostHolds
}

// HeldSince returns a time that is not after a holder began to hold a layer, or the layers from which it
// made that one. It returns 0 if the holder does not hold the layer.
func HeldSince(v *schema.View, holder uint32, layer ids.Layer) int64 {
	hold, certain := OldestHold(v, holder, layer)
	switch {
	case !certain:
		return LongAgo
	case hold.ID.Serial == 0:
		return 0
	default:
		return cmp.Or(hold.Since, max(hold.Token.UnixMilli()-hold.Lead, LongAgo))
	}
}

// originOf returns the origin of a new snapshot that is no copy. Its Began is never 0.
func originOf(tx *schema.Tx, req Publication) schema.Origin {
	sent := req.Token.UnixMilli()
	held := req.Holdings
	lead := max(ClockLead(tx, req.Token), held.Head.Lead)
	earliest := func(claimed int64) int64 { return max(min(claimed, sent)-lead, LongAgo) }

	origin := req.Origin
	if origin.Began != 0 {
		origin.Began = earliest(origin.Began)
		return origin
	}
	uploaded := earliest(sent)
	if held.Head.ID.Serial != 0 { // the publish's own token is made after an upload that may have stalled
		uploaded = earliest(held.Head.Token.UnixMilli())
	}
	origin.Began = min(uploaded, cmp.Or(held.Since, uploaded))
	held.handOn(tx, origin.Began)
	if origin.Writer == 0 { // the checkpoints of one volume have the same beginning
		origin.Writer = WriterID(held.Holder.String(), fmt.Sprint("since ", origin.Began))
		origin.Uploaded = uploaded
	}
	return origin
}

// handOn records a writer's beginning in the hold on the head, unless that has been released.
func (h Holdings) handOn(tx *schema.Tx, began int64) {
	hold := schema.Hold{ID: h.Head.ID}
	if hold.ID.Serial == 0 {
		return
	}
	found := tx.Get(schema.HoldKey(hold.ID), &hold)
	if !found {
		return
	}
	hold.Since = began
	hold.Home = h.Holder.Home
	hold.HasHome = true
	tx.PutRow(schema.HoldKey(hold.ID), &hold)
}
