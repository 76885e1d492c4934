package collector

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/recovery"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A DELETE may arrive at any time, even after a restore has brought its layer back to life. So a
// shard first puts the layer on a list in the bucket, then writes its ownership record, and only
// then deletes. A history that takes the bucket over does the opposite: it replaces the record, and
// then reads the list. So it learns of every layer that the old one may still delete (I6).
//
// The network can repeat even a DELETE that was answered, so a deleted layer stays on the list until
// the signature has expired. Whenever many of those have gathered, they move to a segment of the
// list, which is an object of its own that is written only once.

const (
	// announceAtOnce is how far the list runs ahead of the sweepers. A restore gives up those layers
	// even if they were never deleted, so it is no more than about a second's work.
	announceAtOnce = 8192
	// maxAnnounced bounds the list, which grows while DELETEs fail.
	maxAnnounced = 100_000
)

// DeleteLists is the part of store.Layers that keeps those lists.
type DeleteLists interface {
	ReadDeleteList(ctx context.Context, shard ids.Shard) (store.DeleteList, error)
	WriteDeleteList(ctx context.Context, shard ids.Shard, list store.DeleteList) error
	WriteSegment(ctx context.Context, shard ids.Shard, serials []uint64) (name string, err error)
	ReadSegment(ctx context.Context, shard ids.Shard, name string) ([]uint64, error)
	RemoveOldSegments(ctx context.Context, shard ids.Shard) error
	Backdate(ctx context.Context, shard ids.Shard) context.Context
}

// An announcement says that the delete queue is on the list up to a place.
type announcement struct {
	through uint64
	// written is a place from after the list was written. A record that covers it came later.
	written uint64
}

// covered returns the proof for the layers that were announced before the latest record.
func (s *sweep) covered() catalog.Covered {
	covered := s.Owner.Covered()
	s.mu.Lock()
	defer s.mu.Unlock()
	if covered.Covers(s.announced.written) {
		s.allowed = s.announced.through
	}
	return covered.Through(s.allowed)
}

// announce puts the next entries of the delete queue on the list, once the sweepers have taken the
// last ones. When it is idle it only keeps the list free of layers that do not belong there.
func (s *sweep) announce(ctx context.Context) (time.Duration, error) {
	view := s.Arbiter.Committed()
	state := view.State()
	if state.Serving() != nil || state.WhyPaused() != "" {
		return slowInterval, view.Err()
	}
	s.mu.Lock()
	last := s.announced.through
	caughtUp := s.allowed == last && s.taken >= last
	s.mu.Unlock()
	var entries []schema.QueueEntry
	if caughtUp {
		entries = view.Queue(schema.TableCondemned, schema.From(last), announceAtOnce)
	}
	if len(entries) == 0 && s.Clock.Monotonic() < s.tidyAt {
		return idleInterval, view.Err()
	}
	entries, err := s.updateList(ctx, entries)
	if err != nil {
		return 0, err
	}
	s.tidyAt = s.Clock.Monotonic() + idleInterval
	if len(entries) == 0 {
		return slowInterval, nil
	}
	written, err := arbiter.Decide(ctx, s.Arbiter, arbiter.Background, func(tx *catalog.Tx) (uint64, error) { return recovery.NewPlace(tx), nil })
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	s.announced = announcement{through: entries[len(entries)-1].Place, written: written}
	s.mu.Unlock()
	s.Owner.Ask()
	s.condemned.Notify()
	return idleInterval, nil
}

// updateList adds entries to the list, and removes what no DELETE can harm any more. It returns
// the entries for which there was room.
func (s *sweep) updateList(ctx context.Context, entries []schema.QueueEntry) ([]schema.QueueEntry, error) {
	old, err := s.Lists.ReadDeleteList(ctx, s.Shard)
	if err != nil {
		return nil, err
	}
	view := s.Arbiter.Committed()
	for _, q := range entries {
		delete(s.listedUntil, q.Serial) // A late upload's layer is deleted a second time.
	}
	serials, deleted := s.stillListed(view, old.Serials)
	for i, q := range entries {
		_, listed := slices.BinarySearch(old.Serials, q.Serial)
		if !listed && len(serials) >= maxAnnounced {
			entries = entries[:i]
			break
		}
		serials = append(serials, q.Serial)
	}
	fillsSegment := len(deleted) >= s.Sizes.Segment
	if !fillsSegment {
		serials = append(serials, deleted...)
	}
	slices.Sort(serials)
	list := store.DeleteList{Serials: slices.Compact(serials), Segments: old.Segments, Version: old.Version}
	// A former leader's write, or one that got no answer, may still be on its way and lack these entries.
	// Only a new version of the list makes that write fail.
	mustFence := len(entries) > 0 && !s.listIsFenced
	mustWrite := mustFence || !slices.Equal(list.Serials, old.Serials)
	if view.Err() != nil || !mustWrite {
		return entries, view.Err()
	}
	// This commit proves that the rows were current. A deposed leader's rows may lack what its
	// successor has announced.
	if err := s.do(ctx, func(*catalog.Tx) {}); err != nil {
		return nil, err
	}
	if fillsSegment {
		name, err := s.Lists.WriteSegment(ctx, s.Shard, deleted)
		if err != nil {
			return nil, err
		}
		list.Segments = slices.Concat(old.Segments, []string{name})
	}
	err = s.Lists.WriteDeleteList(ctx, s.Shard, list)
	s.listIsFenced = err == nil
	return entries, err
}

