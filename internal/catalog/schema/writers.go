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
	// Abroad says that the writer may be open on another shard, and was last known to be on that of Head. See policy/abroad.go.
	Abroad bool
	// Shared says that it may have snapshots on other shards, which must be told how it has ended before the row goes.
	Shared bool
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
	c.flags(&w.Abroad, &w.Shared)
}

// A Move is a writer's step from its last layer on one shard to its next on another. If To
// is zero, the writer has ended at From instead, and that shard has deleted its row.
type Move struct {
	Writer   uint64
	From, To ids.Layer
	Closed   int64 // as in Writer, if it has ended
}

func (m *Move) fields(c *codec) {
	number(c, &m.Writer)
	layerID(&m.From, c)
	layerID(&m.To, c)
	number(c, &m.Closed)
}

// UnreportedMoves returns up to limit moves of which this shard has to tell others, by the serials in their keys.
func (v *View) UnreportedMoves(limit int) map[uint64]Move {
	moves := map[uint64]Move{}
	v.Scan(Table(tableMove), Table(tableMove).End(), limit, func(k Key, data []byte) {
		var move Move
		v.DecodeRow(k, data, &move)
		moves[k.LastSerial()] = move
	})
	return moves
}

func MoveKey(serial uint64) Key      { return Table(tableMove).Serial(serial) }
func WriterKey(writer uint64) Key    { return Table(tableWriter).Serial(writer) }
func WritersHoldKey(hold uint64) Key { return Table(tableWritersHold).Serial(hold) }

// Writer returns a writer's row, if it has one.
func (v *View) Writer(id uint64) (w Writer, found bool) {
	found = id != 0 && v.Get(WriterKey(id), &w)
	return w, found
}

// IsOpen reports whether a writer still holds its last snapshot on this shard.
func (v *View) IsOpen(w Writer) bool { return w.Hold.Serial != 0 && v.Has(HoldKey(w.Hold)) }

// WasLastHere reports whether a writer is not known to have left this shard since it published here. The row is then at first hand.
func (v *View) WasLastHere(w Writer) bool {
	return w.Hold.Serial != 0 && w.Head.Serial != 0 && w.Head.Shard == v.Shard && !w.Abroad
}
