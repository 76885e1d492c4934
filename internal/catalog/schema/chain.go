package schema

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// An Entry is a layer in a chain: the part of it that never changes.
type Entry struct {
	ID   ids.Layer
	Spec Spec
}

// Following parents would cost a read for each layer of a chain. So rows keep
// copies of their nearest ancestors, as a Fenwick tree does: the row at a depth
// covers as many layers as the highest power of radix that divides the depth.
// A chain then takes as many reads as the digits of its depth add up to,
// whatever the shape of its family (journal/key-layout.md).
const radix = 4

// reach returns how many layers the row at a depth covers, counting itself.
func reach(depth int) int {
	n := 1
	for depth%(n*radix) == 0 {
		n *= radix
	}
	return n
}

// Chain reads the chain that ends in a referenced layer, root first.
func (v *View) Chain(head ids.Layer) []Entry {
	l, found := v.LayerOrLink(head.Serial)
	if !found || !l.State.Usable() {
		v.Fail(fmt.Errorf("the chain of %v is gone", head))
	}
	chain := make([]Entry, l.Depth)
	v.climb(l, chain)
	return chain
}

// climb fills end with the last layers of the chain that ends in l. It returns the serial of the
// row that has the layers above those.
func (v *View) climb(l Layer, end []Entry) (next uint64) {
	top := int(l.Depth) - len(end) // end[i] is at depth top+i+1
	for depth := int(l.Depth); depth > top && v.err == nil; {
		if l.IsLink {
			// A link has copies of every layer above it, and its depth is that of its parent.
			if all := l.copies(int(l.Depth), v); l.State == Sealed && depth <= len(all) {
				copy(end, all[top:depth])
				return l.ID.Serial
			}
		} else if l.State.Usable() && int(l.Depth) == depth && depth-reach(depth) >= top {
			end[depth-top-1] = Entry{l.ID, l.Spec}
			depth -= reach(depth)
			l.decodeCopies(end[depth-top:int(l.Depth)-top-1], v)
			next = l.next()
			if depth > top {
				l, _ = v.LayerOrLink(next)
			}
			continue
		}
		v.Fail(fmt.Errorf("a chain is broken at %v", l.ID))
	}
	return next
}

// next returns the row that has the layers above those that l covers.
func (l *Layer) next() uint64 {
	if l.Ancestors == "" {
		return l.ParentRow
	}
	return l.Skip
}

// CopyAncestors gives a new layer the copies of ancestors that its depth calls for.
func (v *View) CopyAncestors(l *Layer, parent Layer) {
	if n := reach(int(l.Depth)) - 1; n > 0 {
		entries := make([]Entry, n)
		l.Skip = v.climb(parent, entries)
		l.SetCopies(entries)
	}
}

// SetCopies stores copies of ancestors in a row. They stay encoded, because most readers ignore
// them.
func (l *Layer) SetCopies(entries []Entry) {
	c := codec{data: make([]byte, 0, 48*len(entries))}
	l.codeCopies(&c, entries)
	l.Ancestors = string(c.data)
}

func (l *Layer) copies(n int, v *View) []Entry {
	entries := make([]Entry, n)
	l.decodeCopies(entries, v)
	return entries
}

func (l *Layer) decodeCopies(entries []Entry, v *View) {
	c := codec{data: []byte(l.Ancestors), reading: true}
	l.codeCopies(&c, entries)
	if c.damaged || len(c.data) > 0 {
		v.FailDamaged(LayerKey(l.ID.Serial))
	}
}

// codeCopies goes up the chain, and names each layer by its distance from the
// one below, unless it is on another shard.
func (l *Layer) codeCopies(c *codec, entries []Entry) {
	below := l.ID
	for i := len(entries) - 1; i >= 0; i-- {
		e := &entries[i]
		var distance uint64
		if e.ID.Shard == below.Shard && e.ID.Serial < below.Serial {
			distance = below.Serial - e.ID.Serial
		}
		number(c, &distance)
		if distance == 0 {
			layerID(&e.ID, c)
		} else if c.reading {
			e.ID = ids.Layer{Shard: below.Shard, Serial: below.Serial - distance}
		}
		e.Spec.fields(c)
		below = e.ID
	}
}

// SpecAt returns the spec of a layer, or of the layer that a live link stands in for.
func (v *View) SpecAt(l Layer) Spec {
	if !l.IsLink {
		return l.Spec
	}
	var nearest [1]Entry
	c := codec{data: []byte(l.Ancestors), reading: true}
	l.codeCopies(&c, nearest[:])
	if c.damaged {
		v.FailDamaged(LayerKey(l.ID.Serial))
	}
	return nearest[0].Spec
}
