package catalog

import (
	"github.com/tidemark/tidemark/internal/catalog/policy"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// UsableLayer reads a layer that may get a new reference, and refuses one that is condemned. This
// check stops a grant that comes after Condemn, and Condemn's own check sees a grant that came
// before it (I3, I5).
func (tx *Tx) UsableLayer(id ids.Layer) (schema.Layer, error) {
	l, err := tx.Layer(id)
	if err == nil && !l.State.Usable() {
		err = schema.LayerCondemned
	}
	return l, err
}

// SealedLayer is UsableLayer for a layer whose bytes must be in the bucket.
func (tx *Tx) SealedLayer(id ids.Layer) (schema.Layer, error) {
	l, err := tx.UsableLayer(id)
	if err == nil && l.State != schema.Sealed {
		err = schema.LayerNotSealed
	}
	return l, err
}

// pinnableLayer is SealedLayer for a pin. An earlier leader may have condemned a layer that has no reference,
// and never committed that. Its decisions can come back until this epoch is shipped, so the pin must wait (G10).
func (tx *Tx) pinnableLayer(id ids.Layer) (schema.Layer, error) {
	l, err := tx.SealedLayer(id)
	if err != nil {
		return l, err
	}
	if !tx.State.EpochShipped() && !tx.Referenced(id.Serial) {
		return l, schema.ErrNewEpoch
	}
	tx.RestsOn(l.SealStamp) // W2
	return l, nil
}

// A Pin asks for a hold on a snapshot's head or, if Snapshot is zero, on Layer.
type Pin struct {
	Request
	Snapshot ids.Snapshot
	Layer    ids.Layer
	// Lent is set if the snapshot is another shard's.
	Lent *Lent
	// TrustsRepeats is set for a ticket holder that would believe a second outcome of a lost pin.
	// HasAnswered says that its ticket has answered the roll call of the present doubt.
	TrustsRepeats, HasAnswered bool
}

// Pin grants a hold on a sealed layer, so that the holder can read the layer's chain. The check
// that the layer is usable and the writing of the reference are one decision.
func (tx *Tx) Pin(req Pin) (schema.Hold, error) {
	if req.TrustsRepeats {
		if !req.HasAnswered && tx.mayBeLost(req.Request) {
			return schema.Hold{}, ErrMayBeLost
		}
		req.Durable = req.Durable || !tx.precedesAnyDoubt(req.Token)
	}
	return tx.pinOnce(req.Request, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		if req.Lent != nil {
			return tx.borrow(req.Request, *req.Lent)
		}
		if req.Snapshot.Serial == 0 {
			layer, err := tx.pinnableLayer(req.Layer)
			if err != nil {
				return schema.TokenRecord{}, err
			}
			req.Key.Wrapped, err = policy.KeyFor(&tx.View, layer, req.Key)
			if err != nil {
				return schema.TokenRecord{}, err
			}
			return tx.holdWhole(req.Request, req.Layer, 0)
		}
		snapshot, err := tx.BriefSnapshot(req.Snapshot)
		if err != nil {
			return schema.TokenRecord{}, err
		}
		tx.RestsOn(snapshot.Stamp)
		req.Key.Wrapped = snapshot.Key
		// A snapshot keeps its head, which was sealed when it was published.
		return tx.holdWhole(req.Request, snapshot.Head, snapshot.ID.Serial)
	})
}

// pinOnce is DecideOnce for a pin. The function pin says what a new hold rests on. A retry rests on
// the same row, because the first attempt may still be waiting for that to be shipped.
func (tx *Tx) pinOnce(req Request, pin func() (schema.TokenRecord, error)) (schema.Hold, error) {
	firstNew := tx.State.NextSerial()
	rec, err := tx.DecideOnce(req, pin)
	h, err := tx.holdOf(req, rec, err)
	isRetry := err == nil && h.ID.Serial < firstNew
	if isRetry && !tx.State.Shipped(h.ID.Serial) {
		tx.RestsOn(tx.stampUnder(h))
	}
	return h, err
}

// stampUnder returns the stamp of the snapshot or layer that a hold has pinned.
func (tx *Tx) stampUnder(h schema.Hold) uint64 {
	if h.Snapshot != 0 {
		snapshot, _ := tx.BriefSnapshot(ids.Snapshot{Shard: tx.Shard, Serial: h.Snapshot}) // A tombstone has a stamp too.
		return snapshot.Stamp
	}
	layer, _ := tx.LayerOrLink(h.Layer.Serial)
	return layer.SealStamp
}

