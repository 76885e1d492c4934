package collector

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A walk compares a shard's rows with its objects. Under each spread the keys
// sort by serial, so it merges one listing for each with the rows, and holds
// only a page of each. Listings and rows are of different moments, and a
// listing may be cut short, so a difference is only a reason to ask again.
type walk struct {
	*Collector
	after, through uint64
	doubtFrom      int64 // objects that were written from then on are verified one by one
	ignoreStrays   bool
	spreads        [ids.Spreads]struct {
		listed []store.Listed
		ended  bool
	}
}

// maxRowless is how many objects with no row a page may have. Each costs a
// request, and a page that runs out of time starts again.
const maxRowless = 128

// findings are those of one page.
type findings struct {
	layers, filler, objects int
	strays                  []ids.Layer
	lost                    []ids.Layer // the alarm has been raised for these
	last                    bool
}

// newWalk leaves out the layers that are yet to come, which it could chase for ever.
func newWalk(c *Collector, after uint64, state catalog.State) *walk {
	w := &walk{Collector: c, after: after, through: max(state.NextSerial(), 1) - 1, doubtFrom: math.MaxInt64}
	if !state.Recovery.Walked() {
		// In the lost commits a layer may have been deleted, and a late PUT have put other bytes there.
		w.doubtFrom = state.Horizon
		w.ignoreStrays = true // grants are waiting, and a paused shard adopts none
	}
	return w
}

// next compares the next page. After an error it can be called again.
func (w *walk) next(ctx context.Context) (findings, error) {
	bound, err := w.list(ctx)
	if err != nil {
		return findings{}, err
	}
	view := w.Arbiter.Committed()
	layers, last := view.Layers(w.after, w.Sizes.Page)
	if view.Err() != nil {
		return findings{}, view.Err()
	}
	if last != 0 {
		bound = min(bound, last)
	}
	layers = slices.DeleteFunc(layers, func(l catalog.Layer) bool { return l.State == catalog.Deleted })
	if !w.ignoreStrays {
		bound = w.shorten(bound, layers)
	}
	objects := map[uint64]store.Listed{}
	var used [ids.Spreads]int
	for i, spread := range w.spreads {
		for ; used[i] < len(spread.listed) && spread.listed[used[i]].ID.Serial <= bound; used[i]++ {
			objects[spread.listed[used[i]].ID.Serial] = spread.listed[used[i]]
		}
	}
	layers = slices.DeleteFunc(layers, func(l catalog.Layer) bool { return l.ID.Serial > bound })
	found, err := w.compare(ctx, layers, objects)
	if err != nil {
		return findings{}, err
	}
	for i := range w.spreads {
		w.spreads[i].listed = w.spreads[i].listed[used[i]:]
	}
	w.after, found.last = bound, bound == w.through
	return found, nil
}

// shorten ends a page early if it has too many objects that none of its layers has.
func (w *walk) shorten(bound uint64, layers []catalog.Layer) uint64 {
	hasRow := make(map[uint64]bool, len(layers))
	for _, l := range layers {
		hasRow[l.ID.Serial] = true
	}
	var rowless []uint64
	for _, spread := range w.spreads {
		for _, o := range spread.listed {
			if o.ID.Serial > bound {
				break
			} else if !hasRow[o.ID.Serial] {
				rowless = append(rowless, o.ID.Serial)
			}
		}
	}
	if slices.Sort(rowless); len(rowless) > maxRowless {
		return rowless[maxRowless-1]
	}
	return bound
}

// list refills the listings, and returns the serial that all have reached.
func (w *walk) list(ctx context.Context) (uint64, error) {
	bound := w.through
	for i := range w.spreads {
		s := &w.spreads[i]
		if len(s.listed) == 0 && !s.ended {
			listed, more, err := w.Store.List(ctx, ids.Layer{Shard: w.Shard, Serial: w.after}, i)
			if err != nil {
				return 0, err
			}
			s.listed, s.ended = listed, !more || len(listed) == 0
		}
		if !s.ended {
			bound = min(bound, s.listed[len(s.listed)-1].ID.Serial)
		}
	}
	return bound, nil
}

// compare takes the layers and the objects in one range of serials.
func (w *walk) compare(ctx context.Context, layers []catalog.Layer, objects map[uint64]store.Listed) (findings, error) {
	found := findings{layers: len(layers), objects: len(objects)}
	var doubtful []catalog.Layer
	for _, l := range layers {
		o, listed := objects[l.ID.Serial]
		delete(objects, l.ID.Serial)
		if l.Filler {
			found.filler++
		} else if l.State == catalog.Sealed && (!listed || o.Size != l.Spec.Size || o.Written >= w.doubtFrom) {
			doubtful = append(doubtful, l)
		}
	}
	if w.ignoreStrays {
		clear(objects)
	}
	for _, serial := range slices.Sorted(maps.Keys(objects)) {
		// Most of these were simply deleted after they were listed.
		id := ids.Layer{Shard: w.Shard, Serial: serial}
		if exists, err := w.Store.Exists(ctx, id); err != nil {
			return found, err
		} else if exists {
			found.strays = append(found.strays, id)
		}
	}
	for some := range slices.Chunk(doubtful, catalog.MaxDepth) {
		lost, err := w.confirmLost(ctx, some)
		if err != nil {
			return found, err
		}
		found.lost = append(found.lost, lost...)
	}
	return found, nil
}

// confirmLost takes layers that were seen sealed. One is lost if the store
// then denies it, and the arbiter then still has it as sealed.
func (w *walk) confirmLost(ctx context.Context, layers []catalog.Layer) (lost []ids.Layer, err error) {
	verdicts, err := w.Store.Verify(ctx, layers)
	if err != nil {
		return nil, err
	}
	for _, l := range layers {
		if verdicts[l.ID] {
			continue
		}
		if sure, err := w.ask(ctx, func(tx *catalog.Tx) bool { return tx.ReportLost(l.ID) }); err != nil {
			return nil, err
		} else if sure {
			w.Log.Error("alarm: a sealed layer has lost its object; deletion on this shard is paused", "layer", l.ID)
			lost = append(lost, l.ID)
		}
	}
	return lost, nil
}
