package catalog

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/catalog/tenants"
	"github.com/tidemark/tidemark/internal/ids"
)

// admit refuses a holder that was never issued, or is fenced (I9).
func (tx *Tx) admit(holder ids.Holder) error {
	if tx.State.memo.isAdmitted(holder) {
		return nil
	}
	if !tx.Issued(holder) {
		return UnknownHolder
	}
	if tx.has(in(tableFenced).holder(holder.Number)) {
		return HolderFenced
	}
	if tx.err == nil { // or its fence could not be read
		tx.State.memo.admit(holder)
	}
	return nil
}

// A Pin asks for a hold on a snapshot's head or, if Snapshot is zero, on Layer.
type Pin struct {
	Request
	Snapshot ids.Snapshot
	Layer    ids.Layer
}

// PreparePin reads the rows that Pin will, so that the arbiter finds them in its
// cache. A read from the engine may wait for the disk or for a commit to be
// applied, and in the order it would hold up every other decision.
func (c Committed) PreparePin(req Pin) {
	c.has(tokenKey(req.Token))
	if req.Snapshot.Serial != 0 {
		c.has(snapshotKey(req.Snapshot.Serial))
	} else {
		c.has(layerKey(req.Layer.Serial))
	}
}

// PrepareRelease is PreparePin for Release.
func (c Committed) PrepareRelease(id ids.Hold) { c.has(holdKey(id)) }

// Pin grants a hold on a sealed layer.
func (tx *Tx) Pin(req Pin) (Hold, error) {
	rec, err := tx.once(req.Request, func() (record, error) {
		if err := tx.admit(req.Holder); err != nil {
			return record{}, err
		}
		if req.Snapshot.Serial == 0 {
			layer, err := tx.sealed(req.Layer)
			if err != nil {
				return record{}, err
			}
			req.Key.Wrapped, err = tx.keyFor(layer, req.Key)
			if err != nil {
				return record{}, err
			}
			return tx.holdWhole(req.Request, req.Layer, 0)
		}
		snapshot, err := tx.Snapshot(req.Snapshot)
		if err != nil {
			return record{}, err
		}
		req.Key.Wrapped = snapshot.Key
		// A snapshot keeps its head, which was sealed when it was published.
		return tx.holdWhole(req.Request, snapshot.Head, snapshot.ID.Serial)
	})
	return tx.holdOf(req.Token, rec, err)
}

func (tx *Tx) holdWhole(req Request, layer ids.Layer, snapshot uint64) (record, error) {
	if err := tx.whole(layer); err != nil {
		return record{}, err
	}
	return tx.hold(req, layer, snapshot), nil
}

func (tx *Tx) hold(req Request, layer ids.Layer, snapshot uint64) record {
	id := ids.Hold{Shard: tx.shard, Holder: req.Holder.Number, Serial: tx.newSerial()}
	h := &Hold{ID: id, Layer: layer, Token: req.Token, Terms: req.Terms, Key: req.Key.Wrapped, snapshot: snapshot}
	tx.put(holdKey(id), h)
	tx.markHeld(h)
	tx.State.Counts.Holds++
	return record{outcome: held, serial: id.Serial, layer: layer.Serial}
}

// holdOf returns the hold that a record made, as it is today.
func (tx *Tx) holdOf(token ids.Token, rec record, err error) (Hold, error) {
	if err != nil {
		return Hold{}, err
	}
	if rec.outcome != held {
		return Hold{}, TokenMismatch
	}
	h := Hold{ID: ids.Hold{Shard: tx.shard, Holder: rec.holder, Serial: rec.serial}, Layer: tx.layerID(rec.layer), Token: token}
	h.Released = !tx.get(holdKey(h.ID), &h)
	return h, nil
}

// Release ends a hold, if it is there. It cannot end a link's hold.
func (tx *Tx) Release(id ids.Hold) {
	if id.Holder != linkHolder {
		tx.release(id, reason{cause: released}, tx.env.Now)
	}
}

// release ends a hold. If that makes garbage, its age counts from since.
func (tx *Tx) release(id ids.Hold, why reason, since int64) {
	h := Hold{ID: id}
	if !tx.get(holdKey(id), &h) {
		return
	}
	tx.remove(holdKey(id))
	tx.remove(heldKey(h.Layer.Serial, id.Serial))
	tx.State.Counts.Holds--
	tx.retire(h.Token)
	// Most holds end while their snapshot lives. Its deletion will propose the layer.
	if h.snapshot == 0 || !tx.State.memo.outlived(h.snapshot, id.Serial) && !tx.lives(record{outcome: published, serial: h.snapshot}) {
		tx.dropped(h.Layer.Serial, why, since)
	}
}

// An Add asks to stack open layers on Parent, or to start a chain if it is zero.
type Add struct {
	Request
	Parent ids.Layer
	Specs  []Spec
	Payer  Payer

	// ParentPublished comes with a forwarded request: it is LastPublished of
	// the parent, which only the parent's shard knows.
	ParentPublished int64
	// FewSiblings says that the parent was just seen not to be popular, which spares
	// the order a scan that may go to the disk. It only steers, so it may be wrong.
	FewSiblings bool
}

