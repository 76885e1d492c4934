package inspect

import (
	"bytes"
	"fmt"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// CheckPage checks up to limit rows of any table, starting after a key, or at
// the first if it is nil. It returns the keys of the rows that disagree with
// others, and the last key seen, or nil at the end. On a live shard a
// disagreement may be an accident of timing, so CheckRow must confirm it in a Tx.
func CheckPage(v *schema.View, after []byte, limit int) (suspects [][]byte, last []byte) {
	const firstKey = " "
	const endKey = "\x7f"
	from := schema.Key(firstKey)
	if after != nil {
		from = schema.Key(bytes.Clone(after)).Tag(0)
	}
	var keys, values [][]byte
	v.Scan(from, schema.Key(endKey), limit, func(k schema.Key, data []byte) {
		keys = append(keys, bytes.Clone(k))
		values = append(values, bytes.Clone(data))
	})
	for i, k := range keys {
		if check(v, k, values[i]) != "" {
			suspects = append(suspects, k)
		}
	}
	if len(keys) == limit {
		last = keys[limit-1]
	}
	return suspects, last
}

// CheckRow says what is wrong with one row, or returns "".
func CheckRow(v *schema.View, k []byte) string {
	if data, found := v.GetBytes(k); found {
		if problem := check(v, k, data); problem != "" {
			return fmt.Sprintf("shard %d, row %c %x: %s", v.Shard, k[0], k[1:], problem)
		}
	}
	return ""
}

func check(v *schema.View, k schema.Key, data []byte) string {
	switch k[0] {
	case schema.TableLayer:
		l := schema.Layer{ID: v.LayerID(k.LastSerial())}
		decoded := schema.Decode(data, &l)
		if !decoded {
			return "the layer is damaged"
		}
		return checkLayer(v, l)
	case schema.TableSnapshot:
		s := schema.Snapshot{ID: ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()}}
		decoded := schema.Decode(data, &s)
		if !decoded {
			return "the snapshot is damaged"
		}
		return checkSnapshot(v, s)
	case schema.TableTrash:
		return checkTrashed(v, k, data)
	case schema.TableHold:
		h := schema.Hold{ID: ids.Hold{Shard: v.Shard, Holder: k.HolderAt(1), Serial: k.LastSerial()}}
		decoded := schema.Decode(data, &h)
		if !decoded {
			return "the hold is damaged"
		}
		return checkHold(v, h)
	case schema.TableReference:
		return checkReference(v, k)
	case schema.TableDyingChild:
		if child, found := v.LayerOrLink(k.LastSerial()); !found || child.State != schema.Condemned || child.ParentRow != k.SerialAt(1) {
			return fmt.Sprintf("%v waits for a child that is not being deleted", v.LayerID(k.SerialAt(1)))
		}
	case schema.TableName:
		return checkName(v, k, data)
	case schema.TableSandbox, schema.TableSandboxName, schema.TableSandboxDue, schema.TableCheckpoint:
		return checkSandboxRow(v, k, data)
	}
	return ""
}

func checkLayer(v *schema.View, l schema.Layer) string {
	if l.ParentRow == 0 || l.Orphan || l.State == schema.Deleted {
		return ""
	}
	parent, found := v.LayerOrLink(l.ParentRow)
	switch {
	case l.State == schema.Condemned && !v.HasReference(l.DyingReference()):
		return fmt.Sprintf("the parent of %v does not wait for its deletion", l.ID)
	case l.State == schema.Condemned:
		// Its parent may have been dropped, when an operator accepted a loss.
		return ""
	case !found || !parent.State.Usable():
		return fmt.Sprintf("the parent of %v went before it", l.ID)
	case !v.HasReference(l.Reference()):
		return fmt.Sprintf("%v does not keep its parent", l.ID)
	case (l.State == schema.Sealed || parent.IsLink) && parent.State != schema.Sealed:
		return fmt.Sprintf("%v is under an open layer or a pending link", l.ID)
	case l.Depth != parent.Depth+1:
		return fmt.Sprintf("%v has the wrong depth", l.ID)
	}
	return ""
}

