package schema

import "iter"

// A ReferenceKind says what refers to a layer. Those of TableReference are stored.
type ReferenceKind byte

// The last two kinds have tables of their own.
const (
	ByHead    ReferenceKind = 0   // a snapshot; the value is a Copy, if the snapshot is one
	ByChild   ReferenceKind = 1   // a child that is not condemned
	ByReserve ReferenceKind = 2   // a Reserve
	ByTrash   ReferenceKind = 3   // a snapshot in the trash
	BySandbox ReferenceKind = '0' // a sandbox that has the layer as its base

	ByHold       ReferenceKind = tableHeld       // the value is a Pointer to the holder, if the hold has a key
	ByDyingChild ReferenceKind = TableDyingChild // It keeps nothing, but must be deleted first (I7).
)

// StoredKinds are the kinds that TableReference has, in its order.
var StoredKinds = [...]ReferenceKind{ByHead, ByChild, ByReserve, ByTrash, BySandbox}

// A Reference is the row by which something keeps a layer or link.
type Reference struct {
	Layer uint64
	Kind  ReferenceKind
	By    uint64 // the serial of the snapshot, child, sandbox or hold
}

// Key returns the reference's key.
func (r Reference) Key() Key { return r.appendKey(make(Key, 0, 24)) }

func (r Reference) appendKey(k Key) Key { return r.appendPrefix(k).Serial(r.By) }

func (r Reference) appendPrefix(k Key) Key {
	if r.Kind == ByHold || r.Kind == ByDyingChild {
		return k.Tag(byte(r.Kind)).Serial(r.Layer)
	}
	return k.Tag(TableReference).Serial(r.Layer).Tag(byte(r.Kind))
}

// HasReference reports whether a reference exists.
func (v *View) HasReference(r Reference) bool { return v.Has(r.appendKey(v.key[:0])) }

// Referenced reports whether anything keeps a layer or link. It looks for the
// reference rows themselves, so there is no count that could be wrong (I5).
func (v *View) Referenced(layer uint64) bool {
	return v.Count(Table(TableReference).Serial(layer), 1) > 0 || v.Count(Table(tableHeld).Serial(layer), 1) > 0
}

// CountReferences counts a layer's references of one kind, up to a limit.
func (v *View) CountReferences(layer uint64, kind ReferenceKind, limit int) int {
	return v.Count(Reference{Layer: layer, Kind: kind}.appendPrefix(v.key[:0]), limit)
}

// Referrers lists, in order, up to limit of the serials after one that refer to a layer in one way.
func (v *View) Referrers(layer uint64, kind ReferenceKind, after uint64, limit int) []uint64 {
	if v.CountReferences(layer, kind, 1) == 0 { // This is much cheaper than a scan.
		return nil
	}
	var serials []uint64
	first := Reference{layer, kind, after + 1}.appendKey(make(Key, 0, 24))
	prefix := first[:len(first)-8]
	v.Scan(first, prefix.End(), limit, func(k Key, _ []byte) { serials = append(serials, k.LastSerial()) })
	return serials
}

// AllReferrers is Referrers with no limit. It reads them a page at a time.
func (v *View) AllReferrers(layer uint64, kind ReferenceKind) iter.Seq[uint64] {
	const longestPage = 4096
	return func(yield func(uint64) bool) {
		var after uint64
		for limit := 4; ; limit = min(2*limit, longestPage) {
			page := v.Referrers(layer, kind, after, limit)
			for _, after = range page {
				if !yield(after) {
					return
				}
			}
			if len(page) < limit {
				return
			}
		}
	}
}

// Unreferenced returns those of some sorted serials that are not Referenced. It reads both
// tables of references from the first serial to the last, so those should be close together.
func (v *View) Unreferenced(serials []uint64) []uint64 {
	return v.absentFrom(tableHeld, v.absentFrom(TableReference, serials))
}

func (v *View) absentFrom(table byte, serials []uint64) []uint64 {
	if len(serials) == 0 {
		return nil
	}
	var left []uint64
	from := Table(table).Serial(serials[0])
	to := Table(table).Serial(serials[len(serials)-1]).End()
	v.Skim(from, to, func(k, _ []byte) bool {
		kept := Key(k).SerialAt(1)
		for len(serials) > 0 && serials[0] <= kept {
			if serials[0] < kept {
				left = append(left, serials[0])
			}
			serials = serials[1:]
		}
		return true
	})
	return append(left, serials...)
}

// PutReference stores a reference that has no value.
func (tx *Tx) PutReference(r Reference) { tx.PutKey(r.appendKey(tx.key[:0])) }

// PutReferenceWith stores a reference with the value that its kind can have.
func (tx *Tx) PutReferenceWith(r Reference, value row) { tx.PutRow(r.Key(), value) }

// DeleteReference ends a reference.
func (tx *Tx) DeleteReference(r Reference) { tx.DeleteRow(r.appendKey(tx.key[:0])) }

// ReferencesInFlux reports whether a reference to a layer has begun or ended without that being committed.
func (tx *Tx) ReferencesInFlux(layer uint64) bool {
	inFlux := func(table byte) bool {
		from := Key(tx.key[:0]).Tag(table).Serial(layer)
		to := Key(tx.value[:0]).Tag(table).Serial(layer + 1)
		return tx.writes.Uncommitted(from, to)
	}
	return inFlux(TableReference) || inFlux(tableHeld)
}
