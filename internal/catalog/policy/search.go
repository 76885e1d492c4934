package policy

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// If a former snapshot's hold was released before the upgrade, nothing says whether its volume had closed or gone on. So before
// a shard first describes such a snapshot, all shards search its publisher's holds for volumes that it may be from. Those
// get rows, and become its successors. The snapshot gets a row even if there are none, so that the search is made only once.
//
// The volume may also have closed between the upgrade and the search. So each shard remembers when any of a holder's volumes last
// closed there, and the snapshot counts as closed no earlier than that. A move counts too, which shows a search that it may have missed one.

// AnyHolder stands for the holder of a copy's original, which is not known. No writer is a link's.
const AnyHolder = schema.LinkHolder

// noteEndOfHold updates the time of a holder's last close, if a volume may have been open under a hold that has ended.
func noteEndOfHold(tx *schema.Tx, hold schema.Hold) {
	if layer, _ := tx.LayerOrLink(hold.Layer.Serial); layer.Published == 0 {
		return
	}
	id, _, _ := writerOfHold(&tx.View, hold)
	w, found := tx.Writer(id)
	wentOnHere := found && w.Hold != hold.ID && tx.WasLastHere(w) && tx.IsOpen(w)
	if id == 0 || wentOnHere {
		return
	}
	noteClose(tx, hold.ID.Holder)
	if id == standInID(hold.Layer) {
		noteClose(tx, AnyHolder)
	}
}

func noteClose(tx *schema.Tx, holder uint32) { noteCloseAt(tx, holder, closingTime(tx)) }

func noteCloseAt(tx *schema.Tx, holder uint32, at int64) {
	tx.PutRow(schema.LastCloseKey(holder), &schema.LastClose{At: max(at, tx.LastClose(holder)+1)})
}

// NeedsSearch reports whether a snapshot is such a one, and the search has yet to be made.
func NeedsSearch(v *schema.View, s schema.Snapshot, publisher ids.Holder) bool {
	if !IsFormer(v, &s) || IsRecentCopy(v, s) {
		return false
	}
	return !IsHeldByPublisher(v, s, publisher) && !v.Has(schema.WriterKey(FormerID(s.ID))) // second, since the hold may end between the reads
}

// A Trace is what a search needs to know about a former snapshot.
type Trace struct {
	Head    ids.Layer
	Created int64
	Writer  uint64
	Named   bool   // its writer has named itself
	Labels  uint64 // a hash of its namespace and labels
}

// TraceOf returns a snapshot's trace.
func TraceOf(s schema.Snapshot) Trace {
	labels := schema.Key(nil).Text(s.Namespace)
	for _, l := range s.Labels {
		labels = labels.Text(l.Name).Text(l.Value)
	}
	return Trace{Head: s.Head, Created: s.Created, Writer: s.Origin.Writer, Named: isNamed(s.Origin), Labels: WriterID("labels", string(labels))}
}

// standInID identifies a writer of which only a hold is left, since its last snapshot is deleted and it has no row.
func standInID(layer ids.Layer) uint64 { return WriterID("holder of", layer.String()) }

// writerOfHold returns the writer that is open under a hold, which may have no row yet, and the hold's snapshot if that is not deleted.
func writerOfHold(v *schema.View, hold schema.Hold) (id uint64, _ schema.Snapshot, lives bool) {
	s, lives := firstSnapshot(v, hold.Layer)
	var writer schema.Pointer
	switch {
	case v.Get(schema.WritersHoldKey(hold.ID.Serial), &writer):
		return writer.To, s, lives
	case lives:
		return WriterOfCopy(s.ID, s.Origin), s, true
	}
	return standInID(hold.Layer), s, false
}

