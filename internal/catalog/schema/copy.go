package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Copy says which snapshot's files another has. It is the value of the copy's reference to its head.
type Copy struct {
	Of ids.Snapshot
}

func (r *Copy) fields(c *codec) {
	snapshotID(&r.Of, c)
	if c.optional(false) { // format 10 also stored the original's head
		layerID(new(ids.Layer), c)
	}
}

// CopyOf returns what a snapshot is a copy of. That is zero if it is none, or if an earlier version has published it.
func (v *View) CopyOf(s Snapshot) Copy {
	value, _ := v.read(s.Reference().appendKey(v.key[:0]))
	if len(value) > 0 {
		return v.decodeCopy(s.Reference(), value)
	}
	return Copy{}
}

func (v *View) decodeCopy(r Reference, value []byte) (copied Copy) {
	v.DecodeRow(r.Key(), value, &copied)
	return copied
}
