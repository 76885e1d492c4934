package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A pin whose token names another shard than its snapshot's is borrowed: the named shard grants it, on its link to the
// snapshot's head. The link keeps the bytes (I10). The snapshot's own shard is asked about it after the pin has
// arrived, or has given a lease that is still in force then. So a deletion refuses every later pin.
// See lab/model/borrow.go, package loans and journal/hot-snapshots.md.

// Lent is what a snapshot's shard has said about it.
type Lent struct {
	// Head has the layer and its key.
	Head schema.Base
	// Refusal is why the snapshot cannot be pinned, or nil.
	Refusal error
	// Popular says that the link should linger.
	Popular bool
}

// borrow decides a new pin on another shard's snapshot. The error may be NeedLink.
func (tx *Tx) borrow(req Request, lent Lent) (schema.TokenRecord, error) {
	if lent.Refusal != nil {
		return schema.TokenRecord{}, lent.Refusal
	}
	link, err := tx.firmLink(req.Token, lent.Head.Layer, tx.LinkAnswer)
	if errors.Is(err, schema.LayerCondemned) { // A snapshot keeps its head, so it has been deleted since the answer.
		return schema.TokenRecord{}, schema.SnapshotDeleted
	}
	if err != nil {
		return schema.TokenRecord{}, err
	}
	if !tx.State.EpochShipped() && !tx.Referenced(link.ID.Serial) { // as in pinnableLayer (G10)
		return schema.TokenRecord{}, schema.ErrNewEpoch
	}
	if lent.Popular {
		tx.keepLingering(link)
	}
	lent.Head.Row = link.ID.Serial
	return tx.HoldLinkedBase(req, lent.Head)
}

// NoteLent reports whether other shards may grant pins of a snapshot's head, once this answer has left. If allow
// is set, they may from now on. The head's shard must know of that, since it dates a writer by its holds (policy.HeldSince).
func (tx *Tx) NoteLent(head ids.Layer, allow bool) (isLent bool) {
	layer, err := tx.SealedLayer(head)
	if err != nil {
		return false
	}
	if allow && !layer.Lent {
		layer.Lent, layer.SealStamp = true, tx.Stamp()
		tx.PutLayer(layer)
	}
	tx.RestsOn(layer.SealStamp)
	return layer.Lent
}
