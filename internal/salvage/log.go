package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
	"github.com/tidemark/tidemark/internal/salvage/scratch"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// ErrNothing means that no base of a shard can be read, or that none is old enough.
var ErrNothing = errors.New("the bucket has no usable copy of its rows")

// basesToTry is how many readable bases are tried at most. An older one helps only if the newer ones are of a history that was given up.
const basesToTry = 3

// A Log is one shard's log.
type Log struct {
	bucketlog.Archive
	// List returns the next objects after a name, in order, with their names as their keys.
	List func(ctx context.Context, after string) (objects []s3.Object, more bool, err error)
}

// each visits the objects after a name, until visit returns false.
func (l Log) each(ctx context.Context, after string, visit func(s3.Object) bool) error {
	for {
		objects, more, err := l.List(ctx, after)
		if err != nil {
			return err
		}
		for _, object := range objects {
			after = object.Key
			wantsMore := visit(object)
			if !wantsMore {
				return nil
			}
		}
		if !more {
			return nil
		}
	}
}

// A Version is a shard's rows as they once were.
type Version struct {
	Rows *scratch.Table
	At   engine.Position
	// Whole says that the rows lack nothing that the log was asked for.
	Whole bool
	// Damage has what could not be used.
	Damage []error

	bases []bucketlog.Base // those of the head in which its lineage ends
}

// state is zero if the rows have none that can be read.
func (v *Version) state() schema.State { return schema.NewView(0, v.Rows).State() }

// A Query says what to read from a log. The zero value asks for all of the latest rows.
type Query struct {
	// Before leaves out the writes from that time on.
	Before time.Time
	// Wanted chooses the rows.
	Wanted func(key []byte) bool
	// Unfinished is the name of the first salvage that was not finished at that time. Its bases and heads do not count.
	Unfinished string
}

// A search has what is known of a log so far.
type search struct {
	Log
	Query
	space      *scratch.Space
	head       *bucketlog.Head // nil unless it can be used
	headDamage error
	savedHeads map[uint64]string // by lineage
	bases      []string          // in order
	segments   []string          // in order
	// dates has the earliest time that is known for each base. A listing's is no proof that a base
	// is too late, since a copy of the bucket gives every object a new time.
	dates  map[string]int64
	damage []error
}

func newSearch(log Log, space *scratch.Space, q Query) *search {
	return &search{Log: log, Query: q, space: space, savedHeads: map[uint64]string{}, dates: map[string]int64{}}
}

// Find returns the latest rows that a log gives.
func Find(ctx context.Context, log Log, space *scratch.Space, q Query) (*Version, error) {
	s := newSearch(log, space, q)
	best, err := s.run(ctx)
	if err != nil {
		return nil, fmt.Errorf("shard %d: %w", log.Shard, err)
	}
	if best == nil {
		return nil, errors.Join(fmt.Errorf("shard %d: %w", log.Shard, ErrNothing), errors.Join(s.damage...))
	}
	if !best.Whole {
		s.noteIfDamage(s.headDamage)
	}
	best.Damage = s.damage
	return best, nil
}

func (s *search) run(ctx context.Context) (best *Version, _ error) {
	if err := s.survey(ctx); err != nil {
		return nil, err
	}
	var latestLineage, bestLineage uint64
	tried := 0
	for _, name := range slices.Backward(s.bases) {
		lineage, _ := bucketlog.LineageOf(name)
		if tried == basesToTry {
			break
		}
		found := &Version{Rows: s.space.NewTable()}
		err := s.from(ctx, name, found)
		_, unreadable := errors.AsType[*bucketlog.DamageError](err)
		if errors.Is(err, errTooLate) || unreadable && s.isTooLate(s.dates[name]) {
			found.Rows.Clear()
			continue
		}
		latestLineage = max(latestLineage, lineage)
		if damaged := s.noteIfDamage(err); damaged != nil {
			found.Rows.Clear()
			continue
		}
		if err != nil {
			return nil, err
		}
		if lineage < bestLineage && !goesOnPast(found, best) {
			found.Rows.Clear()
			break
		}
		if found.Whole {
			found.Whole = max(lineage, bestLineage) == latestLineage
			return found, nil
		}
		if best == nil || best.At.Before(found.At) {
			best, bestLineage = found, lineage
		}
		tried++
	}
	return best, nil
}

