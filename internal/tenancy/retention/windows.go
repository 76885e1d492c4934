package retention

import (
	"context"
	"math"
	"slices"

	"github.com/tidemark/tidemark/api"
)

// A group whose kept snapshots do not fit in memory is judged in windows of dates, from the newest to the oldest, with
// one listing for each. Only newer snapshots decide what becomes of a snapshot, so a window needs nothing but a summary
// of those before it. See journal/bugs/a-large-family-was-never-cleaned.md.

// mostWindows bounds the listings of a run, so that other namespaces have their turn. They hold about three million snapshots.
const mostWindows = 64

// A dateWindow collects the newest snapshots that fit in some memory.
type dateWindow struct {
	after  *api.Snapshot // the last of the previous window, or nil
	memory int

	snapshots []*candidate
	used      int
	last      *api.Snapshot // nil unless older ones are left out
}

func (w *dateWindow) offer(c *candidate) {
	isDone := w.after != nil && newestFirst(c.Snapshot, w.after) <= 0
	isLeftOut := w.last != nil && newestFirst(c.Snapshot, w.last) > 0
	if isDone || isLeftOut {
		return
	}
	w.snapshots = append(w.snapshots, c)
	w.used += weight(c)
	if w.used > 2*w.memory {
		w.trim()
	}
}

// trim sorts the snapshots, and leaves out the oldest until the rest fit. It always keeps one.
func (w *dateWindow) trim() {
	sortNewestFirst(w.snapshots)
	for n := len(w.snapshots); n > 1 && w.used > w.memory; n-- {
		w.used -= weight(w.snapshots[n-1])
		w.snapshots = slices.Delete(w.snapshots, n-1, n)
		w.last = w.snapshots[n-2].Snapshot
	}
}

// runInWindows is runPart for snapshots of any number.
func (l *listing) runInWindows(ctx context.Context, sources []source, v visitor, inPart func(*api.Snapshot) bool) error {
	newer := newSummary(l.sizes.Memory/2, l.now)
	partial := false
	var w dateWindow
	for range mostWindows {
		w = dateWindow{after: w.last, memory: l.sizes.Memory / 4}
		err := l.walk(ctx, sources, func(listed *page) error {
			if listed.err != nil {
				partial = true
				return v.shardFailed(listed.err)
			}
			for _, s := range listed.snapshots {
				if !inPart(s) {
					continue
				}
				c := &candidate{Snapshot: s, family: familyOf(l.rule, s)}
				if w.after == nil {
					newer.foresee(c)
				}
				w.offer(c)
			}
			return v.visit(ctx, nil, nil) // The visitor may be out of time.
		})
		if err != nil {
			return err
		}
		w.trim()
		if err := l.judgeWindow(ctx, w.snapshots, newer, partial, v); err != nil || w.last == nil {
			return err
		}
		newer.shrink(w.last.CreatedUnixMs)
		l.incomplete = l.incomplete || newer.hasForgotten()
	}
	l.incomplete = true
	return nil
}

// judgeWindow tells a visitor about a window's snapshots, and adds those to the summary.
func (l *listing) judgeWindow(ctx context.Context, snapshots []*candidate, newer *summary, partial bool, v visitor) error {
	s := newSelector(l.rule, l.now, math.MaxInt)
	s.partial = partial
	for _, c := range snapshots {
		if err := v.visit(ctx, c.Snapshot, l.feed(s, c.Snapshot)); err != nil {
			return err
		}
		newer.assumeAliveIfUnknown(c)
	}
	branches := s.dateBranches(newer.continuations)
	s.kept = append(s.kept, newer.standIns()...)
	newer.noteCovers(s.kept, int(l.rule.KeepLast))
	displaced := s.dropDisplaced()
	s.kept = slices.DeleteFunc(s.kept, func(c *candidate) bool { return c.isStandIn })
	due, abandoned := s.abandonedAmong(branches, newer.tips)
	return l.conclude(ctx, v, displaced, due, abandoned)
}
