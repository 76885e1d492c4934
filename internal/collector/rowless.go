package collector

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// noteRowless reports to the arbiter the objects that had no row. The arbiter decides whether each
// is an orphan or is unaccounted for.
func (b *bucketScan) noteRowless(ctx context.Context, objects map[uint64]store.Listed, found *findings) error {
	var listed []store.Listed
	view := b.Arbiter.Committed()
	for _, serial := range slices.Sorted(maps.Keys(objects)) {
		if o := objects[serial]; recovery.Unaccounted(view.View, o.ID) {
			found.unaccounted++
		} else {
			listed = append(listed, o)
		}
	}
	rowless, err := b.stillThere(ctx, listed)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(rowless, b.Sizes.Batch) {
		unaccounted, err := arbiter.Decide(ctx, b.Arbiter, arbiter.Background, func(tx *catalog.Tx) (count int, _ error) {
			b.heed(tx)
			for _, o := range some {
				isUnaccounted := recovery.NoteObject(tx, o.ID, o.Size)
				if isUnaccounted {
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

// stillThere leaves out the objects that the store denies. Most objects with no row were simply deleted after they were listed.
func (b *bucketScan) stillThere(ctx context.Context, listed []store.Listed) (there []store.Listed, _ error) {
	exists := make([]bool, len(listed))
	errs := make([]error, len(listed))
	var calls []func()
	for i, o := range listed {
		calls = append(calls, func() { exists[i], errs[i] = b.mayExist(ctx, o) })
	}
	b.SideBySide.Run(calls)
	for i, o := range listed {
		if exists[i] {
			there = append(there, o)
		}
	}
	return there, cmp.Or(errs...)
}

// mayExist believes a new listing if the store answers other requests, and none about this object. That
// deletes nothing more than a HEAD would allow, since only the rows say whether an object is an orphan (I13).
func (b *bucketScan) mayExist(ctx context.Context, o store.Listed) (bool, error) {
	asking, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	exists, err := b.Store.Exists(asking, o)
	if err != nil && b.Store.Responds(ctx, o.ID) == nil {
		return b.isListed(ctx, o.ID)
	}
	return exists, err
}

// isListed reports whether a listing shows any of a layer's objects now.
func (b *bucketScan) isListed(ctx context.Context, id ids.Layer) (_ bool, failed error) {
	var from []store.Cursor
	for n := range ids.SpreadPrefixes {
		from = append(from, store.Cursor{After: ids.Layer{Shard: id.Shard, Serial: id.Serial - 1}, HashPrefix: id.SpreadPrefix(n)})
	}
	for _, page := range b.Store.ListEach(ctx, from) {
		if len(page.Listed) > 0 && page.Listed[0].ID == id {
			return true, nil
		}
		failed = cmp.Or(failed, page.Err)
	}
	return false, failed
}