// goesOnPast reports whether a version from one lineage is later than one from a higher lineage. That is so
// if a leader has uploaded the first base of the higher one, and was deposed before a head had named it.
func goesOnPast(v, other *Version) bool { return ofOneCluster(v, other) && other.At.Before(v.At) }

// noteIfDamage returns the damage that an error reports, if any, and remembers it once.
func (s *search) noteIfDamage(err error) *bucketlog.DamageError {
	damage, damaged := errors.AsType[*bucketlog.DamageError](err)
	if damaged && !slices.ContainsFunc(s.damage, func(known error) bool { return known.Error() == err.Error() }) {
		s.damage = append(s.damage, err)
	}
	return damage
}

func (s *search) isUnfinished(name string) bool {
	return s.Unfinished != "" && strings.Contains(name, s.Unfinished)
}

func (s *search) isTooLate(unixMilli int64) bool {
	return !s.Before.IsZero() && unixMilli >= s.Before.UnixMilli()
}

func (s *search) survey(ctx context.Context) error {
	head, _, err := s.ReadHead(ctx)
	_, damaged := errors.AsType[*bucketlog.DamageError](err)
	switch {
	case errors.Is(err, bucketlog.ErrFormat):
		return err // The version that wrote it would lose nothing.
	case errors.Is(err, bucketlog.ErrNoHead):
		s.headDamage = &bucketlog.DamageError{Key: s.Bucket.Key(bucketlog.HeadName), Cause: bucketlog.ErrMissing}
	case damaged && head.Record == "":
		s.headDamage = err
	case err != nil && !damaged:
		return err
	case !s.isUnfinished(head.Writer):
		head.BeforeHole = damaged // It has the increments before the damaged one.
		s.head, s.headDamage = &head, err
		for _, base := range head.Bases { // A listing may leave one out.
			s.add(s3.Object{Key: base.Name, Written: base.Taken})
		}
	}
	err = s.each(ctx, "", func(object s3.Object) bool {
		s.add(object)
		return true
	})
	slices.Sort(s.bases)
	s.bases = slices.Compact(s.bases)
	return err
}

func (s *search) add(object s3.Object) {
	lineage, ours := bucketlog.LineageOf(object.Key)
	switch {
	case !ours, s.isUnfinished(object.Key):
	case s.head != nil && lineage > s.head.Lineage: // no head has ever named it
	case bucketlog.IsSavedHead(object.Key):
		s.savedHeads[lineage] = object.Key
	case bucketlog.IsSegment(object.Key):
		s.segments = append(s.segments, object.Key)
	case bucketlog.IsBase(object.Key):
		s.bases = append(s.bases, object.Key)
		s.date(object.Key, object.Written)
	}
}

// date notes a time, unless it is 0, by which a base had been taken.
func (s *search) date(base string, unixMilli int64) {
	if known := s.dates[base]; unixMilli != 0 {
		s.dates[base] = min(cmp.Or(known, unixMilli), unixMilli)
	}
}

func isState(key []byte) bool { return string(key) == string(rune(schema.TableState)) }

var errTooLate = errors.New("the write is from after the chosen time")

// applyTo returns the function that writes to a version, until it fails with errTooLate.
func (s *search) applyTo(v *Version) bucketlog.Apply {
	return func(writes *engine.Batch) error {
		err := writes.Each(func(_ engine.Op, key, value []byte) error {
			if s.Before.IsZero() || !isState(key) {
				return nil
			}
			var state schema.State
			if state.Decode(value) == nil && s.isTooLate(state.Shipping.WrittenAt) {
				return errTooLate
			}
			return nil
		})
		if err != nil {
			return err
		}
		return v.Rows.Apply(writes, s.Wanted)
	}
}