// Added is the answer to an Add: the layers and their hold or, if Forwarded,
// the shard that must be asked instead.
type Added struct {
	Hold   Hold
	Layers []Layer

	Forwarded bool
	To        ids.Shard
}

// Add commits rows and a hold, before any byte is uploaded (I4). It runs on
// the shard of the parent, or on the holder's home shard for a root.
func (tx *Tx) Add(req Add) (Added, error) {
	rec, err := tx.once(req.Request, func() (record, error) {
		if err := tx.admit(req.Holder); err != nil {
			return record{}, err
		}
		var parent Layer
		if req.Parent.Serial != 0 {
			var err error
			if parent, err = tx.usable(req.Parent); err != nil {
				return record{}, err
			}
		}
		if int(parent.depth)+len(req.Specs) > MaxDepth {
			return record{}, ChainTooDeep
		}
		if err := tx.whole(parent.ID); err != nil {
			return record{}, err
		}
		if err := tx.checkNewKeys(req, parent); err != nil {
			return record{}, err
		}
		if !req.FewSiblings {
			if to := tx.place(req.Token, parent); to != tx.shard {
				return record{outcome: forwarded, shard: to}, nil
			}
		}
		if err := tx.mayIssue(); err != nil {
			return record{}, err
		}
		if err := tx.withinQuota(req.uploads(), req.Payer.accounts()...); err != nil {
			return record{}, err
		}
		return tx.stack(req, parent), nil
	})
	if err == nil && rec.outcome == forwarded {
		return Added{Forwarded: true, To: rec.shard}, nil
	}
	return tx.addedOf(req, rec, err)
}

// stack gives the new layers consecutive serials, so a record need only name the last.
func (tx *Tx) stack(req Add, top Layer) record {
	for _, spec := range req.Specs {
		top = tx.addChild(top, Layer{State: Open, Spec: spec, payer: req.Payer, neverSealed: true})
	}
	rec := tx.hold(req.Request, top.ID, 0)
	rec.added = uint8(len(req.Specs))
	return rec
}

// addChild stores l under a parent, which is a layer, a link or zero.
func (tx *Tx) addChild(parent, l Layer) Layer {
	l.ID = tx.layerID(tx.newID())
	l.Parent, l.keeps, l.depth = parent.ID, parent.ID.Serial, parent.depth+1
	if parent.isLink {
		l.Parent = parent.Parent
	}
	if l.keeps != 0 {
		tx.mark(childKey(l.keeps, l.ID.Serial))
	}
	tx.cover(&l, parent)
	tx.putLayer(l)
	tx.countLayer(&l)
	return l
}

// addedOf returns the layers that a record made, in today's states. An open
// layer gets an upload URL, so the record says which layers they are, and their
// rows say what they are. The request only describes those that have gone.
func (tx *Tx) addedOf(req Add, rec record, err error) (Added, error) {
	hold, err := tx.holdOf(req.Token, rec, err)
	if err != nil {
		return Added{}, err
	}
	if int(rec.added) != len(req.Specs) {
		return Added{}, TokenMismatch
	}
	layers, parent := make([]Layer, len(req.Specs)), req.Parent
	for i, spec := range req.Specs {
		id := tx.layerID(rec.layer - uint64(len(layers)-1-i))
		layers[i] = Layer{ID: id, Parent: parent, Spec: spec, State: Deleted}
		if l, found := tx.row(id.Serial); found {
			if l.State.usable() && (l.Spec != spec || l.Parent != parent) {
				return Added{}, TokenMismatch
			}
			layers[i].State = l.State
		}
		parent = id
	}
	return Added{Hold: hold, Layers: layers}, nil
}

// Verdicts say, for each layer that the store has answered about, whether its
// object was there as declared. The store is asked outside the arbiter.
type Verdicts map[ids.Layer]bool

// Seal seals a layer and its open ancestors. It looks at the rows again,
// because a layer may have been condemned since the store was asked (I3).
func (tx *Tx) Seal(head ids.Layer, verdicts Verdicts) error {
	if _, err := tx.usable(head); err != nil {
		return err
	}
	for _, l := range tx.Unsealed(head) {
		intact, known := verdicts[l.ID]
		if !known {
			return ErrUnchecked
		}
		if !intact {
			return LayerNotSealed
		}
		l.State = Sealed
		tx.countSealing(&l)
		tx.putLayer(l)
	}
	return nil
}

// A Publish asks for a snapshot of Head.
type Publish struct {
	Request
	Head      ids.Layer
	Namespace string
	Labels    []Label
	TTL       int64 // in milliseconds; 0 if it does not expire
	// Confined says that the caller has no say over other namespaces than this one.
	Confined bool

	// What other shards have said about the snapshots that the request names.
	After  int64     // the creation time of the one that it follows, or 0
	CopyOf *Original // nil unless it is a copy
}

