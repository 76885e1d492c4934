package schema

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/ids"
)

// A View reads a shard's rows, for one goroutine. After a read fails, every
// row looks absent, so nothing that it returned counts unless Err is nil.
type View struct {
	Shard  ids.Shard
	Reader engine.Reader
	err    error

	quick engine.QuickReader // the same rows
	// Whatever is passed to an interface moves to the heap. So keys and rows
	// are copied to these buffers, and the caller's can stay on its stack.
	key   [48]byte
	value [160]byte
	// larger takes the place of value, unless it is nil.
	larger []byte
	walk   walk
}

// NewView returns a view of a shard's rows.
func NewView(shard ids.Shard, rows engine.Reader) *View {
	return &View{Shard: shard, Reader: rows, quick: engine.Quick(rows)}
}

// Err returns the first failure to read.
func (v *View) Err() error { return v.err }

// Fail records a failure to read, unless it is nil or there has been one already.
func (v *View) Fail(err error) {
	if v.err == nil {
		v.err = err
	}
}

// FailDamaged records that a row cannot be decoded, or is absent though it must exist.
func (v *View) FailDamaged(k Key) {
	v.Fail(fmt.Errorf("shard %d: row %q is damaged", v.Shard, string(k)))
}

// read returns a row's bytes, which are valid until the view's next read or write.
func (v *View) read(k Key) ([]byte, bool) {
	if v.err != nil {
		return nil, false
	}
	data, found, err := v.quick.AppendValue(v.buffer(), v.copyKey(k))
	v.err = err
	return data, found && err == nil
}

func (v *View) buffer() []byte {
	if v.larger != nil {
		return v.larger[:0]
	}
	return v.value[:0]
}

// UseBuffer has a long-lived view keep its rows in a buffer that suits the larger ones too, such as links and holds with terms.
func (v *View) UseBuffer(buffer []byte) { v.larger = buffer }

func (v *View) copyKey(k Key) Key { return append(v.key[:0], k...) }

// decoder reads a row for its fields method, and decoded must follow that. Get would move the row to the heap.
func (v *View) decoder(k Key) (c codec, found bool) {
	data, found := v.read(k)
	return codec{data: data, reading: true}, found
}

// decoded reports whether a row was intact. If not, the view fails.
func (v *View) decoded(k Key, c *codec) bool {
	if !c.intact() {
		v.FailDamaged(k)
	}
	return v.err == nil
}

// GetBytes reads a row without decoding it.
func (v *View) GetBytes(k Key) ([]byte, bool) {
	data, found := v.read(k)
	return slices.Clone(data), found
}

// Has reports whether a row exists.
func (v *View) Has(k Key) bool {
	_, found := v.read(k)
	return found
}

// Get reads a row into r, and reports whether it exists.
func (v *View) Get(k Key, r row) bool {
	data, found := v.read(k)
	return found && v.DecodeRow(k, data, r)
}

// DecodeRow decodes a row that a scan has found. If the row is damaged, the view fails.
func (v *View) DecodeRow(k Key, data []byte, r row) bool {
	decoded := Decode(data, r)
	if !decoded {
		v.FailDamaged(k)
	}
	return v.err == nil
}

// Scan visits up to limit rows in [from, to), and returns how many.
func (v *View) Scan(from, to Key, limit int, visit func(k Key, data []byte)) (n int) {
	if v.err != nil || limit <= 0 {
		return 0
	}
	bounds := slices.Concat(from, to)
	v.Fail(v.Reader.Scan(bounds[:len(from):len(from)], bounds[len(from):], func(k, data []byte) bool {
		visit(k, data)
		n++
		return n < limit && v.err == nil
	}))
	return n
}

// Keys returns up to limit keys in [from, to), for a caller that must write as it goes.
func (v *View) Keys(from, to Key, limit int) (found []Key) {
	v.Scan(from, to, limit, func(k Key, _ []byte) { found = append(found, slices.Clone(k)) })
	return found
}

// Count counts the rows under a prefix, up to a limit.
func (v *View) Count(prefix Key, limit int) int {
	if v.err != nil || limit <= 0 {
		return 0
	}
	n, err := v.quick.Count(v.copyKey(prefix), limit)
	v.err = err
	return n
}

// LayerID returns the ID of this shard's layer with a serial.
func (v *View) LayerID(serial uint64) ids.Layer { return ids.Layer{Shard: v.Shard, Serial: serial} }

// LayerOrLink reads a layer or a link.
func (v *View) LayerOrLink(serial uint64) (l Layer, found bool) {
	l.ID = v.LayerID(serial)
	k := LayerKey(serial)
	c, found := v.decoder(k)
	if found {
		l.fields(&c)
	}
	return l, found && v.decoded(k, &c)
}

