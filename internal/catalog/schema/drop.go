package schema

import "errors"

// ErrDropping is not a final answer.
var ErrDropping = errors.New("the shard is still dropping what rests on the layers that were given up, which needs the bucket and the other shards")

// Drop is the part of the state that follows an operator's acceptance of a loss. Package recovery has the rules.
type Drop struct {
	// UnderWay says that rows may still rest on a layer that was given up, here or on another shard.
	UnderWay bool
	// Version is a serial, which is new for each layer or link that is given up.
	Version uint64
	// These count what was dropped since deletion was last resumed.
	Layers, Snapshots, Holds, Names int64
}

func (d *Drop) fields(c *codec) {
	c.flags(&d.UnderWay)
	d.countFields(c)
}

func (d *Drop) countFields(c *codec) {
	number(c, &d.Version)
	for _, count := range []*int64{&d.Layers, &d.Snapshots, &d.Holds, &d.Names} {
		number(c, count)
	}
}

// IsDropped reports whether a layer was given up, or rests on one that was, and has yet to be deleted.
func (v *View) IsDropped(serial uint64) bool {
	l, _ := v.LayerOrLink(serial)
	return l.State == Condemned && l.End != nil && l.End.Why.Cause == CauseDropped
}