// holdWhole grants a hold if the chain is whole, which means that none of its layers is known to
// be missing from the bucket.
func (tx *Tx) holdWhole(req Request, layer ids.Layer, snapshot uint64) (schema.TokenRecord, error) {
	if err := tx.requireWhole(layer); err != nil {
		return schema.TokenRecord{}, err
	}
	return tx.putHold(req, layer, snapshot), nil
}

// putHold writes a hold and its reference. The caller has checked that the layer is usable.
func (tx *Tx) putHold(req Request, layer ids.Layer, snapshot uint64) schema.TokenRecord {
	return tx.completeHold(req, schema.Hold{Layer: layer, Snapshot: snapshot})
}

// completeHold is putHold for a hold that says only what it keeps.
func (tx *Tx) completeHold(req Request, h schema.Hold) schema.TokenRecord {
	id := ids.Hold{Shard: tx.Shard, Holder: req.Holder.Number, Serial: tx.NewSerial()}
	h.ID = id
	h.Token = req.Token
	h.Terms = req.Terms
	h.Key = req.Key.Wrapped
	h.Home = req.Holder.Home
	h.HasHome = id.Holder != schema.LinkHolder
	if h.HasHome {
		h.Tag = tx.TagOf(req.Holder)
	}
	h.Lead = policy.ClockLead(&tx.Tx, req.Token)
	tx.PutHoldRow(h)
	tx.markHeld(&h)
	tx.State.Counts.Holds++
	tx.State.Shipping.Hold = id.Serial
	return schema.TokenRecord{Outcome: schema.OutcomeHeld, Serial: id.Serial, Layer: h.Layer.Serial}
}

// holdOf turns the result of DecideOnce into a hold. It reads the hold as it is now, so a late
// retry learns that its hold has been released.
func (tx *Tx) holdOf(req Request, rec schema.TokenRecord, err error) (schema.Hold, error) {
	if err != nil {
		return schema.Hold{}, err
	}
	if rec.Outcome != schema.OutcomeHeld {
		return schema.Hold{}, schema.TokenMismatch
	}
	h, found := tx.Hold(ids.Hold{Shard: tx.Shard, Holder: rec.Holder, Serial: rec.Serial})
	h.Released = !found
	if !h.Released {
		h.Fingerprint = rec.Fingerprint
		h.Opening = rec.Opening
		tx.restOnHold(&h, req.Caller)
		return h, nil
	}
	h.Layer = tx.LayerID(rec.Layer)
	if rec.Opening.Layer.Shard != tx.Shard {
		h.Linked = rec.Opening.Layer
	}
	h.Token = req.Token
	h.Stamp = tx.LastWrite() // Its release may be as recent as that.
	if req.Durable || req.Unwanted {
		tx.RestsOn(h.Stamp)
	}
	return h, nil
}

// Release ends a hold, and does nothing if it has already ended. It cannot end a link's hold.
func (tx *Tx) Release(id ids.Hold) {
	if id.Holder != schema.LinkHolder {
		tx.bar(id)
		tx.ReleaseHold(id, schema.Reason{Cause: schema.CauseReleased}, tx.Env.Now)
	}
}

// ReleaseHold ends any hold, and proposes its layer for deletion. The reason and the time since
// which the layer counts as garbage are only for reports.
func (tx *Tx) ReleaseHold(id ids.Hold, why schema.Reason, since int64) {
	h, found := tx.BriefHold(id)
	if !found {
		return
	}
	tx.DeleteHoldRow(id)
	tx.DeleteReference(h.Reference())
	tx.State.Counts.Holds--
	tx.retireToken(h.Token, id.Holder)
	policy.HoldEnded(&tx.Tx, h, tx.latestNow())
	// Most holds end while the snapshot that they pinned still exists. There is no need to
	// propose the layer then, because deleting that snapshot will do so.
	pinned := schema.TokenRecord{Outcome: schema.OutcomePublished, Serial: h.Snapshot}
	keptBySnapshot := h.Snapshot != 0 && (tx.State.Cache.Outlived(h.Snapshot, id.Serial) || lives(&tx.View, pinned))
	if !keptBySnapshot {
		tx.referenceDropped(h.Layer.Serial, why, since)
	}
}

// An Add asks to stack open layers on Parent, or to start a chain if it is zero.
type Add struct {
	Request
	Parent ids.Layer
	Specs  []schema.Spec
	Payer  schema.Payer
	// Merge says that the layers replace larger ones. Only the quota depends on it.
	Merge bool

	// ParentPublished comes with a forwarded request: it is policy.LastPublished of
	// the parent, which only the parent's shard knows.
	ParentPublished int64
	// FewSiblings says that the parent was just seen to have few children, so the new layers
	// stay on this shard without another count. It affects only placement, so it may be wrong.
	FewSiblings bool
}