// stillListed returns the serials that must stay on the list. Those are the layers that may still be
// deleted, and the ones that were deleted so lately that a DELETE of them may yet arrive.
func (s *sweep) stillListed(view catalog.Committed, listed []uint64) (pending, deleted []uint64) {
	now := s.Clock.Monotonic()
	listedUntil := make(map[uint64]time.Duration, len(s.listedUntil))
	for _, serial := range listed {
		until, known := s.listedUntil[serial]
		if !known {
			if recovery.MayStillBeDeleted(view.View, ids.Layer{Shard: s.Shard, Serial: serial}) {
				pending = append(pending, serial)
				continue
			}
			if l, found := view.LayerOrLink(serial); found && l.State.Usable() {
				continue
			}
			until = s.Clock.Monotonic() + store.RequestLife // The layer may have been deleted since now.
		}
		listedUntil[serial] = until
		if now <= until {
			deleted = append(deleted, serial)
		}
	}
	if view.Err() == nil {
		s.listedUntil = listedUntil
	}
	return pending, deleted
}

// removeOldSegments deletes the segments that no history will read any more.
func (c *Collector) removeOldSegments(ctx context.Context) (time.Duration, error) {
	return idleInterval, c.Lists.RemoveOldSegments(ctx, c.Shard)
}

// reportAnnounced marks the layers that are alive in this history, and that the one before it may
// still delete. Each call deals with one segment, and the last with the list itself.
//
// It comes before a recovery looks for any layer. An entry that has expired by then stands for a DELETE
// that cannot follow the look, and that is not so for one that expires during the scan.
func (l *lookForLayers) reportAnnounced(ctx context.Context) (done bool, _ error) {
	list, err := l.Lists.ReadDeleteList(ctx, l.Shard)
	if err != nil {
		return false, err
	}
	if list.Version == "" {
		// A 404 proves nothing (I13), but this write fails if there is a list after all.
		return true, l.Lists.WriteDeleteList(ctx, l.Shard, list)
	}
	next := slices.IndexFunc(list.Segments, func(name string) bool { return !slices.Contains(l.reported, name) })
	if next < 0 {
		return true, l.reportDoomed(ctx, list.Serials)
	}
	serials, err := l.Lists.ReadSegment(ctx, l.Shard, list.Segments[next])
	if err != nil {
		return false, err
	}
	if err := l.reportDoomed(ctx, serials); err != nil {
		return false, err
	}
	l.reported = append(l.reported, list.Segments[next])
	return false, nil
}

// reportDoomed marks those of some listed layers that are alive in this history.
func (c *Collector) reportDoomed(ctx context.Context, listed []uint64) error {
	view := c.Arbiter.Committed()
	var alive []ids.Layer
	for _, serial := range listed {
		if l, found := view.LayerOrLink(serial); found && l.State.Usable() {
			alive = append(alive, ids.Layer{Shard: c.Shard, Serial: serial})
		}
	}
	if view.Err() != nil {
		return view.Err()
	}
	for some := range slices.Chunk(alive, c.Sizes.Batch) {
		err := c.do(ctx, func(tx *catalog.Tx) {
			for _, id := range some {
				recovery.ReportDoomed(tx, id)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// heedRemovedList looks whether an operator has removed the list, if it has doomed one of some layers.
// That is how an operator says that the earlier history is off, and that its requests have ended.
func (c *Collector) heedRemovedList(ctx context.Context, layers []ids.Layer) error {
	view := c.Arbiter.Committed()
	if !slices.ContainsFunc(layers, func(id ids.Layer) bool { return recovery.DoomedElsewhere(view.View, id) }) {
		return view.Err()
	}
	list, err := c.Lists.ReadDeleteList(ctx, c.Shard)
	if err != nil || list.Version != "" {
		return err
	}
	// A 404 proves nothing (I13), but this write fails if there is a list after all.
	if err := c.Lists.WriteDeleteList(ctx, c.Shard, list); err != nil {
		return err
	}
	return c.do(ctx, recovery.Reprieve)
}
