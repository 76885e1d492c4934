package policy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A writer that counts as having begun too late displaces snapshots that are newer than its own. So a writer
// asks a node for the time before it begins, and that time needs no correction. For other callers, their holds
// are the evidence. They show how fast a clock was, even if the publish arrives late. And a
// caller that does not say when it began, such as an agent of the previous version, has been writing for as long
// as it has held what it builds on. Each of its publishes hands that time on to the hold on the new head, whose snapshot names the writer.

// LongAgo is the beginning of a writer that is not known to have begun after anything.
const LongAgo = 1

// A Lineage is what a holder's hold on a layer says about the writer that builds on it. It is zero if there is no such hold.
type Lineage struct {
	// Since is not after the holder began to hold the layer, or the layers from which it made that one.
	Since int64
	// Writer is 0 if it is not known which of the holder's writers is building on the layer.
	Writer uint64
}

// After returns the lineage of a layer that is made from one with another lineage.
func (l Lineage) After(source Lineage) Lineage {
	if source.Since == 0 {
		return l
	}
	return Lineage{Since: min(source.Since, cmp.Or(l.Since, source.Since)), Writer: source.Writer}
}

// Holdings are what a publisher's holds say about its writer.
type Holdings struct {
	Holder ids.Holder
	Head   schema.Hold // its oldest hold on the head, or zero
	// Lineage comes from the holds on the head, on its parent, and on the layer that it follows.
	// It is needed only if the caller does not say when it began.
	Lineage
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

// HoldsOn returns a holder's two oldest holds on a layer. It reports whether it has certainly found them all,
// which it has not if there are two, or if the layer has too many holds to look through.
func HoldsOn(v *schema.View, holder uint32, layer ids.Layer) (own []schema.Hold, all bool) {
	holds := schema.Table(schema.TableHeld).Serial(layer.Serial)
	keys := v.Keys(holds, holds.End(), mostHolds)
	for _, key := range keys {
		hold := schema.Hold{ID: ids.Hold{Shard: v.Shard, Holder: holder, Serial: key.LastSerial()}}
		found := v.Get(schema.HoldKey(hold.ID), &hold)
		if found {
			own = append(own, hold)
		}
		if len(own) == 2 {
			return own, false
		}
	}
	return own, len(keys) < mostHolds
}

// LineageOf returns what a holder's holds on a layer say. Each volume has a hold of its own, so
// with several holds, the next snapshot may be any of theirs, and must displace none of their checkpoints.
func LineageOf(v *schema.View, holder uint32, layer ids.Layer) Lineage {
	holds, all := HoldsOn(v, holder, layer)
	switch {
	case len(holds) == 0 && all:
		return Lineage{}
	case len(holds) == 0:
		return Lineage{Since: LongAgo}
	case all:
		return lineageOfHold(v, holds[0])
	default:
		return Lineage{Since: lineageOfHold(v, holds[0]).Since}
	}
}

func lineageOfHold(v *schema.View, hold schema.Hold) Lineage {
	own := WriterID(hold.ID.String(), "")
	switch {
	case hold.Since != 0:
		var writer schema.Pointer // it outlasts the snapshot
		v.Get(schema.WritersHoldKey(hold.ID.Serial), &writer)
		return Lineage{Since: hold.Since, Writer: cmp.Or(writer.To, lineageOfSnapshot(v, hold).Writer, own)}
	case pinsLayer(v, hold):
		published := lineageOfSnapshot(v, hold)
		return Lineage{Since: published.Since, Writer: cmp.Or(published.Writer, own)}
	default:
		return Lineage{Since: max(hold.Token.UnixMilli()-hold.Lead, LongAgo), Writer: own}
	}
}

// pinsLayer reports whether a hold is from a pin that named a layer, and no snapshot. That is how a writer
// goes on after it has lost its hold or its holder, so such a pin is no new beginning.
func pinsLayer(v *schema.View, hold schema.Hold) bool {
	if hold.Snapshot != 0 {
		return false
	}
	var decided schema.TokenRecord
	found := v.Get(v.RecordKey(hold.Token, hold.ID.Holder), &decided)
	return !found || decided.Added == 0
}

// lineageOfSnapshot returns the beginning of the first snapshot of a hold's layer, or LongAgo if there is none.
// It returns the snapshot's writer only if the same holder has published it.
func lineageOfSnapshot(v *schema.View, hold schema.Hold) Lineage {
	snapshot, published := firstSnapshot(v, hold.Layer)
	if !published {
		return Lineage{Since: LongAgo}
	}
	lineage := Lineage{Since: max(snapshot.Origin.Began, LongAgo)}
	var decided schema.TokenRecord
	found := v.Get(v.RecordKey(snapshot.Token, hold.ID.Holder), &decided)
	if found && decided.Holder == hold.ID.Holder {
		lineage.Writer = snapshot.Origin.Writer
	}
	return lineage
}

// firstSnapshot returns the oldest of a layer's snapshots that are not deleted, if there is one.
func firstSnapshot(v *schema.View, layer ids.Layer) (_ schema.Snapshot, found bool) {
	heads := schema.Table(schema.TableReference).Serial(layer.Serial).Tag(schema.ByHead)
	first := v.Keys(heads, heads.End(), 1)
	if len(first) == 0 {
		return schema.Snapshot{}, false
	}
	snapshot, _ := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: first[0].LastSerial()})
	return snapshot, true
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
		origin.Writer = cmp.Or(held.Writer, WriterID(held.Holder.String(), req.Token.String()))
		origin.Uploaded = uploaded
	}
	held.handOn(tx, origin.Began)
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
