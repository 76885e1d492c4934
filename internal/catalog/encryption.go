package catalog

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// This file keeps I16: each snapshot of an encrypted layer, and each holder's hold on
// one, carries that layer's key. Keys are wrapped and unwrapped outside the order, so
// the catalog never sees a bare one. Layers and links carry none, because an encrypted
// layer has its ancestors' keys in its own bytes.

// An OfferedKey is the encryption key that came with a request. The zero value is none.
type OfferedKey struct {
	Check   ids.KeyCheck
	Wrapped string
}

func (s Spec) keyCheck() ids.KeyCheck { return ids.CheckInKind(s.Kind) }

// checkNewKeys refuses new layers unless the last one's key is offered, and opens them all.
func (v *View) checkNewKeys(req Add, parent Layer) error {
	encryptedBelow := v.specAt(parent).keyCheck() != ""
	for _, spec := range req.Specs {
		encrypted := spec.keyCheck() != ""
		if encryptedBelow && !encrypted {
			return ClearOnEncrypted
		}
		encryptedBelow = encrypted
	}
	if len(req.Specs) > 0 && req.Specs[len(req.Specs)-1].keyCheck() != req.Key.Check {
		return WrongKey
	}
	return nil
}

// specAt returns the spec of a layer, or of the layer that a live link stands in for.
func (v *View) specAt(l Layer) Spec {
	if !l.isLink {
		return l.Spec
	}
	var nearest [1]Entry
	c := codec{data: []byte(l.above), reading: true}
	l.codeCopies(&c, nearest[:])
	if c.damaged {
		v.damaged(layerKey(l.ID.Serial))
	}
	return nearest[0].Spec
}

// keyFor returns the wrapped key for a new reference on a layer, or "" if the layer is
// in the clear. If none is offered, it takes that of another reference on the same layer.
func (v *View) keyFor(l Layer, offered OfferedKey) (string, error) {
	check := l.Spec.keyCheck()
	switch {
	case offered.Check == check:
		return offered.Wrapped, nil
	case offered.Check != "":
		return "", WrongKey
	}
	wrapped := v.keyOnReference(l.ID)
	if wrapped == "" {
		return "", WrongKey
	}
	return wrapped, nil
}

// keyOnReference returns the wrapped key of a snapshot of a layer or of a hold on it, or "".
func (v *View) keyOnReference(layer ids.Layer) string {
	heads := in(tableKeeper).serial(layer.Serial).tag(byHead)
	for _, k := range v.keys(heads, heads.end(), 1) {
		snapshot, _ := v.Snapshot(ids.Snapshot{Shard: v.shard, Serial: k.lastSerial()}) // one that is gone has no key
		return snapshot.Key
	}
	// The scan passes only links' holds, of which each other shard has about one.
	var hold Hold
	held := in(tableHeld).serial(layer.Serial)
	v.fail(v.rows.Scan(held, held.end(), func(k, data []byte) bool {
		var holder pointer
		if len(data) > 0 && v.decode(k, data, &holder) {
			hold.ID = ids.Hold{Shard: v.shard, Holder: uint32(holder.to), Serial: key(k).lastSerial()}
		}
		return len(data) == 0
	}))
	if hold.ID.Serial != 0 {
		v.get(holdKey(hold.ID), &hold)
	}
	return hold.Key
}

// markHeld records that a hold keeps a layer. If the hold has a key, the row names
// its holder, without which keyOnReference could not find it.
func (tx *Tx) markHeld(h *Hold) {
	k := heldKey(h.Layer.Serial, h.ID.Serial)
	if h.Key == "" {
		tx.mark(k)
	} else {
		tx.put(k, &pointer{uint64(h.ID.Holder)})
	}
}

// auditKey says whether a reference lacks the key that its layer needs, or returns "".
func (v *View) auditKey(reference fmt.Stringer, layer ids.Layer, wrapped string) string {
	l, _ := v.row(layer.Serial)
	if l.Spec.keyCheck() != "" && wrapped == "" {
		return fmt.Sprintf("%v has no key for %v, which is encrypted", reference, layer)
	}
	return ""
}

// A StoredKey is a snapshot's wrapped key, and the check that it must pass once unwrapped.
type StoredKey struct {
	Snapshot ids.Snapshot
	Wrapped  string
	Check    ids.KeyCheck
}

// StoredKeys reads up to limit snapshots after a serial, and returns the keys among
// them. It also returns the serial to go on after, or 0 at the end.
func (v *View) StoredKeys(after uint64, limit int) (found []StoredKey, next uint64) {
	var snapshots []Snapshot
	v.scan(snapshotKey(after+1), in(tableSnapshot).end(), limit, func(k key, data []byte) {
		s := Snapshot{ID: ids.Snapshot{Shard: v.shard, Serial: k.lastSerial()}}
		if !decode(data, &s) {
			s.Key = "" // Audit reports the damage
		}
		snapshots = append(snapshots, s)
	})
	for _, s := range snapshots {
		if s.Key == "" {
			continue
		}
		head, err := v.usable(s.Head)
		if err == nil { // or the snapshot has been deleted just now
			found = append(found, StoredKey{Snapshot: s.ID, Wrapped: s.Key, Check: head.Spec.keyCheck()})
		}
	}
	if len(snapshots) == limit {
		next = snapshots[limit-1].ID.Serial
	}
	return found, next
}
