package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/backup"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store"
)

// A Point is a time to which a salvage can go back.
type Point struct {
	At   time.Time
	What string
}

// Points lists them, oldest first. Of damage it reports only holes, and it dates a base that it cannot read by the listing.
func Points(ctx context.Context, layers *store.Layers, keys bucketlog.Keys) (points []Point, _ error) {
	backups, err := backup.List(ctx, layers)
	if err != nil {
		return nil, err
	}
	for _, id := range backups {
		at, _ := backup.ParseID(id)
		points = append(points, Point{at, "a backup by an earlier version"})
	}
	reach, holes, err := pointsOfLogs(ctx, layers, keys)
	if err != nil || reach.IsZero() {
		return points, err
	}
	start := Point{reach, "the start of the logs; any later time will do too"}
	holes = slices.DeleteFunc(holes, func(hole Point) bool { return !hole.At.After(reach) })
	if len(holes) > 0 {
		start.What += ", unless it is in a hole"
	}
	points = append(append(points, start), holes...)
	salvages, err := layers.Salvages(ctx)
	for _, s := range salvages {
		if s.At.After(reach) {
			points = append(points, Point{s.At, "just before a salvage"})
		}
	}
	slices.SortStableFunc(points, func(a, b Point) int { return a.At.Compare(b.At) })
	return points, err
}

// pointsOfLogs returns a time from which every shard can be salvaged, or zero, and the end of each hole in a log.
func pointsOfLogs(ctx context.Context, layers *store.Layers, keys bucketlog.Keys) (reach time.Time, holes []Point, _ error) {
	shards, err := layers.CountLogs(ctx, 1)
	if err != nil {
		return time.Time{}, nil, err
	}
	shardsAtFirst := shards
	for id := range shards {
		log := logOf(layers, keys, ids.Shard(id))
		bases, err := log.oldestBases(ctx)
		if err != nil || len(bases) == 0 {
			return time.Time{}, nil, err
		}
		oldest := bases[0]
		if id == 0 && oldest.Name != "" {
			state, err := log.stateIn(ctx, oldest.Base)
			if err != nil {
				return time.Time{}, nil, err
			}
			shardsAtFirst = cmp.Or(state.Shards, shards)
		}
		// A salvage lets a shard start empty if that was added after the chosen time.
		needsNoBase := id >= shardsAtFirst && oldest.beginsLog
		if !needsNoBase && oldest.usableFrom.After(reach) {
			reach = oldest.usableFrom
		}
		var ends []time.Time
		for i, base := range bases {
			if i > 0 && !base.bySalvage {
				ends = append(ends, base.usableFrom)
			}
			ends = append(ends, base.mended...)
		}
		slices.SortFunc(ends, time.Time.Compare)
		for _, end := range slices.CompactFunc(ends, func(a, b time.Time) bool { return a.Unix() == b.Unix() }) {
			holes = append(holes, Point{end, fmt.Sprintf("the end of a hole in the log of shard %d; a time in that hole takes the shard back to its start", id)})
		}
	}
	return reach, holes, nil
}

// An oldestBase is the first that is left of a lineage.
type oldestBase struct {
	bucketlog.Base // zero if it cannot be read
	usableFrom     time.Time
	beginsLog      bool // the shard never had an earlier one
	bySalvage      bool
	mended         []time.Time // the end of the hole of each segment that its lineage has lost
}

// oldestBases returns one for each lineage, in order.
func (l Log) oldestBases(ctx context.Context) (bases []oldestBase, _ error) {
	s := newSearch(l, nil, Query{})
	if err := s.survey(ctx); err != nil {
		return nil, err
	}
	var last uint64
	for _, name := range s.bases {
		lineage, _ := bucketlog.LineageOf(name)
		if lineage == last {
			continue
		}
		last = lineage
		base, err := l.DescribeBase(ctx, name)
		if err != nil && s.noteIfDamage(err) == nil {
			return nil, err
		}
		s.date(name, base.Taken)
		head, err := s.headOf(ctx, lineage)
		if err != nil {
			return nil, err
		}
		found := oldestBase{Base: base, bySalvage: strings.Contains(name, namePrefix)}
		if head != nil {
			found.beginsLog = lineage == 1 && head.Start == base.At
			for _, named := range head.Bases {
				s.date(named.Name, named.Taken)
			}
			lost, err := s.lostSegments(ctx, head, base.At.Index)
			if err != nil {
				return nil, err
			}
			for _, segment := range lost {
				found.mended = append(found.mended, s.mendedAt(lineage, segment))
			}
		}
		found.usableFrom = s.usableFrom(name)
		bases = append(bases, found)
	}
	return bases, nil
}

func (s *search) usableFrom(base string) time.Time {
	const precision = time.Second // of a listing's times
	return time.UnixMilli(s.dates[base]).Add(precision)
}

// stateIn reads a base as far as its state. That is zero if the base is damaged.
func (l Log) stateIn(ctx context.Context, base bucketlog.Base) (state schema.State, _ error) {
	errFound := errors.New("found the state")
	_, err := l.LoadBase(ctx, base, func(rows *engine.Batch) error {
		return rows.Each(func(_ engine.Op, key, value []byte) error {
			if !isState(key) {
				return nil
			}
			return cmp.Or(state.Decode(value), errFound)
		})
	})
	if _, damaged := errors.AsType[*bucketlog.DamageError](err); damaged || errors.Is(err, errFound) {
		err = nil
	}
	return state, err
}