// Matches returns the holds under which the volumes of some traces may be open, and the indexes of those traces for each.
func Matches(v *schema.View, holder uint32, traces []Trace) (holds []schema.Hold, indexes [][]uint32) {
	const page = 1000
	if len(traces) == 0 {
		return nil, nil
	}
	search := func(holder uint32, match func(*schema.View, schema.Hold, []Trace) []uint32) {
		for some := v.Holds(holder, 0, page); len(some) > 0; some = v.Holds(holder, some[len(some)-1].ID.Serial, page) {
			for _, hold := range some {
				if found := match(v, hold, traces); len(found) > 0 {
					holds = append(holds, hold)
					indexes = append(indexes, found)
				}
			}
		}
	}
	if holder != AnyHolder {
		search(holder, mayFollow)
		return holds, indexes
	}
	for next, found := v.NextHolderWithHolds(holder); found; next, found = v.NextHolderWithHolds(next) {
		search(next, mayHoldOriginal)
	}
	return holds, indexes
}

// mayHoldOriginal returns the indexes of the traces that may be copies of a hold's deleted snapshot. A copy has its original's date, and so has that one's head.
func mayHoldOriginal(v *schema.View, hold schema.Hold, traces []Trace) (indexes []uint32) {
	if hold.Snapshot != 0 {
		return nil
	}
	layer, _ := v.LayerOrLink(hold.Layer.Serial)
	for i, t := range traces {
		if t.Created != layer.Published || t.Head == hold.Layer {
			continue
		}
		if _, _, lives := writerOfHold(v, hold); !lives {
			indexes = append(indexes, uint32(i))
		}
	}
	return indexes
}

// mayFollow returns the indexes of the traces whose volumes may now have a hold. If the hold's snapshot
// is deleted, its chain may have been merged too, and only the name of its writer can rule a trace out.
func mayFollow(v *schema.View, hold schema.Hold, traces []Trace) (indexes []uint32) {
	if hold.Snapshot != 0 {
		return nil
	}
	layer, _ := v.LayerOrLink(hold.Layer.Serial)
	if layer.Published == 0 || !layer.State.Usable() {
		return nil
	}
	id, s, lives := writerOfHold(v, hold)
	if id == 0 { // it is a push
		return nil
	}
	standsIn := id == standInID(hold.Layer)
	labels := TraceOf(s).Labels
	chain := v.Chain(hold.Layer)
	for i, t := range traces {
		inChain := func(e schema.Entry) bool { return e.ID == t.Head }
		if t.Created > layer.Published {
			continue
		}
		if t.Writer == id || standsIn || !t.Named && (!lives || t.Labels == labels || slices.ContainsFunc(chain, inChain)) {
			indexes = append(indexes, uint32(i))
		}
	}
	return indexes
}

// ShareHold gives a row to the writer that is open under a hold, and returns it. Other shards are told how it ends.
// The ID of the holder may be empty, if it is not known.
func ShareHold(tx *schema.Tx, hold schema.Hold, holder string) (id uint64) {
	id, s, _ := writerOfHold(&tx.View, hold)
	w, found := tx.Writer(id)
	if !found {
		w = schema.Writer{First: tx.State.NextSerial(), Holder: holder, Head: hold.Layer, Named: isNamed(s.Origin)}
		openUnder(tx, id, &w, hold)
	}
	w.Shared = true
	putWriter(tx, id, w)
	return id
}

// A Finding is what a search says about a snapshot's volume. It is open as one of the writers, or was closed by that time.
type Finding struct {
	Writers []uint64
	Closed  int64
}

// NoteSearch records a finding for a snapshot. If its writers do not fit in the row, the search must be made again later.
func NoteSearch(tx *schema.Tx, s schema.Snapshot, publisher ids.Holder, finding Finding) {
	writers := slices.Compact(slices.Sorted(slices.Values(finding.Writers)))
	if len(writers) >= mostSuccessors || !NeedsSearch(&tx.View, s, publisher) {
		return
	}
	w := schema.Writer{Snapshots: 1, Holder: publisher.String(), Closed: finding.Closed}
	addSuccessors(tx, FormerID(s.ID), &w, writers)
	if _, found := tx.Writer(s.Origin.Writer); found { // its later snapshots must not take that row with them
		addSuccessor(tx, FormerID(s.ID), &w, s.Origin.Writer, ids.Layer{})
	}
	putWriter(tx, FormerID(s.ID), w)
}
