package catalog

import (
	"errors"

	"github.com/tidemark/tidemark/internal/catalog/schema"
)

// A pin whose token names another shard than its snapshot's is borrowed: the named shard grants it, on its link to the
// snapshot's head. The link keeps the bytes (I10). The snapshot's own shard is asked about it after the pin has
// arrived, so a deletion refuses every later pin. See lab/model/borrow.go and journal/hot-snapshots.md.

// Lent is what a snapshot's shard has said about it.
type Lent struct {
	// Head has the layer and its key.
	Head schema.Base
	// Refusal is why the snapshot cannot be pinned, or nil.
	Refusal error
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
	lent.Head.Row = link.ID.Serial
	return tx.HoldLinkedBase(req, lent.Head)
}
