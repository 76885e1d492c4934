package schema

import "github.com/tidemark/tidemark/internal/ids"

// RestingTables are those whose rows rest on a layer, in the order of their keys.
var RestingTables = [...]byte{TableSandbox, TableTrash, TableHold, TableLayer, TableSnapshot}

// ReferenceOf returns the reference that a row of one of those tables ought to have. That is zero if the row needs
// none, or is damaged. A recount calls it for every row, so it decodes little of a layer or a snapshot.
func ReferenceOf(k Key, data []byte) (r Reference) {
	serial := k.LastSerial()
	c := codec{data: data, reading: true}
	switch k[0] {
	case TableLayer:
		var p place
		p.read(&c, serial)
		if p.state.Usable() {
			r = Reference{p.parentRow, ByChild, serial}
		}
	case TableSnapshot:
		r = Reference{readHead(&c, serial), ByHead, serial}
	case TableHold: // Its row begins with its layer.
		r = Reference{serial - c.uvarint(), ByHold, serial}
	default:
		r = referenceOfWhole(k[0], serial, &c)
	}
	if c.damaged || r.Layer == 0 {
		return Reference{}
	}
	return r
}

func referenceOfWhole(table byte, serial uint64, c *codec) Reference {
	if table == TableSandbox {
		box := Sandbox{ID: ids.Sandbox{Serial: serial}}
		box.fields(c)
		return box.Reference()
	}
	t := Trashed{Snapshot: Snapshot{ID: ids.Snapshot{Serial: serial}}}
	t.fields(c)
	return t.Reference()
}

// readHead follows the beginning of Snapshot.fields, and returns the head's serial, or 0 for a tombstone.
func readHead(c *codec, serial uint64) uint64 {
	const deleted, isLate, prepared, replaced = 1 << 0, 1 << 1, 1 << 2, 1 << 3
	const hasActors, hasKey, retained, hasLongOrigin, byHolder = 1 << 4, 1 << 5, 1 << 6, 1 << 7, 1 << 10
	flags := c.uvarint()
	if flags&deleted != 0 {
		return 0
	}
	fields := func(flag uint64, n int) int {
		if flags&flag == 0 {
			return 0
		}
		return n
	}
	for range fields(hasLongOrigin, 4) {
		c.uvarint()
	}
	for range fields(hasKey, 1) + fields(hasActors, 2-fields(byHolder, 1)) {
		c.take(c.uvarint())
	}
	for range fields(retained, 3) + fields(isLate, 1) + fields(replaced, 2) + fields(prepared, 1) {
		c.uvarint()
	}
	return serial - c.uvarint()
}
