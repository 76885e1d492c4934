package collector

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A bucketScan compares a shard's rows with its objects. Under each spread the keys
// sort by serial, so it merges one listing for each with the rows, and holds
// only a page of each. Listings and rows are of different moments, and a
// listing may be cut short, so a difference is only a reason to ask again.
type bucketScan struct {
	*Collector
	after uint64
	// The serials from skipFrom to skipTo are those that the shard was yet to issue
	// from its block, which the walk could chase for ever. Any beyond them are of
	// later blocks, and perhaps of another history.
	skipFrom, skipTo uint64
	hashPrefixes     [ids.HashPrefixes]struct {
		listed []store.Listed
		ended  bool
	}
}

// lastSerial is above every serial.
const lastSerial = math.MaxInt64

// refillBelow makes the listings that will soon run out be refilled together.
const refillBelow = 500

// maxRowless is how many objects with no row a page may have. Each costs a
// request, and a page that runs out of time starts again.
const maxRowless = 128

// findings are those of one page.
type findings struct {
	layers, filler, objects int
	orphans, unaccounted    int
	last                    bool
	interval                time.Duration // before the next page, for a walk that is in no hurry
}

func newBucketScan(c *Collector, after uint64, state schema.State) *bucketScan {
	return &bucketScan{Collector: c, after: after, skipFrom: max(state.NextSerial(), 1), skipTo: state.EndOfBlock()}
}

// next compares the next page. After an error it can be called again.
func (w *bucketScan) next(ctx context.Context) (findings, error) {
	w.skip()
	bound, err := w.list(ctx)
	if err != nil {
		return findings{}, err
	}
	view := w.Arbiter.Committed()
	began := w.Clock.Monotonic()
	layers, last := view.Layers(w.after, w.Sizes.Page)
	rest := pauseAfterPage(w.Clock.Monotonic() - began)
	if view.Err() != nil {
		return findings{}, view.Err()
	}
	if last != 0 {
		bound = min(bound, last)
	}
	layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.State == schema.Deleted })
	bound = w.shorten(bound, layers)
	objects := map[uint64]store.Listed{}
	var used [ids.HashPrefixes]int
	for i, hashPrefix := range w.hashPrefixes {
		for ; used[i] < len(hashPrefix.listed) && hashPrefix.listed[used[i]].ID.Serial <= bound; used[i]++ {
			objects[hashPrefix.listed[used[i]].ID.Serial] = hashPrefix.listed[used[i]]
		}
	}
	layers = slices.DeleteFunc(layers, func(l schema.Layer) bool { return l.ID.Serial > bound })
	found, err := w.compare(ctx, layers, objects)
	if err != nil {
		return findings{}, err
	}
	for i := range w.hashPrefixes {
		w.hashPrefixes[i].listed = w.hashPrefixes[i].listed[used[i]:]
	}
	w.after = bound
	found.last = bound == lastSerial
	found.interval = rest
	return found, nil
}

// skip passes over the serials that were yet to be issued, once the walk has come to them.
func (w *bucketScan) skip() {
	if w.after+1 < w.skipFrom || w.after >= w.skipTo {
		return
	}
	w.after = w.skipTo
	for i := range w.hashPrefixes {
		s := &w.hashPrefixes[i]
		s.listed = slices.DeleteFunc(s.listed, func(o store.Listed) bool { return o.ID.Serial <= w.skipTo })
	}
}

// shorten ends a page early if it has too many objects that none of its layers has.
func (w *bucketScan) shorten(bound uint64, layers []schema.Layer) uint64 {
	hasRow := func(serial uint64) bool {
		_, found := slices.BinarySearchFunc(layers, serial, func(l schema.Layer, serial uint64) int { return cmp.Compare(l.ID.Serial, serial) })
		return found
	}
	var rowless []uint64
	for _, hashPrefix := range w.hashPrefixes {
		for _, o := range hashPrefix.listed {
			if o.ID.Serial > bound {
				break
			} else if !hasRow(o.ID.Serial) {
				rowless = append(rowless, o.ID.Serial)
			}
		}
	}
	slices.Sort(rowless)
	if len(rowless) > maxRowless {
		return rowless[maxRowless-1]
	}
	return bound
}

