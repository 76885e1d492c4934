package collector

import (
	"context"
	"maps"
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

const (
	// announceAtOnce is how far the list runs ahead of the sweepers. A restore gives up those layers
	// even if they were never deleted, so it is no more than about a second's work.
	announceAtOnce = 8192
	// maxAnnounced bounds the list, which grows while DELETEs fail.
	maxAnnounced = 100_000
	// These bound how many deleted layers stay on it, to leave room for new entries. The first is for
	// those whose DELETEs got no answer, and the second for the others.
	roomForUnanswered = maxAnnounced / 2
	roomForAnswered   = maxAnnounced / 4
)

// DeleteLists is the part of store.Layers that keeps those lists.
type DeleteLists interface {
	ReadDeleteList(ctx context.Context, shard ids.Shard) (store.DeleteList, error)
	WriteDeleteList(ctx context.Context, shard ids.Shard, list store.DeleteList) error
	HasUnansweredDelete(id ids.Layer) bool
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
	serials := s.stillListed(view, old.Serials)
	for i, q := range entries {
		_, listed := slices.BinarySearch(old.Serials, q.Serial)
		if !listed && len(serials) >= maxAnnounced {
			entries = entries[:i]
			break
		}
		serials = append(serials, q.Serial)
	}
	slices.Sort(serials)
	serials = slices.Compact(serials)
	if view.Err() != nil || slices.Equal(serials, old.Serials) {
		return entries, view.Err()
	}
	// This commit proves that the rows were current. A deposed leader's rows may lack what its
	// successor has announced.
	if err := s.do(ctx, func(*catalog.Tx) {}); err != nil {
		return nil, err
	}
	return entries, s.Lists.WriteDeleteList(ctx, s.Shard, store.DeleteList{Serials: serials, Version: old.Version})
}

// stillListed returns the serials that must stay on the list. A layer that has been deleted stays while a
// DELETE of it may yet arrive, because even one that was answered may be repeated on its way.
func (s *sweep) stillListed(view catalog.Committed, listed []uint64) (serials []uint64) {
	now := s.Clock.Monotonic()
	if s.listedUntil == nil {
		s.listedUntil = map[uint64]time.Duration{}
		s.inherited = listed
		s.inheritedUntil = now + store.RequestLife
	}
	if now > s.inheritedUntil {
		s.inherited = nil
	}
	for _, serial := range listed {
		until, known := s.listedUntil[serial]
		if known && now <= until || recovery.MayStillBeDeleted(view.View, ids.Layer{Shard: s.Shard, Serial: serial}) {
			serials = append(serials, serial)
			continue
		}
		l, found := view.LayerOrLink(serial)
		alive := found && l.State.Usable()
		if !alive && view.Err() == nil && len(s.listedUntil) < s.roomFor(serial, known) {
			s.listedUntil[serial] = now + store.RequestLife
			serials = append(serials, serial)
		}
	}
	maps.DeleteFunc(s.listedUntil, func(_ uint64, until time.Duration) bool { return now > until })
	return serials
}

// roomFor returns the number of deleted layers on the list at which another no longer gets to stay.
func (s *sweep) roomFor(serial uint64, hasStayed bool) int {
	_, inherited := slices.BinarySearch(s.inherited, serial) // An earlier leader's DELETEs may have had no answer.
	switch {
	case inherited || s.Lists.HasUnansweredDelete(ids.Layer{Shard: s.Shard, Serial: serial}):
		return roomForUnanswered
	case hasStayed:
		return 0
	}
	return roomForAnswered
}

// reportAnnounced is the last step of a recovery's scan. It marks the layers that are alive in this
// history, and that the one before it may still delete.
func (c *Collector) reportAnnounced(ctx context.Context) error {
	list, err := c.Lists.ReadDeleteList(ctx, c.Shard)
	if err == nil && list.Version == "" {
		// A 404 proves nothing (I13), but this write fails if there is a list after all.
		return c.Lists.WriteDeleteList(ctx, c.Shard, list)
	}
	if err != nil {
		return err
	}
	for serials := range slices.Chunk(list.Serials, c.Sizes.Batch) {
		err := c.do(ctx, func(tx *catalog.Tx) {
			for _, serial := range serials {
				recovery.ReportDoomed(tx, ids.Layer{Shard: c.Shard, Serial: serial})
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
