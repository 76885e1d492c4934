package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/ids"
)

// errHoldInDoubt is no refusal, so the caller goes on as if the shard were down.
var errHoldInDoubt = errors.New("the shard has gone back in time and has no such hold, but deletes nothing until it is resumed")

// existingHold reads a holder's hold. One that is not there counts as released.
func (tx *Tx) existingHold(id ids.Hold) (Hold, error) {
	// A history that does not own the bucket may lack the hold, or have one that has ended.
	if err := tx.State.Serving(); err != nil {
		return Hold{}, err
	}
	if h, live := tx.LiveHold(id); live {
		return h, nil
	}
	if tx.State.Recovery.UnderWay() {
		return Hold{}, errHoldInDoubt
	}
	return Hold{ID: id, Released: true}, nil
}

// LiveHold reads a holder's hold, and reports whether it is in force.
func (v *View) LiveHold(id ids.Hold) (Hold, bool) {
	h := Hold{ID: id}
	found := id.Holder != linkHolder && v.get(holdKey(id), &h)
	return h, found
}

// SealedHold reads a hold whose chain can be read. It never makes one.
func (tx *Tx) SealedHold(id ids.Hold) (Hold, error) {
	h, err := tx.existingHold(id)
	if err == nil && !h.Released {
		_, err = tx.sealed(h.Layer)
	}
	return h, err
}

// AddedUnder reads the hold and the layers that req was granted. Unlike a retry
// of Add, it makes no others if the shard has lost them.
func (tx *Tx) AddedUnder(id ids.Hold, req Add) (Added, error) {
	h, err := tx.existingHold(id)
	if err != nil || h.Released {
		return Added{Hold: h}, err
	}
	if h.Token != req.Token {
		return Added{}, TokenMismatch
	}
	// A token's record lasts as long as its hold (I8), so this is always a replay.
	rec, err := tx.once(req.Request, func() (record, error) { return record{}, errors.New("the hold's token has no record") })
	return tx.addedOf(req, rec, err)
}
