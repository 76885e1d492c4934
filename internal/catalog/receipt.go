package catalog

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// An early grant can be lost. Its holder then has a receipt, and the shard is in doubt, so it condemns
// nothing that the grant may have kept. This file lets a grant be early, and makes it again from its receipt.

// restOnHold says what an answer that shows a live hold waits for, and sets the hold's stamp.
func (tx *Tx) restOnHold(h *schema.Hold, caller Caller) {
	h.Stamp = h.ID.Serial
	fromEarlierGroup := h.ID.Serial < tx.State.Doubt.Group && h.ID.Holder != schema.LinkHolder
	if fromEarlierGroup && tx.mayBeRestoredUnshipped(h.ID.Serial) {
		// It may have been restored, and is then newer than its serial.
		h.Stamp = max(h.Stamp, tx.State.Shipping.Restored)
	}
	tx.restOnGrant(h.Stamp, caller)
}

// restOnGrant lets the grant with a stamp be early only for a caller that may have early grants.
func (tx *Tx) restOnGrant(stamp uint64, caller Caller) {
	switch {
	case caller.Durable:
		tx.RestsOn(stamp)
	case caller.Unwanted:
		tx.NeedsNoLease = true
	case !caller.HasTicket: // It could not restore the grant (H1).
		tx.RestsOn(stamp)
	}
}

// mayBeRestoredUnshipped is false for a hold that was never lost, so that renewing a durable one does not wait.
func (tx *Tx) mayBeRestoredUnshipped(serial uint64) bool {
	return !tx.State.Shipped(tx.State.Shipping.Restored) && tx.InGap(serial)
}

// ClearOthers clears the flag that says that callers with no ticket have had early grants. It still counts until this is shipped.
func (tx *Tx) ClearOthers() {
	if others := &tx.State.Doubt.Others; others.Admitted {
		*others = schema.Others{Stamp: tx.Stamp()}
	}
}

// lostInThisDoubt reports whether a serial is one that the shard may have granted and lost.
func lostInThisDoubt(v *schema.View, s *schema.State, serial uint64) bool {
	if !s.InDoubt() || serial < s.Doubt.From {
		return false
	}
	return serial < s.Doubt.Group && v.InGap(serial)
}

// ErrMayBeLost is not a final answer (H5).
var ErrMayBeLost = errors.New("the shard may have lost its first answer to this token; present that receipt with GetHold, or answer the roll call")

// earlyTokenLead is how many milliseconds a claim, and so a doubt, comes after the end of the lease at least (G3, G22).
const earlyTokenLead = 500

// precedesAnyDoubt reports whether a token is older than any doubt in which this decision could turn out lost (H5).
// The leader's clock may be as fast as the caller's, so the store's counts too. The doubt begins by that same clock.
func (tx *Tx) precedesAnyDoubt(token ids.Token) bool {
	earliest := tx.Env.Now
	if tx.Env.StoreTime != 0 {
		earliest = min(earliest, tx.Env.StoreTime+tx.LeaseLeft-schema.StoreTick)
	}
	return token.UnixMilli() <= earliest+earlyTokenLead
}

// mayBeLost reports whether a request may be the duplicate of a pin that the shard has lost.
func (tx *Tx) mayBeLost(req Request) bool {
	if !tx.State.InDoubt() || req.Token.UnixMilli() > tx.State.Doubt.Began {
		return false
	}
	_, rec := tx.ownRecord(req.Token, req.Holder.Number)
	return rec.Holder != req.Holder.Number
}

// restorable reports whether a receipt could bring back a hold that has no row (B11).
func restorable(v *schema.View, s *schema.State, id ids.Hold) bool {
	if !lostInThisDoubt(v, s, id.Serial) {
		return false
	}
	fenced := v.Has(schema.Table(schema.TableFenced).Holder(id.Holder))
	return !fenced && !v.Has(schema.BarredHoldKey(id))
}

// MayRestore reports whether a hold that has no row may come back with this layer in its chain. A lost layer never comes back (L3).
func (c Committed) MayRestore(id ids.Hold, layer ids.Layer) bool {
	state := c.State()
	return mayRestore(c.View, &state, id, layer)
}

// MayRestore is as for Committed.
func (tx *Tx) MayRestore(id ids.Hold, layer ids.Layer) bool {
	return mayRestore(&tx.View, tx.State, id, layer)
}

func mayRestore(v *schema.View, state *schema.State, id ids.Hold, layer ids.Layer) bool {
	// A request reads its cited holds before it waits for the shard to serve. Until then, the extent of a doubt is not known.
	if state.Serving() != nil {
		return true
	}
	layerIsLost := layer.Shard == id.Shard && lostInThisDoubt(v, state, layer.Serial)
	return !layerIsLost && restorable(v, state, id)
}

// bar keeps a late copy of its receipt from bringing back a hold that has ended (H4).
func (tx *Tx) bar(id ids.Hold) {
	if restorable(&tx.View, tx.State, id) {
		tx.PutKey(schema.BarredHoldKey(id))
	}
}