// from fills a version with the rows that one base leads to.
func (s *search) from(ctx context.Context, name string, v *Version) error {
	base, err := s.DescribeBase(ctx, name)
	if err != nil {
		return err
	}
	s.date(name, base.Taken)
	if base.Taken != 0 && s.isTooLate(s.dates[name]) {
		return errTooLate
	}
	point, err := s.LoadBase(ctx, base, s.applyTo(v))
	if err != nil {
		return err
	}
	if undated := v.state().Shipping.WrittenAt == 0; undated && s.isTooLate(s.dates[name]) {
		return errTooLate
	}
	v.At = point.At
	r := replay{search: s, version: v, point: point}
	head, err := s.headOf(ctx, base.Lineage)
	if err != nil {
		return err
	}
	if head != nil && head.BeforeHole {
		v.bases = head.Bases
		return r.upToHole(ctx, *head)
	}
	if head != nil {
		v.bases = head.Bases
		if base.At.Index > head.End.Index || base.At.Index < head.Start.Index {
			return nil // Its writer was deposed before a head had named it.
		}
		v.Whole, err = r.upTo(ctx, *head)
		if v.Whole || err != nil {
			return err
		}
	}
	return r.bySegments(ctx, base.Lineage)
}

// headOf returns the head in which a lineage ends, or nil.
func (s *search) headOf(ctx context.Context, lineage uint64) (*bucketlog.Head, error) {
	if s.head != nil && s.head.Lineage == lineage {
		return s.head, nil
	}
	name, saved := s.savedHeads[lineage]
	if !saved {
		return nil, nil
	}
	head, err := s.ReadSavedHead(ctx, name)
	if damaged := s.noteIfDamage(err); damaged != nil {
		return nil, nil
	}
	return &head, err
}

// A replay takes a version forward. What it has applied before it meets damage is right, so it goes on from there.
type replay struct {
	*search
	version *Version
	point   engine.Point
	damaged *bucketlog.DamageError // the last that it has met
}

// upTo reports whether it has got to a head's end, or to the chosen time.
func (r *replay) upTo(ctx context.Context, head bucketlog.Head) (arrived bool, _ error) {
	point, err := r.Replay(ctx, head, r.point, r.applyTo(r.version))
	if r.point.At.Before(point.At) {
		r.point, r.version.At = point, point.At
	}
	if errors.Is(err, errTooLate) {
		r.version.Whole = true
		return true, nil
	}
	return err == nil, r.unlessDamage(err)
}

// upToHole gives a whole version only if the chosen time comes before the hole. It also looks for later
// segments, since the leader that met the hole may have been deposed by one that had none.
func (r *replay) upToHole(ctx context.Context, head bucketlog.Head) error {
	if index := r.point.At.Index; head.Start.Index <= index && index <= head.End.Index {
		if _, err := r.upTo(ctx, head); err != nil || r.version.Whole {
			return err
		}
	}
	return r.bySegments(ctx, head.Lineage)
}

func (r *replay) unlessDamage(err error) error {
	if damaged := r.noteIfDamage(err); damaged != nil {
		r.damaged = damaged
		return nil
	}
	return err
}

// bySegments goes on to the last segment that comes before all damage.
func (r *replay) bySegments(ctx context.Context, lineage uint64) error {
	var names []string
	err := r.each(ctx, bucketlog.Boundary(lineage, r.point.At.Index+1), func(object s3.Object) bool {
		inLineage := object.Key < bucketlog.Boundary(lineage+1, 0)
		if inLineage && bucketlog.IsSegment(object.Key) {
			names = append(names, object.Key)
		}
		return inLineage
	})
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		arrived, err := r.upToSegment(ctx, name)
		if arrived || err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) upToSegment(ctx context.Context, name string) (arrived bool, _ error) {
	if !r.precedesDamage(name) {
		return false, nil
	}
	segment, err := r.DescribeSegment(ctx, name)
	if err != nil {
		return false, r.unlessDamage(err)
	}
	if segment.End.Index <= r.point.At.Index {
		return true, nil
	}
	return r.upTo(ctx, bucketlog.Head{Start: r.point.At, Segment: segment, End: segment.End})
}

func (r *replay) precedesDamage(name string) bool {
	if r.damaged == nil || r.damaged.Key == r.Bucket.Key(bucketlog.HeadName) {
		return true
	}
	return r.Bucket.Key(name) < r.damaged.Key
}
