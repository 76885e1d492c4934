package events

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// A log also has the commits that were refused for their guards. So a reader can begin only where it knows the guard.

// Oldest returns the place of the oldest base that the log continues.
func (f *Feed) Oldest(ctx context.Context, head *bucketlog.Head, share string) (place *api.EventPlace, err error) {
	base, found := oldestBase(head)
	if !found {
		return nil, bucketlog.ErrNoBase
	}
	err = f.inTurn(ctx, share, func(used *cost) error {
		used.fetches++
		point, err := f.archive.PointOf(ctx, base)
		place = placeAt(head, point)
		return err
	})
	return place, err
}

func oldestBase(head *bucketlog.Head) (_ bucketlog.Base, found bool) {
	i := slices.IndexFunc(head.Bases, func(b bucketlog.Base) bool { return b.Lineage == head.Lineage })
	if i < 0 {
		return bucketlog.Base{}, false
	}
	return head.Bases[i], true
}

func placeAt(head *bucketlog.Head, point engine.Point) *api.EventPlace {
	place := &api.EventPlace{Lineage: head.Lineage}
	moveTo(place, point.At, point.Guard)
	return place
}

// founding returns a place before all the shard's events, for a cursor that is older than the shard. A new shard takes
// its first base before it is ready. The lineage does not show which base that is, since a founder that crashes may use one up.
func (f *Feed) founding(ctx context.Context, head *bucketlog.Head, used *cost) (*api.EventPlace, error) {
	const largestEmptyBase = 1 << 20
	base, found := oldestBase(head)
	switch {
	case !found:
		return nil, errBroken()
	case base.At != head.Start:
		return nil, errTooOld()
	case base.Size > largestEmptyBase:
		return nil, errBroken()
	}
	used.fetches += 2
	used.logBytes += int(base.Size)
	var state schema.State
	point, err := f.archive.LoadBase(ctx, base, func(rows *engine.Batch) error {
		return rows.Each(func(_ engine.Op, key, value []byte) error {
			if string(key) != string(schema.Table(schema.TableState)) {
				return nil
			}
			return state.Decode(value)
		})
	})
	if err != nil {
		return nil, err
	}
	if state.Ready {
		return nil, errBroken()
	}
	return placeAt(head, point), nil
}

// Newest returns the place after the last commit of this epoch that a head has. A later commit
// of the epoch must have succeeded, for that proves that each one before it took effect (I1).
func (f *Feed) Newest(ctx context.Context, head *bucketlog.Head, share string) (place *api.EventPlace, err error) {
	err = f.inTurn(ctx, share, func(used *cost) (err error) {
		place, err = f.lastCommit(ctx, head, used)
		return err
	})
	if err != nil || place != nil {
		return place, err
	}
	// This epoch has just begun the lineage, with a base that has all its commits.
	place, err = f.Oldest(ctx, head, share)
	if err == nil {
		place.Counter = head.Counter
	}
	return place, err
}

// lastCommit searches backwards, and returns nil if the lineage has no commit of this epoch.
// The search is short, because the head's record is such a commit.
func (f *Feed) lastCommit(ctx context.Context, head *bucketlog.Head, used *cost) (*api.EventPlace, error) {
	entries, err := tailAfter(f.archive.Shard, head, head.TailStart().Index)
	for err == nil {
		place := f.afterLastCommit(head, entries)
		if place != nil || entries.after == head.Start {
			return place, nil
		}
		var earlier []*run
		earlier, err = f.runsAfter(ctx, head, entries.after.Index-1, used)
		if len(earlier) > 0 {
			entries = earlier[0]
		}
	}
	return nil, err
}

// afterLastCommit returns nil if the run has no commit of this epoch.
func (f *Feed) afterLastCommit(head *bucketlog.Head, entries *run) *api.EventPlace {
	place := &api.EventPlace{Lineage: head.Lineage, Counter: head.Counter}
	for _, s := range entries.steps {
		guard, _, isCommit := engine.ParseCommit(s.bare)
		if isCommit && guard.Epoch == f.epoch {
			guard.Seq++
			moveTo(place, s.at, guard)
			place.Counter = max(place.Counter, s.counter)
			place.UnixMs = max(place.UnixMs, s.date)
		}
	}
	if place.Index == 0 {
		return nil
	}
	return place
}