// list refills the listings, and returns the serial that all have reached.
func (w *bucketScan) list(ctx context.Context) (uint64, error) {
	if err := w.refill(ctx); err != nil {
		return 0, err
	}
	bound := uint64(lastSerial)
	if w.after+1 < w.skipFrom {
		bound = w.skipFrom - 1
	}
	for _, s := range w.hashPrefixes {
		if !s.ended {
			bound = min(bound, s.listed[len(s.listed)-1].ID.Serial)
		}
	}
	return bound, nil
}

// refill lists the hash prefixes side by side, if any has run out. It keeps the pages that
// it got even if others failed.
func (w *bucketScan) refill(ctx context.Context) error {
	var from []store.Cursor
	runOut := false
	for i, s := range w.hashPrefixes {
		if s.ended || len(s.listed) >= refillBelow {
			continue
		}
		after := ids.Layer{Shard: w.Shard, Serial: w.after}
		if len(s.listed) > 0 {
			after = s.listed[len(s.listed)-1].ID
		}
		from = append(from, store.Cursor{After: after, HashPrefix: i})
		runOut = runOut || len(s.listed) == 0
	}
	if !runOut {
		return nil
	}
	var failed error
	for i, page := range w.Store.ListEach(ctx, from) {
		if page.Err != nil {
			failed = page.Err
			continue
		}
		s := &w.hashPrefixes[from[i].HashPrefix]
		s.listed = append(s.listed, page.Listed...)
		s.ended = !page.More || len(page.Listed) == 0
	}
	return failed
}

// compare takes the layers and the objects in one range of serials.
func (w *bucketScan) compare(ctx context.Context, layers []schema.Layer, objects map[uint64]store.Listed) (findings, error) {
	found := findings{layers: len(layers), objects: len(objects)}
	var doubtful []schema.Layer
	for _, l := range layers {
		o, listed := objects[l.ID.Serial]
		delete(objects, l.ID.Serial)
		if l.Synthetic {
			found.filler++
		} else if l.State == schema.Sealed && (!listed || o.Size != l.Spec.Size) {
			doubtful = append(doubtful, l)
		}
	}
	if err := w.noteRowless(ctx, objects, &found); err != nil {
		return found, err
	}
	for some := range slices.Chunk(doubtful, lookAtOnce) {
		verdicts, err := w.Store.Present(ctx, some)
		if err != nil {
			return found, err
		}
		if err := w.reportMissing(ctx, some, verdicts); err != nil {
			return found, err
		}
	}
	return found, nil
}

// noteRowless tells the arbiter of the objects that had no row.
func (w *bucketScan) noteRowless(ctx context.Context, objects map[uint64]store.Listed, found *findings) error {
	var rowless []store.Listed
	view := w.Arbiter.Committed()
	for _, serial := range slices.Sorted(maps.Keys(objects)) {
		o := objects[serial]
		if recovery.Unaccounted(view.View, o.ID) {
			found.unaccounted++
			continue
		}
		// Most of these were simply deleted after they were listed.
		exists, err := w.Store.Exists(ctx, o.ID)
		if err != nil {
			return err
		}
		if exists {
			rowless = append(rowless, o)
		}
	}
	for some := range slices.Chunk(rowless, w.Sizes.Batch) {
		unaccounted, err := arbiter.Decide(ctx, w.Arbiter, arbiter.Background, func(tx *catalog.Tx) (count int, _ error) {
			w.heed(tx)
			for _, o := range some {
				if recovery.NoteObject(tx, o.ID, o.Size) {
					count++
				}
			}
			return count, nil
		})
		if err != nil {
			return err
		}
		found.unaccounted += unaccounted
		found.orphans += len(some) - unaccounted
	}
	return view.Err()
}