// Layer reads a layer in any state.
func (v *View) Layer(id ids.Layer) (Layer, error) {
	l, found := v.LayerOrLink(id.Serial)
	if !found || l.IsLink || id.Shard != v.Shard {
		return Layer{}, UnknownLayer
	}
	return l, nil
}

// Unsealed reads a layer and its ancestors for as long as they are open,
// oldest first. They are all on this shard, because links are to sealed layers.
func (v *View) Unsealed(head ids.Layer) []Layer {
	var open []Layer
	for serial := head.Serial; serial != 0 && len(open) < MaxDepth; {
		l, found := v.LayerOrLink(serial)
		if !found || l.IsLink || l.State != Open {
			break
		}
		open = append(open, l)
		serial = l.ParentRow
	}
	slices.Reverse(open)
	return open
}

// Snapshot reads a snapshot that is not deleted.
func (v *View) Snapshot(id ids.Snapshot) (s Snapshot, gone error) { return v.snapshot(id, false) }

// BriefSnapshot is Snapshot without the texts of its actors and labels, for a reader that will not store it.
func (v *View) BriefSnapshot(id ids.Snapshot) (s Snapshot, gone error) { return v.snapshot(id, true) }

func (v *View) snapshot(id ids.Snapshot, brief bool) (s Snapshot, gone error) {
	s.ID = id
	k := SnapshotKey(id.Serial)
	c, found := v.decoder(k)
	if found {
		c.skipsTexts = brief
		s.fields(&c)
	}
	switch {
	case !found, !v.decoded(k, &c):
		return v.tombstoneFromTrash(id)
	case s.Deleted:
		return s, SnapshotDeleted
	}
	return s, nil
}

// Holds lists a holder's holds on this shard, oldest first.
func (v *View) Holds(holder uint32, after uint64, limit int) []Hold {
	var found []Hold
	from := HoldKey(ids.Hold{Holder: holder, Serial: after + 1})
	v.Scan(from, Table(TableHold).Holder(holder).End(), limit, func(k Key, data []byte) {
		h := Hold{ID: ids.Hold{Shard: v.Shard, Holder: holder, Serial: k.LastSerial()}}
		v.DecodeRow(k, data, &h)
		found = append(found, h)
	})
	return found
}

// NextHolderWithHolds returns the first holder after a number that has any holds here.
func (v *View) NextHolderWithHolds(after uint32) (_ uint32, found bool) {
	keys := v.Keys(Table(TableHold).Holder(after).End(), Table(TableHold).End(), 1)
	if len(keys) == 0 {
		return 0, false
	}
	return keys[0].HolderAt(1), true
}

// PageOfHolds is Holds for a caller's listing. It ends early if the holds have large terms.
func (v *View) PageOfHolds(holder uint32, after uint64, limit int) (page []Hold, more bool) {
	const step = 32
	termBytes := 0
	for len(page) < limit && termBytes < MaxPageBytes {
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

// MaxPageBytes bounds the labels or the terms that a page reads. A thousand snapshots can have 40 MB of them,
// and one tenant's listings would then take the nodes' memory and CPU from the others.
const MaxPageBytes = 512 << 10

// LinkTo reads the pending or live link to a parent on another shard.
func (v *View) LinkTo(parent ids.Layer) (Layer, bool) {
	var link Pointer
	found := v.Get(LinkToKey(parent), &link)
	if !found {
		return Layer{}, false
	}
	return v.LayerOrLink(link.To)
}

// Layers reads up to limit layers in every state, in order. It also returns
// the last serial seen, which may be a link's, or 0 at the end of the table.
func (v *View) Layers(after uint64, limit int) (layers []Layer, last uint64) {
	layers = make([]Layer, 0, limit)
	seen := v.Scan(LayerKey(after+1), Table(TableLayer).End(), limit, func(k Key, data []byte) {
		last = k.LastSerial()
		l := Layer{ID: v.LayerID(last)}
		c := codec{data: data, reading: true}
		l.fields(&c)
		decoded := v.decoded(k, &c)
		if decoded && !l.IsLink {
			layers = append(layers, l)
		}
	})
	if seen < limit {
		last = 0
	}
	return layers, last
}

// LiveHold reads a holder's hold, and reports whether it is in force.
func (v *View) LiveHold(id ids.Hold) (Hold, bool) {
	if id.Holder == LinkHolder {
		return Hold{ID: id}, false
	}
	return v.Hold(id)
}