// Publish seals the head if need be, and makes it a snapshot.
func (tx *Tx) Publish(req Publish, verdicts Verdicts) (Snapshot, error) {
	s := Snapshot{Head: req.Head, Namespace: req.Namespace, Labels: req.Labels, PublishedBy: tx.Actor, token: req.Token}
	rec, err := tx.once(req.Request, func() (record, error) {
		if err := tx.admit(req.Holder); err != nil {
			return record{}, err
		}
		if err := tx.Seal(req.Head, verdicts); err != nil {
			return record{}, err
		}
		if err := cmp.Or(tx.whole(req.Head), tx.mayIssue()); err != nil {
			return record{}, err
		}
		head, _ := tx.row(req.Head.Serial)
		wrapped, err := tx.keyFor(head, req.Key)
		if err != nil {
			return record{}, err
		}
		s.Key = wrapped
		created, err := tx.creationTime(req, head)
		if err != nil {
			return record{}, err
		}
		if err := tx.withinQuota(oneSnapshot, tenants.Namespace(req.Namespace)); err != nil {
			return record{}, err
		}
		s.Created = created
		tx.setLifetime(&s, req)
		if req.agesDescendants(head) {
			tx.notePublished(&head, created)
		}
		return tx.publish(s, tx.newID()), nil
	})
	if err != nil {
		return Snapshot{}, err
	}
	if rec.outcome != published {
		return Snapshot{}, TokenMismatch
	}
	today, gone := tx.Snapshot(ids.Snapshot{Shard: tx.shard, Serial: rec.serial})
	if gone == nil {
		return today, nil
	}
	s.ID = today.ID
	s.Namespace = cmp.Or(today.Namespace, s.Namespace)
	s.PublishedBy = today.PublishedBy
	s.Deleted = true
	s.Created = today.Created
	s.Expires = today.Expires
	s.LatestCreated = today.LatestCreated
	return s, nil
}

func (tx *Tx) publish(s Snapshot, serial uint64) record {
	s.ID = ids.Snapshot{Shard: tx.shard, Serial: serial}
	tx.put(snapshotKey(serial), &s)
	tx.mark(headKey(s.Head.Serial, serial))
	tx.mark(namespaceKey(s.Namespace, serial))
	for _, l := range s.Labels {
		tx.mark(labelKey(s.Namespace, l).serial(serial))
	}
	tx.indexExpiry(&s)
	tx.State.Counts.Snapshots++
	tx.Tenants().Charge(tenants.Namespace(s.Namespace), oneSnapshot)
	return record{outcome: published, serial: serial}
}

// ReplaceSnapshot is DeleteSnapshot in favour of a copy, which the tombstone
// then names. It tells the maker of the copy whether somebody else's deletion
// came first, and tells a later deletion that the data lives on.
func (tx *Tx) ReplaceSnapshot(id, by ids.Snapshot, cleared uint64) (toClear uint64) {
	if _, err := tx.Snapshot(id); err != nil {
		return 0
	}
	toClear = tx.DeleteSnapshot(id, cleared)
	if toClear == 0 && by.Serial != 0 {
		tombstone, _ := tx.Snapshot(id)
		tombstone.ReplacedBy = by
		tx.put(snapshotKey(id.Serial), &tombstone)
	}
	return toClear
}

// DeleteSnapshot drops a head, if it is there. Holds on its chain stay. If
// it may have a name, it returns the ticket that shard 0 must clear first (I11).
func (tx *Tx) DeleteSnapshot(id ids.Snapshot, cleared uint64) (toClear uint64) {
	s, err := tx.Snapshot(id)
	if err != nil {
		return 0
	}
	return tx.deleteSnapshot(s, cleared)
}

func (tx *Tx) deleteSnapshot(s Snapshot, cleared uint64) (toClear uint64) {
	id := s.ID
	if s.ticket > cleared {
		return s.ticket
	}
	for _, l := range s.Labels {
		tx.remove(labelKey(s.Namespace, l).serial(id.Serial))
	}
	s.Deleted, s.Labels = true, nil
	s.DeletedBy = tx.Actor
	s.Key = ""
	tx.put(snapshotKey(id.Serial), &s)
	tx.remove(headKey(s.Head.Serial, id.Serial))
	tx.remove(namespaceKey(s.Namespace, id.Serial))
	tx.unindexExpiry(&s)
	tx.State.Counts.Snapshots--
	tx.Tenants().Charge(tenants.Namespace(s.Namespace), oneSnapshot.Negated())
	tx.State.memo.deleted(id.Serial, tx.State.NextSerial())
	tx.retire(s.token)
	tx.bury(tombstones{snapshots: []uint64{id.Serial}})
	tx.dropped(s.Head.Serial, reason{cause: snapshotDeleted, serial: id.Serial}, tx.env.Now)
	return 0
}
