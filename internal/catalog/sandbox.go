package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// This file has the steps of package sandbox that make or end a reference, so that all of those are in one package.

// A Sequencer makes a publish a checkpoint of a sandbox, in the same decision.
type Sequencer interface {
	// Admit refuses the publish, or gives its snapshot a place. It returns the time after which that must be dated.
	Admit(tx *Tx, holder ids.Holder, s *schema.Snapshot) (after int64, err error)
	// Advance makes the snapshot, which has just been stored, the sandbox's head.
	Advance(tx *Tx, holder ids.Holder, id ids.Snapshot)
}

// KeepBase makes the reference by which a new sandbox keeps box.Base.Layer, and sets box.Base.Row.
// If the layer is on another shard, the error may be NeedLink.
func (tx *Tx) KeepBase(box *schema.Sandbox, request ids.Token, isPopular bool, answer LinkAnswer) error {
	var row schema.Layer
	var err error
	if box.Base.Layer.Shard == tx.Shard {
		row, err = tx.SealedLayer(box.Base.Layer)
	} else {
		row, err = tx.firmLink(request, box.Base.Layer, answer)
	}
	if err != nil {
		return err
	}
	if err := tx.requireWhole(row.ID); err != nil {
		return err
	}
	if row.IsLink && isPopular {
		tx.keepLingering(row)
	}
	box.Base.Row = row.ID.Serial
	tx.PutReference(box.Reference())
	return nil
}

// DropBase ends that reference, if the sandbox has one. The caller must store the sandbox.
func (tx *Tx) DropBase(box *schema.Sandbox) {
	if box.Base.Row != 0 {
		tx.DeleteReference(box.Reference())
		tx.referenceDropped(box.Base.Row, schema.Reason{Cause: schema.CauseReleased}, tx.Env.Now)
		box.Base = schema.Base{}
	}
}

// HoldForOpen grants the hold of an open, inside its DecideOnce. The snapshot is 0 for a base, or else is not deleted.
func (tx *Tx) HoldForOpen(req Request, layer ids.Layer, snapshot uint64, wrappedKey string) (schema.TokenRecord, error) {
	sealed, err := tx.pinnableLayer(layer)
	if err != nil {
		return schema.TokenRecord{}, err
	}
	if sealed.Spec.KeyCheck() != "" && wrappedKey == "" { // The sandbox has dropped its base, and the key with it (I16).
		return schema.TokenRecord{}, schema.SandboxTaken
	}
	req.Key.Wrapped = wrappedKey
	return tx.holdWhole(req, layer, snapshot)
}

// HoldLinkedBase is HoldForOpen for a base on another shard. The hold is on the link by which the sandbox keeps
// that base. The link is firm, and keeps the base for as long as it has any reference, so that shard need not be asked (I10).
func (tx *Tx) HoldLinkedBase(req Request, base schema.Base) (schema.TokenRecord, error) {
	h := schema.Hold{Layer: tx.LayerID(base.Row), Linked: base.Layer}
	if _, err := tx.HeldRow(h); err != nil {
		return schema.TokenRecord{}, err
	}
	if err := tx.requireWhole(h.Layer); err != nil {
		return schema.TokenRecord{}, err
	}
	req.Key.Wrapped = base.Key
	return tx.completeHold(req, h), nil
}

// OpenedHold returns the hold that HoldForOpen has granted, as it is now.
func (tx *Tx) OpenedHold(req Request, rec schema.TokenRecord) (schema.Hold, error) {
	return tx.holdOf(req, rec, nil)
}

// IsFromFuture reports whether DecideOnce would find a token too far ahead to be run.
func (tx *Tx) IsFromFuture(token ids.Token) bool {
	return token.UnixMilli() > tx.LatestTime()+futureSlack
}
