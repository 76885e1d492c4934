package schema

import "github.com/tidemark/tidemark/internal/ids"

// An Entry is a layer in a chain: the part of it that never changes.
type Entry struct {
	ID   ids.Layer
	Spec Spec
}

// SetCopies stores a link's whole chain in its row. The copies stay encoded, because most readers ignore them.
func (l *Layer) SetCopies(entries []Entry) {
	c := codec{data: make([]byte, 0, 48*len(entries))}
	codeCopies(&c, l.ID, entries)
	l.Ancestors = string(c.data)
}

// codeCopies goes up the chain, and names each layer by its distance from the
// one below, unless it is on another shard.
func codeCopies(c *codec, below ids.Layer, entries []Entry) {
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
		if c.reading && i+1 < len(entries) {
			e.Spec.Kind = entries[i+1].Spec.Kind // Decoding keeps it if it is right.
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
	codeCopies(&c, l.ID, nearest[:])
	if c.damaged {
		v.FailDamaged(LayerKey(l.ID.Serial))
	}
	return nearest[0].Spec
}
