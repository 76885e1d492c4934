package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// ErrHoldInDoubt is not a refusal, so the caller goes on as if the shard were down.
var ErrHoldInDoubt = errors.New("the shard has gone back in time and has no such hold, but keeps its layers for now")

// existingHold reads a hold so that its URLs can be renewed. A hold that has no row counts as
// released, unless the shard may have lost the row.
func (tx *Tx) existingHold(id ids.Hold, layer ids.Layer) (schema.Hold, error) {
	// A history that does not own the bucket may lack the hold, or have one that has ended.
	if err := tx.State.Serving(); err != nil {
		return schema.Hold{}, err
	}
	if h, live := tx.LiveHold(id); live {
		return h, nil
	}
	if mayHaveLost(&tx.View, tx.State, id, layer) || restorable(&tx.View, tx.State, id) {
		return schema.Hold{}, ErrHoldInDoubt
	}
	return schema.Hold{ID: id, Released: true}, nil
}

// MayHaveLost reports whether a hold that has no row may have been lost, and not ended.
func (c Committed) MayHaveLost(id ids.Hold, layer ids.Layer) bool {
	state := c.State()
	lost := mayHaveLost(c.View, &state, id, layer) || restorable(c.View, &state, id)
	return lost && c.Err() == nil
}

// mayHaveLost is false for a fenced holder, because a fence ends the holds that were lost too (I9).
// The hold's layer is zero if it is not known.
func mayHaveLost(v *schema.View, s *schema.State, id ids.Hold, layer ids.Layer) bool {
	if !s.MayLackHolds() || v.Has(schema.Table(schema.TableFenced).Holder(id.Holder)) {
		return false
	}
	if s.Pauses.Has(schema.PausedBySalvage | schema.PausedByEarlierVersion) {
		return true
	}
	// An accepted loss ends only the holds on the layers that it drops, and those stay until the pause ends.
	switch {
	case layer.Serial == 0:
		return true
	case layer.Shard != v.Shard: // The hold was on a link.
		return v.Count(schema.DyingToKey(layer), 1) > 0
	}
	return v.IsDropped(layer.Serial)
}

// SealedHold reads a hold on a sealed layer, to renew its download URLs. It never makes a hold.
// The layer is the one that the caller is known to have held, or zero.
func (tx *Tx) SealedHold(id ids.Hold, layer ids.Layer) (schema.Hold, error) {
	h, err := tx.existingHold(id, layer)
	if err != nil || h.Released {
		return h, err
	}
	row, err := tx.HeldRow(h)
	if err == nil && row.State != schema.Sealed {
		err = schema.LayerNotSealed
	}
	return h, err
}

// ShowHold is SealedHold for a caller that may want to know whether the hold is shipped, or to wait for that.
// The error may be NeedLink.
func (tx *Tx) ShowHold(id ids.Hold, layer ids.Layer, caller Caller) (schema.Hold, error) {
	h, err := tx.SealedHold(id, layer)
	if err != nil || h.Released {
		return h, err
	}
	if h.IsOnLink() && caller.Durable { // An interim hold is settled only once its link is firm too.
		link, _ := tx.HeldRow(h)
		if err := tx.requireFirm(link); errors.Is(err, schema.LayerCondemned) {
			tx.Release(id)
			return schema.Hold{ID: id, Released: true}, nil
		} else if err != nil {
			return h, err
		}
	}
	tx.restOnHold(&h, caller)
	if !tx.State.Shipped(h.Stamp) {
		_, rec := tx.ownRecord(h.Token, id.Holder)
		h.Fingerprint = rec.Fingerprint
		h.Opening = rec.Opening
	}
	return h, nil
}

// AddedUnder reads the hold and the layers that req was granted, to renew their upload URLs.
// Unlike a retry of Add, it makes no new ones if the shard has lost them.
func (tx *Tx) AddedUnder(id ids.Hold, req Add) (Added, error) {
	h, err := tx.existingHold(id, ids.Layer{})
	if err != nil || h.Released {
		return Added{Hold: h}, err
	}
	if h.Token != req.Token {
		return Added{}, schema.TokenMismatch
	}
	// A token's record lasts as long as its hold (I8), so this is always a replay.
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		return schema.TokenRecord{}, errors.New("the hold's token has no record")
	})
	added, err := tx.addedOf(req, rec, err)
	if err != nil || req.Caller == (Caller{}) {
		return added, err // A mere renewal needs no other shard.
	}
	return tx.onConfirmedLink(added, req.Parent, tx.LinkAnswer)
}