// onlyKeepsTerms reports whether the request is for the empty layer whose hold keeps a grant until the next checkpoint.
// If that counted as a namespace's upload, renewals would use up the room for the checkpoints that end them.
func (req Add) onlyKeepsTerms() bool {
	isOneEmptyLayer := len(req.Specs) == 1 && req.Specs[0].Size == 0
	return isOneEmptyLayer && req.Parent.Serial == 0 && req.Terms != ""
}

// mayBeForwarded reports whether the request leaves the choice of a shard to the cluster, and that choice is worth a write to the bucket.
func (req Add) mayBeForwarded() bool {
	_, namesShard := req.Token.NamedShard()
	return !namesShard && !req.FewSiblings && !req.onlyKeepsTerms()
}

// Added is the answer to an Add: the layers and their hold or, if Forwarded,
// the shard that must be asked instead.
type Added struct {
	Hold   schema.Hold
	Layers []schema.Layer
	// EarlyLink is the answer of the parent's shard, if the layers stand on a tentative link.
	EarlyLink *LinkAnswer

	Forwarded bool
	To        ids.Shard
}

// Add creates open layers and a hold on the last of them. They are committed before any byte is
// uploaded, so an upload is protected from its start (I4). Add runs on the shard of the parent,
// or on the holder's home shard for a root, and may forward the request (link.go).
// If the token names a shard, the layers stay on that one.
func (tx *Tx) Add(req Add) (Added, error) {
	req.Payer.OnlyHost = req.onlyKeepsTerms() && req.Payer.Host != ""
	var parent schema.Layer
	rec, err := tx.DecideOnce(req.Request, func() (schema.TokenRecord, error) {
		if err := tx.AdmitHolder(req.Holder); err != nil {
			return schema.TokenRecord{}, err
		}
		if req.Parent.Serial != 0 {
			var err error
			parent, err = tx.UsableLayer(req.Parent)
			if err != nil {
				return schema.TokenRecord{}, err
			}
		}
		if int(parent.Depth)+len(req.Specs) > schema.MaxDepth {
			return schema.TokenRecord{}, schema.ChainTooDeep
		}
		if err := tx.requireWhole(parent.ID); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := policy.CheckNewKeys(&tx.View, req.Specs, req.Key, parent); err != nil {
			return schema.TokenRecord{}, err
		}
		// Only a token's first record can be that of a forward.
		if req.mayBeForwarded() && !tx.HasToken(schema.FirstRecord(req.Token)) {
			if to := policy.ChooseShard(&tx.Tx, req.Token, parent); to != tx.Shard {
				return schema.TokenRecord{Outcome: schema.OutcomeForwarded, Shard: to}, nil
			}
		}
		if parent.State == schema.Open {
			if err := tx.requireFirmLink(tx.Unsealed(parent.ID)); err != nil {
				return schema.TokenRecord{}, err
			}
		}
		if err := tx.MayIssue(); err != nil {
			return schema.TokenRecord{}, err
		}
		if err := tx.admitUploads(req); err != nil {
			return schema.TokenRecord{}, err
		}
		return tx.stack(req, parent), nil
	})
	if err == nil && req.Parent.Serial != 0 {
		if parent.ID.Serial == 0 { // This is a retry.
			parent, _ = tx.LayerOrLink(req.Parent.Serial)
		}
		tx.restOnParent(parent, rec)
	}
	if err == nil && rec.Outcome == schema.OutcomeForwarded {
		// No receipt restores a forward. If it were lost, a repeat would be decided afresh, although the other shard has the layers.
		if req.Durable || !req.Unwanted {
			tx.RestsOnItself()
		}
		tx.NeedsNoLease = req.Unwanted
		return Added{Forwarded: true, To: rec.Shard}, nil
	}
	return tx.addedOf(req, rec, err)
}

func (tx *Tx) admitUploads(req Add) error {
	if req.hasReceipt {
		return nil
	}
	return policy.AdmitUploads(&tx.Tx, req.Specs, req.Payer, req.Merge)
}

// restOnParent lets an Add be early only if its parent's seal is shipped (W2). An open parent may
// itself be lost, and a lost layer is never restored, so the Add could not be sent again.
func (tx *Tx) restOnParent(parent schema.Layer, rec schema.TokenRecord) {
	held := rec.Outcome == schema.OutcomeHeld
	if held && tx.State.Shipped(rec.Serial) {
		return
	}
	tx.RestsOn(parent.SealStamp)
	if parent.NeverSealed {
		tx.RestsOnItself()
	}
}

