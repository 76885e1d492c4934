package schema

import "github.com/tidemark/tidemark/internal/ids"

// A Writer is what a shard knows about a writer that may publish more than once, such as a volume. The row
// lasts while the writer is open, or has a snapshot on the shard. See policy/writers.go.
type Writer struct {
	// Snapshots counts its snapshots that are not deleted, the rows that have it among their Successors, and the report of its ending.
	// Snapshots with a serial below First are older than the row, and do not count.
	Snapshots int64
	First     uint64

	Holder string    // that has published its last snapshot, and not a copy of that
	Base   ids.Layer // the layer from which it began, or zero
	Head   ids.Layer // that of its last snapshot
	Hold   ids.Hold  // under which it uploaded Head, or a replacement of that; it is open while that lasts
	// Closed is when it released that hold, in Unix milliseconds. It is 0 if it has not, also if a fence has ended the hold.
	Closed int64
	// Abroad says that the writer may be open on another shard, and was last known to be on that of Head. See policy/abroad.go.
	Abroad bool
	// Shared says that it may have snapshots on other shards, which must be told how it has ended before the row goes.
	Shared bool
	// Closing says that it has released Hold, and that other shards have yet to say whether it has gone on there, or some shard has yet to be resumed.
	Closing bool
	// Named says that it has named itself, and so never goes on as another writer.
	Named bool
	// Successors are the writers as which it may have gone on. Each has a row on this shard. See policy/successors.go.
	Successors []uint64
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
	c.flags(&w.Abroad, &w.Shared, &w.Closing, &w.Named)
	list(c, &w.Successors, writerID)
}

func writerID(id *uint64, c *codec) { number(c, id) }

// A Move is a writer's step from its last layer on one shard to its next on another. If To
// is zero, the writer has ended at From instead, and that shard is about to delete its row.
type Move struct {
	Writer   uint64
	From, To ids.Layer
	Holder   string // that has published To

	// These are as in Writer, if it has ended.
	Closed     int64
	Successors []uint64
}

func (m *Move) fields(c *codec) {
	number(c, &m.Writer)
	layerID(&m.From, c)
	layerID(&m.To, c)
	c.text(&m.Holder)
	number(c, &m.Closed)
	list(c, &m.Successors, writerID)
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

// A Closing is a writer that has released its hold on Head. See Writer.Closing.
type Closing struct {
	Writer uint64
	Head   ids.Layer
}

func (r *Closing) fields(c *codec) {
	number(c, &r.Writer)
	layerID(&r.Head, c)
}

// Key returns the key of its row.
func (r Closing) Key() Key { return Table(tableClosing).Serial(r.Head.Serial).Serial(r.Writer) }

// Closings returns up to limit writers that are closing.
func (v *View) Closings(limit int) []Closing { return v.closings(Table(tableClosing), limit) }

// ClosingsAt is Closings for one head.
func (v *View) ClosingsAt(head ids.Layer, limit int) []Closing {
	return v.closings(Table(tableClosing).Serial(head.Serial), limit)
}

func (v *View) closings(prefix Key, limit int) (all []Closing) {
	v.Scan(prefix, prefix.End(), limit, func(k Key, data []byte) {
		var closing Closing
		v.DecodeRow(k, data, &closing)
		all = append(all, closing)
	})
	return all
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

// A LastClose is the time, in Unix milliseconds, at which one of a holder's writers last closed on a shard or left it. It grows
// with each such event, and outlasts the writers' rows. A leader that ignores it only fails to add to it, so it needs no new format.
type LastClose struct{ At int64 }

func (l *LastClose) fields(c *codec) { number(c, &l.At) }

func LastCloseKey(holder uint32) Key { return Table(tableLastClose).Holder(holder) }

// LastClose returns the time in a holder's row, or 0.
func (v *View) LastClose(holder uint32) int64 {
	var last LastClose
	v.Get(LastCloseKey(holder), &last)
	return last.At
}