func checkSnapshot(v *schema.View, s schema.Snapshot) string {
	if s.Deleted {
		return ""
	}
	switch head, err := v.Layer(s.Head); {
	case err != nil || head.State != schema.Sealed:
		return fmt.Sprintf("the head of %v is not sealed", s.ID)
	case !v.HasReference(s.Reference()):
		return fmt.Sprintf("%v does not keep its head", s.ID)
	case !v.Has(schema.NamespaceKey(s.Namespace, s.ID.Serial)):
		return fmt.Sprintf("%v is not listed in its namespace", s.ID)
	case isUnlistedCheckpoint(v, s):
		return fmt.Sprintf("%v is not listed in its sandbox", s.ID)
	case s.Expires != 0 && !v.Has(schema.ExpiryKey(s.Expires, s.ID.Serial)):
		return fmt.Sprintf("%v is not listed under its expiry", s.ID)
	}
	for _, l := range s.Labels {
		if !v.Has(schema.LabelKey(s.Namespace, l).Serial(s.ID.Serial)) {
			return fmt.Sprintf("%v is not listed under its label %q", s.ID, l.Name)
		}
	}
	return checkKey(v, s.ID, s.Head, s.Key)
}

func checkTrashed(v *schema.View, k schema.Key, data []byte) string {
	id := ids.Snapshot{Shard: v.Shard, Serial: k.LastSerial()}
	t := schema.Trashed{Snapshot: schema.Snapshot{ID: id}}
	if decoded := schema.Decode(data, &t); !decoded {
		return "the snapshot in the trash is damaged"
	}
	if _, gone := v.Snapshot(id); gone == nil {
		return fmt.Sprintf("%v is in the trash, although it is not deleted", id)
	}
	if head, err := v.Layer(t.Snapshot.Head); err != nil || head.State != schema.Sealed {
		return fmt.Sprintf("the head of %v, which is in the trash, is not sealed", id)
	}
	for _, entry := range append(t.Keys(), t.Reference().Key()) {
		if !v.Has(entry) {
			return fmt.Sprintf("%v is in the trash, and does not keep its head or is not listed", id)
		}
	}
	return checkKey(v, id, t.Snapshot.Head, t.Snapshot.Key)
}

func checkHold(v *schema.View, h schema.Hold) string {
	switch row, err := v.HeldRow(h); {
	case err != nil:
		return fmt.Sprintf("%v holds %v, which is condemned or gone", h.ID, h.Head())
	case row.IsLink && (row.Parent != h.Linked || row.State != schema.Sealed):
		return fmt.Sprintf("%v is on no live link to %v", h.ID, h.Linked)
	case !v.HasReference(h.Reference()):
		return fmt.Sprintf("%v does not keep its layer", h.ID)
	case !v.HasToken(v.RecordOf(h.Token, h.ID.Holder)):
		return fmt.Sprintf("the token of %v is forgotten", h.ID)
	case h.ID.Holder != schema.LinkHolder:
		return checkKey(v, h.ID, h.Layer, h.Key)
	}
	return ""
}

// checkReference finds references that would keep a layer for ever.
func checkReference(v *schema.View, k schema.Key) string {
	layer := k.SerialAt(1)
	by := k.LastSerial()
	is := func(kind schema.ReferenceKind) bool {
		return bytes.Equal(k, schema.Reference{Layer: layer, Kind: kind, By: by}.Key())
	}
	if isKeptBase(v, k) {
		return ""
	}
	if is(schema.ByHead) {
		if s, err := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: by}); err == nil && s.Head.Serial == layer {
			return ""
		}
	} else if is(schema.ByReserve) {
		if r, found := v.Reserve(by); found && r.Original.Head.Serial == layer {
			return ""
		}
	} else if is(schema.ByTrash) {
		if t, found := v.Trashed(by); found && t.Snapshot.Head.Serial == layer {
			return ""
		}
	} else if child, found := v.LayerOrLink(by); found && child.ParentRow == layer && child.State.Usable() {
		return ""
	}
	return fmt.Sprintf("%v is kept by a snapshot or child that is gone", v.LayerID(layer))
}

// checkKey says whether a reference lacks the key that its layer needs, or returns "".
func checkKey(v *schema.View, reference fmt.Stringer, layer ids.Layer, wrapped string) string {
	l, _ := v.LayerOrLink(layer.Serial)
	if v.SpecAt(l).KeyCheck() != "" && wrapped == "" {
		return fmt.Sprintf("%v has no key for %v, which is encrypted", reference, layer)
	}
	return ""
}

func checkName(v *schema.View, k schema.Key, data []byte) string {
	n := schema.Name{Name: k.TextAt(1)}
	decoded := schema.Decode(data, &n)
	if !decoded || !v.Has(schema.NamedKey(n.Snapshot).Text(n.Name)) {
		return fmt.Sprintf("the name %q does not keep its snapshot", n.Name)
	}
	return ""
}