// stack writes the new layers and their hold. The layers get consecutive serials, so the token's
// record only needs to name the last one.
func (tx *Tx) stack(req Add, top schema.Layer) schema.TokenRecord {
	for _, spec := range req.Specs {
		top = tx.AddChild(top, schema.Layer{State: schema.Open, Spec: spec, Payer: req.Payer, NeverSealed: true})
	}
	rec := tx.putHold(req.Request, top.ID, 0)
	rec.Added = uint8(len(req.Specs))
	return rec
}

// AddChild stores l, and the reference by which it keeps its parent. The parent is a usable
// layer, a live link, or zero for a root.
func (tx *Tx) AddChild(parent, l schema.Layer) schema.Layer {
	l.ID = tx.LayerID(tx.NewID())
	l.Parent = parent.ID
	l.ParentRow = parent.ID.Serial
	l.Depth = parent.Depth + 1
	if parent.IsLink {
		l.Parent = parent.Parent
	}
	if l.ParentRow != 0 {
		tx.PutReference(l.Reference())
	}
	tx.PutLayer(l)
	policy.CountLayer(&tx.Tx, &l)
	return l
}

// addedOf turns the result of DecideOnce into layers, in their present states. The caller gives
// an upload URL to each open layer, so a retry must match the stored rows exactly. Only a layer
// that is condemned or gone is described from the request alone.
func (tx *Tx) addedOf(req Add, rec schema.TokenRecord, err error) (Added, error) {
	hold, err := tx.holdOf(req.Request, rec, err)
	if err != nil {
		return Added{}, err
	}
	if int(rec.Added) != len(req.Specs) {
		return Added{}, schema.TokenMismatch
	}
	layers := make([]schema.Layer, len(req.Specs))
	parent := req.Parent
	for i, spec := range req.Specs {
		id := tx.LayerID(rec.Layer - uint64(len(layers)-1-i))
		layers[i] = schema.Layer{ID: id, Parent: parent, Spec: spec, State: schema.Deleted}
		if l, found := tx.LayerOrLink(id.Serial); found {
			if l.Spec.Unspread() == spec.Unspread() { // The first try has settled whether it is spread.
				spec = l.Spec
				layers[i].Spec = spec
			}
			if l.State.Usable() && (l.Spec != spec || l.Parent != parent) {
				return Added{}, schema.TokenMismatch
			}
			layers[i].State = l.State
			layers[i].Payer = l.Payer
			tx.RestsOn(l.SealStamp) // A retry must show no seal that can be lost.
		}
		if !layers[i].State.Usable() {
			tx.RestsOn(tx.State.Shipping.Watermark)
		}
		parent = id
	}
	return Added{Hold: hold, Layers: layers}, nil
}

// Verdicts say, for each layer that the store has answered about, whether its
// object was there as declared. The store is asked outside the arbiter.
type Verdicts map[ids.Layer]bool

// Seal marks a layer and its open ancestors as completely uploaded. It reads the rows again,
// because a layer may have been condemned since the store was asked (I3).
func (tx *Tx) Seal(head ids.Layer, verdicts Verdicts) error {
	if _, err := tx.UsableLayer(head); err != nil {
		return err
	}
	open := tx.Unsealed(head)
	if err := tx.requireFirmLink(open); err != nil {
		return err
	}
	for _, l := range open {
		intact, known := verdicts[l.ID]
		if !known {
			return schema.ErrUnchecked
		}
		if !intact {
			return schema.LayerNotSealed
		}
		tx.sealRow(l)
	}
	return nil
}

func (tx *Tx) sealRow(l schema.Layer) {
	l.State = schema.Sealed
	l.SealStamp = tx.Stamp()
	policy.CountSealing(&tx.Tx, &l)
	tx.PutLayer(l)
}

// markHeld writes the reference by which a hold keeps its layer. If the hold has an encryption
// key, the row names its holder, so that policy.KeyFor can find the hold.
func (tx *Tx) markHeld(h *schema.Hold) {
	if h.Key == "" {
		tx.PutReference(h.Reference())
	} else {
		tx.PutReferenceWith(h.Reference(), &schema.Pointer{To: uint64(h.ID.Holder)})
	}
}

// requireWhole keeps a chain with a missing layer from getting a new reference (I13).
func (tx *Tx) requireWhole(head ids.Layer) error {
	if !tx.Whole(tx.State, head) {
		return schema.ErrMissing
	}
	return nil
}
