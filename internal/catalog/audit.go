package catalog

import (
	"bytes"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// AuditPage checks up to limit rows of any table, starting after a key, or at
// the first if it is nil. It returns the keys of the rows that disagree with
// others, and the last key seen, or nil at the end. On a live shard a
// disagreement may be an accident of timing, so Audit must confirm it in a Tx.
func (v *View) AuditPage(after []byte, limit int) (suspects [][]byte, last []byte) {
	const firstKey, endKey = " ", "\x7f"
	from := key(firstKey)
	if after != nil {
		from = key(bytes.Clone(after)).tag(0)
	}
	var keys, values [][]byte
	v.scan(from, key(endKey), limit, func(k key, data []byte) {
		keys, values = append(keys, bytes.Clone(k)), append(values, bytes.Clone(data))
	})
	for i, k := range keys {
		if v.audit(k, values[i]) != "" {
			suspects = append(suspects, k)
		}
	}
	if len(keys) == limit {
		last = keys[limit-1]
	}
	return suspects, last
}

// Audit says what is wrong with one row, or returns "".
func (v *View) Audit(k []byte) string {
	if data, found := v.raw(k); found {
		if problem := v.audit(k, data); problem != "" {
			return fmt.Sprintf("shard %d, row %c %x: %s", v.shard, k[0], k[1:], problem)
		}
	}
	return ""
}

func (v *View) audit(k key, data []byte) string {
	switch k[0] {
	case tableLayer:
		l := Layer{ID: v.layerID(k.lastSerial())}
		if !decode(data, &l) {
			return "the layer is damaged"
		}
		return v.auditLayer(l)
	case tableSnapshot:
		s := Snapshot{ID: ids.Snapshot{Shard: v.shard, Serial: k.lastSerial()}}
		if !decode(data, &s) {
			return "the snapshot is damaged"
		}
		return v.auditSnapshot(s)
	case tableHold:
		h := Hold{ID: ids.Hold{Shard: v.shard, Holder: k.holderAt(1), Serial: k.lastSerial()}}
		if !decode(data, &h) {
			return "the hold is damaged"
		}
		return v.auditHold(h)
	case tableKeeper:
		return v.auditKeeper(k)
	case tableDyingChild:
		if child, found := v.row(k.lastSerial()); !found || child.State != Condemned || child.keeps != k.serialAt(1) {
			return fmt.Sprintf("%v waits for a child that is not being deleted", v.layerID(k.serialAt(1)))
		}
	case tableName:
		return v.auditName(k, data)
	}
	return ""
}

func (v *View) auditLayer(l Layer) string {
	if l.keeps == 0 || l.stray || l.State == Deleted {
		return ""
	}
	parent, found := v.row(l.keeps)
	switch {
	case l.State == Condemned && !v.has(dyingChildKey(l.keeps, l.ID.Serial)):
		return fmt.Sprintf("the parent of %v does not wait for its deletion", l.ID)
	case l.State == Condemned:
		// Its parent may have been dropped, when an operator accepted a loss.
		return ""
	case !found || !parent.State.usable():
		return fmt.Sprintf("the parent of %v went before it", l.ID)
	case !v.has(childKey(l.keeps, l.ID.Serial)):
		return fmt.Sprintf("%v does not keep its parent", l.ID)
	case (l.State == Sealed || parent.isLink) && parent.State != Sealed:
		return fmt.Sprintf("%v is under an open layer or a pending link", l.ID)
	case l.depth != parent.depth+1:
		return fmt.Sprintf("%v has the wrong depth", l.ID)
	}
	// Timing can break a chain that is read outside the order, so these reads
	// get a view of their own.
	again, check := Layer{ID: l.ID, depth: l.depth}, NewView(v.shard, reporting{v.rows, v})
	if check.cover(&again, parent); l.State.usable() && (again.above != l.above || again.skip != l.skip) {
		return fmt.Sprintf("%v has wrong copies of its ancestors", l.ID)
	}
	return ""
}

// reporting tells a view of the reads that fail, which are no finding.
type reporting struct {
	engine.Reader
	to *View
}

func (r reporting) Get(key []byte) ([]byte, bool, error) {
	value, found, err := r.Reader.Get(key)
	r.to.fail(err)
	return value, found, err
}

func (v *View) auditSnapshot(s Snapshot) string {
	if s.Deleted {
		return ""
	}
	switch head, err := v.Layer(s.Head); {
	case err != nil || head.State != Sealed:
		return fmt.Sprintf("the head of %v is not sealed", s.ID)
	case !v.has(headKey(s.Head.Serial, s.ID.Serial)):
		return fmt.Sprintf("%v does not keep its head", s.ID)
	case !v.has(namespaceKey(s.Namespace, s.ID.Serial)):
		return fmt.Sprintf("%v is not listed in its namespace", s.ID)
	case s.Expires != 0 && !v.has(expiryKey(s.Expires, s.ID.Serial)):
		return fmt.Sprintf("%v is not listed under its expiry", s.ID)
	}
	for _, l := range s.Labels {
		if !v.has(labelKey(s.Namespace, l).serial(s.ID.Serial)) {
			return fmt.Sprintf("%v is not listed under its label %q", s.ID, l.Name)
		}
	}
	return v.auditKey(s.ID, s.Head, s.Key)
}

func (v *View) auditHold(h Hold) string {
	switch _, err := v.usable(h.Layer); {
	case err != nil:
		return fmt.Sprintf("%v holds %v, which is condemned or gone", h.ID, h.Layer)
	case !v.has(heldKey(h.Layer.Serial, h.ID.Serial)):
		return fmt.Sprintf("%v does not keep its layer", h.ID)
	case !v.has(tokenKey(h.Token)):
		return fmt.Sprintf("the token of %v is forgotten", h.ID)
	case h.ID.Holder != linkHolder:
		return v.auditKey(h.ID, h.Layer, h.Key)
	}
	return ""
}

// auditKeeper finds references that would keep a layer for ever.
func (v *View) auditKeeper(k key) string {
	layer, by := k.serialAt(1), k.lastSerial()
	if string(k) == string(headKey(layer, by)) {
		if s, err := v.Snapshot(ids.Snapshot{Shard: v.shard, Serial: by}); err == nil && s.Head.Serial == layer {
			return ""
		}
	} else if child, found := v.row(by); found && child.keeps == layer && child.State.usable() {
		return ""
	}
	return fmt.Sprintf("%v is kept by a snapshot or child that is gone", v.layerID(layer))
}
