package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Writer is what a shard knows about a writer that may publish more than once, such as a volume. The row
// lasts while the writer is open, or has a snapshot on the shard. See policy/writers.go.
type Writer struct {
	// Snapshots counts its snapshots that are not deleted. Those with a serial below First are older than the row, and do not count.
	Snapshots int64
	First     uint64

	Holder string    // that has published its last snapshot, and not a copy of that
	Base   ids.Layer // the layer from which it began, or zero
	Head   ids.Layer // that of its last snapshot
	Hold   ids.Hold  // under which it uploaded Head; it is open while that lasts
	// Closed is when it released that hold, in Unix milliseconds. It is 0 if it has not, also if a fence has ended the hold.
	Closed int64
	// Abroad says that a snapshot was copied here while the writer was open on the shard of Head, and that it may still be.
	Abroad bool
}

func (w *Writer) fields(c *codec) {
	number(c, &w.Snapshots)
	number(c, &w.First)
	c.text(&w.Holder)
	layerID(&w.Base, c)
	layerID(&w.Head, c)
	number(c, &w.Hold.Holder)
	number(c, &w.Hold.Serial)
	number(c, &w.Closed)
	c.flags(&w.Abroad)
}

func WriterKey(writer uint64) Key    { return Table(tableWriter).Serial(writer) }
func WritersHoldKey(hold uint64) Key { return Table(tableWritersHold).Serial(hold) }

// Writer returns a writer's row, if it has one.
func (v *View) Writer(id uint64) (w Writer, found bool) {
	found = id != 0 && v.Get(WriterKey(id), &w)
	return w, found
}

// IsOpen reports whether a writer still holds its last snapshot on this shard.
func (v *View) IsOpen(w Writer) bool { return w.Hold.Serial != 0 && v.Has(HoldKey(w.Hold)) }