// Restore brings back a lost pin under its old ID, and does nothing if the hold is not lost or has ended.
// It does so even if the snapshot has been deleted, since the hold came first (B11). The error may be NeedLink.
func (tx *Tx) Restore(r schema.Receipt) error {
	h := r.Hold
	if r.Added > 0 || !restorable(&tx.View, tx.State, h.ID) || tx.HasHold(h.ID) {
		return nil
	}
	if h.IsOnLink() { // The link may be lost too. Its hold then keeps the parent until this doubt has ended (L4).
		link, err := tx.firmLink(ids.TokenAt(tx.LatestTime(), tx.Shard, 0), h.Linked, tx.LinkAnswer)
		if errors.Is(err, schema.LayerCondemned) { // Only an accepted loss can have taken it.
			tx.bar(h.ID)
			return nil
		}
		if _, refused := errors.AsType[schema.Refusal](err); refused {
			return fmt.Errorf("the hold's link cannot be made again yet: %v", err)
		}
		if err != nil {
			return err
		}
		h.Layer = link.ID
	} else if _, err := tx.SealedLayer(h.Layer); err != nil {
		return nil
	}
	tx.PutToken(tx.reclaimToken(h), recordOf(schema.Receipt{Hold: h}))
	tx.PutHoldRow(h)
	tx.markHeld(&h)
	tx.State.Counts.Holds++
	tx.State.Shipping.Restored = tx.State.NextSerial()
	tx.State.Shipping.Hold = tx.State.NextSerial()
	return nil
}

func recordOf(r schema.Receipt) schema.TokenRecord {
	h := r.Hold
	return schema.TokenRecord{
		Fingerprint: h.Fingerprint, Holder: h.ID.Holder,
		Outcome: schema.OutcomeHeld, Serial: h.ID.Serial, Layer: h.Layer.Serial, Added: r.Added, Opening: h.Opening,
	}
}

// ownRecord identifies a holder's record of a token, and returns the record if there is one.
func (tx *Tx) ownRecord(token ids.Token, holder uint32) (schema.RecordID, schema.TokenRecord) {
	id := tx.RecordOf(token, holder)
	rec, found := tx.Token(id)
	if found && rec.Holder != holder {
		return schema.FurtherRecord(token, holder), schema.TokenRecord{}
	}
	return id, rec
}

// reclaimToken undoes whatever a late copy of a lost hold's request has been decided as, and identifies
// the token's record. The holder acts on the first outcome, so nobody would release a second hold.
func (tx *Tx) reclaimToken(lost schema.Hold) schema.RecordID {
	id, rec := tx.ownRecord(lost.Token, lost.ID.Holder)
	switch rec.Outcome {
	case schema.OutcomeHeld:
		tx.Release(ids.Hold{Shard: tx.Shard, Holder: rec.Holder, Serial: rec.Serial})
	case schema.OutcomeForwarded:
		tx.DeleteRow(schema.Table(schema.TableOldForward).Token(lost.Token))
	}
	tx.DeleteToken(id)
	return id
}

// ReleaseToken follows the release of a receipt's hold. If that hold had been lost, it ends any
// other hold that its token has made since, and keeps the token from making one later (H4).
func (tx *Tx) ReleaseToken(r schema.Receipt) {
	if r.Hold.ID.Serial >= tx.State.Doubt.Group || !tx.InGap(r.Hold.ID.Serial) {
		return
	}
	id := tx.reclaimToken(r.Hold)
	if r.Hold.Token.UnixMilli() >= tx.State.Horizon {
		tx.PutToken(id, recordOf(r))
	}
}

// AddAgain is AddedUnder for a caller that has the grant's receipt. Lost layers are never restored, because their objects
// count as orphans. So it adds new ones. The receipt stands in for the permission, the quota and the token's age (L3).
func (tx *Tx) AddAgain(r schema.Receipt, req Add) (Added, error) {
	lost := r.Hold
	if lost.Token != req.Token || lost.Fingerprint != tx.fingerprint(req.Request) {
		return Added{}, schema.TokenMismatch
	}
	_, rec := tx.ownRecord(lost.Token, lost.ID.Holder)
	if rec.Outcome == schema.OutcomeHeld && rec.Fingerprint == lost.Fingerprint {
		// The hold was not lost, or has been made again already.
		tx.bar(lost.ID)
		return tx.AddedUnder(ids.Hold{Shard: tx.Shard, Holder: rec.Holder, Serial: rec.Serial}, req)
	}
	if !restorable(&tx.View, tx.State, lost.ID) {
		return tx.AddedUnder(lost.ID, req)
	}
	tx.reclaimToken(lost)
	req.hasReceipt = true
	req.Terms = lost.Terms
	req.Payer.Namespace = r.Namespace
	req.FewSiblings = true // so it is not forwarded
	var added Added
	var err error
	if req.Parent.Serial == 0 || req.Parent.Shard == tx.Shard {
		added, err = tx.Add(req)
	} else {
		added, err = tx.AddForwarded(req, tx.LinkAnswer)
	}
	if err == nil {
		tx.bar(lost.ID)
	}
	return added, err
}
