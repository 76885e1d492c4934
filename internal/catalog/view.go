package catalog

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A View reads a shard's rows, for one goroutine. After a read fails, every
// row looks absent, so nothing that it returned counts unless Err is nil.
type View struct {
	shard ids.Shard
	rows  engine.Reader
	err   error
}

// NewView returns a view of a shard's rows.
func NewView(shard ids.Shard, rows engine.Reader) *View { return &View{shard: shard, rows: rows} }

// Err returns the first failure to read.
func (v *View) Err() error { return v.err }

func (v *View) fail(err error) {
	if v.err == nil {
		v.err = err
	}
}

func (v *View) damaged(k key) { v.fail(fmt.Errorf("shard %d: row %q is damaged", v.shard, []byte(k))) }

func (v *View) raw(k key) ([]byte, bool) {
	if v.err != nil {
		return nil, false
	}
	data, found, err := v.rows.Get(k)
	v.fail(err)
	return data, found && err == nil
}

func (v *View) has(k key) bool {
	_, found := v.raw(k)
	return found
}

func (v *View) get(k key, r row) bool {
	data, found := v.raw(k)
	return found && v.decode(k, data, r)
}

func (v *View) decode(k key, data []byte, r row) bool {
	if !decode(data, r) {
		v.damaged(k)
	}
	return v.err == nil
}

// scan visits up to limit rows in [from, to), and returns how many.
func (v *View) scan(from, to key, limit int, visit func(k key, data []byte)) (n int) {
	if v.err != nil || limit <= 0 {
		return 0
	}
	v.fail(v.rows.Scan(from, to, func(k, data []byte) bool {
		visit(k, data)
		n++
		return n < limit && v.err == nil
	}))
	return n
}

// keys returns up to limit keys in [from, to), for a caller that must write as it goes.
func (v *View) keys(from, to key, limit int) (found []key) {
	v.scan(from, to, limit, func(k key, _ []byte) { found = append(found, slices.Clone(k)) })
	return found
}

// count counts the rows under a prefix, up to a limit.
func (v *View) count(prefix key, limit int) int {
	return v.scan(prefix, prefix.end(), limit, func(key, []byte) {})
}

func (v *View) layerID(serial uint64) ids.Layer { return ids.Layer{Shard: v.shard, Serial: serial} }

// row reads a layer or a link.
func (v *View) row(serial uint64) (Layer, bool) {
	l := Layer{ID: v.layerID(serial)}
	found := v.get(layerKey(serial), &l)
	return l, found
}

// Layer reads a layer in any state.
func (v *View) Layer(id ids.Layer) (Layer, error) {
	l, found := v.row(id.Serial)
	if !found || l.isLink || id.Shard != v.shard {
		return Layer{}, UnknownLayer
	}
	return l, nil
}

// usable reads a layer that may get a new reference (I3).
func (v *View) usable(id ids.Layer) (Layer, error) {
	l, err := v.Layer(id)
	if err == nil && !l.State.usable() {
		err = LayerCondemned
	}
	return l, err
}

// sealed reads a layer that may be pinned.
func (v *View) sealed(id ids.Layer) (Layer, error) {
	l, err := v.usable(id)
	if err == nil && l.State != Sealed {
		err = LayerNotSealed
	}
	return l, err
}

// Unsealed reads a layer and its ancestors for as long as they are open,
// oldest first. They are all on this shard, because links are to sealed layers.
func (v *View) Unsealed(head ids.Layer) []Layer {
	var open []Layer
	for serial := head.Serial; serial != 0 && len(open) < MaxDepth; {
		l, found := v.row(serial)
		if !found || l.isLink || l.State != Open {
			break
		}
		open, serial = append(open, l), l.keeps
	}
	slices.Reverse(open)
	return open
}

// referenced looks for the reference rows themselves; there is no count that
// could drift (I5).
func (v *View) referenced(serial uint64) bool {
	return v.count(in(tableKeeper).serial(serial), 1) > 0 || v.count(in(tableHeld).serial(serial), 1) > 0
}

// Snapshot reads a snapshot that is not deleted.
func (v *View) Snapshot(id ids.Snapshot) (Snapshot, error) {
	s := Snapshot{ID: id}
	switch {
	case !v.get(snapshotKey(id.Serial), &s):
		return s, UnknownSnapshot
	case s.Deleted:
		return s, SnapshotDeleted
	}
	return s, nil
}

// Holds lists a holder's holds on this shard, oldest first.
func (v *View) Holds(holder uint32, after uint64, limit int) []Hold {
	var found []Hold
	from := holdKey(ids.Hold{Holder: holder, Serial: after + 1})
	v.scan(from, in(tableHold).holder(holder).end(), limit, func(k key, data []byte) {
		h := Hold{ID: ids.Hold{Shard: v.shard, Holder: holder, Serial: k.lastSerial()}}
		v.decode(k, data, &h)
		found = append(found, h)
	})
	return found
}

// PageOfHolds is Holds for a caller's listing. It ends early if the holds have large terms.
func (v *View) PageOfHolds(holder uint32, after uint64, limit int) (page []Hold, more bool) {
	const step = 32
	termBytes := 0
	for len(page) < limit && termBytes < maxPageBytes {
		wanted := min(step, limit-len(page))
		holds := v.Holds(holder, after, wanted)
		page = append(page, holds...)
		if len(holds) < wanted {
			return page, false
		}
		for _, h := range holds {
			termBytes += len(h.Terms)
			after = h.ID.Serial
		}
	}
	return page, len(v.Holds(holder, after, 1)) > 0
}
