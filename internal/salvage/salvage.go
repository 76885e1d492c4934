// Package salvage gets what it can from a shard's log in the bucket, when a recovery refuses that log or an
// operator wants to go back in time (B15). The result is always the shard's rows as they once were. It only reads.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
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

// A search has what is known of a log so far. Its lists are in the order of the names.
type search struct {
	Log
	head            *bucketlog.Head // nil unless it can be used
	bases, segments []s3.Object
	damage          []error
}

// Find returns the latest rows that a log gives. Unless before is zero, it uses only what was stored before that time.
func Find(ctx context.Context, log Log, before time.Time) (*Rows, error) {
	s := &search{Log: log}
	if err := s.survey(ctx, before); err != nil {
		return nil, fmt.Errorf("shard %d: %w", log.Shard, err)
	}
	var best *Rows
	tried := 0
	for _, object := range slices.Backward(s.bases) {
		rows, whole, err := s.from(ctx, object)
		if s.isDamage(err) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", log.Shard, err)
		}
		if best == nil || best.base.Lineage == rows.base.Lineage && best.At.Before(rows.At) {
			best = rows
		}
		tried++
		if whole || tried == basesToTry {
			break
		}
	}
	if best == nil {
		return nil, errors.Join(fmt.Errorf("shard %d: %w", log.Shard, ErrNothing), errors.Join(s.damage...))
	}
	best.Damage = s.damage
	return best, nil
}

// isDamage also remembers the damage, once.
func (s *search) isDamage(err error) bool {
	_, damaged := errors.AsType[*bucketlog.DamageError](err)
	if damaged && !slices.ContainsFunc(s.damage, func(known error) bool { return known.Error() == err.Error() }) {
		s.damage = append(s.damage, err)
	}
	return damaged
}

func (s *search) survey(ctx context.Context, before time.Time) error {
	head, _, err := s.ReadHead(ctx)
	switch {
	case !before.IsZero():
	case err == nil:
		s.head = &head
	case errors.Is(err, bucketlog.ErrNoHead):
		s.damage = append(s.damage, &bucketlog.DamageError{Key: s.Bucket.Key(bucketlog.HeadName), Cause: bucketlog.ErrMissing})
	case !s.isDamage(err):
		return err
	}
	for after, more := "", true; more; {
		var objects []s3.Object
		objects, more, err = s.List(ctx, after)
		if err != nil {
			return err
		}
		for _, object := range objects {
			after = object.Key
			if before.IsZero() || object.Written < before.UnixMilli() {
				s.add(object)
			}
		}
	}
	return nil
}

func (s *search) add(object s3.Object) {
	lineage, ours := bucketlog.LineageOf(object.Key)
	switch {
	case !ours:
	case s.head != nil && lineage > s.head.Lineage: // no head has ever named it
	case bucketlog.IsBase(object.Key):
		s.bases = append(s.bases, object)
	case bucketlog.IsSegment(object.Key):
		s.segments = append(s.segments, object)
	}
}

// from returns the rows that one base leads to, and whether it got there without meeting damage.
func (s *search) from(ctx context.Context, object s3.Object) (_ *Rows, whole bool, _ error) {
	base, err := s.DescribeBase(ctx, object.Key)
	if err != nil {
		return nil, false, err
	}
	start, err := newRows(ctx, s.Archive, base, time.UnixMilli(object.Written))
	if err != nil {
		return nil, false, err
	}
	// A log can end in the head, or in any segment that comes before all the damage so far.
	var damaged *bucketlog.DamageError
	if s.head != nil && s.head.Lineage == base.Lineage {
		if base.At.Index > s.head.End.Index || base.At.Index < s.head.Start.Index {
			return start, false, nil // Its writer was deposed before a head had named it.
		}
		rows, err := start.replay(ctx, *s.head, time.Time{})
		if !s.isDamage(err) {
			return rows, true, err
		}
		damaged, _ = errors.AsType[*bucketlog.DamageError](err)
	}
	for _, last := range slices.Backward(s.segments) {
		if !s.mayEndIn(last, base, damaged) {
			continue
		}
		rows, err := s.upTo(ctx, start, last)
		if !s.isDamage(err) {
			return rows, damaged == nil, err
		}
		damaged, _ = errors.AsType[*bucketlog.DamageError](err)
	}
	return start, damaged == nil, nil
}

func (s *search) mayEndIn(segment s3.Object, base bucketlog.Base, damaged *bucketlog.DamageError) bool {
	if segment.Key < bucketlog.Boundary(base.Lineage, base.At.Index+1) || segment.Key >= bucketlog.Boundary(base.Lineage+1, 0) {
		return false
	}
	if damaged == nil || damaged.Key == s.Bucket.Key(bucketlog.HeadName) {
		return true
	}
	return s.Bucket.Key(segment.Key) < damaged.Key
}

func (s *search) upTo(ctx context.Context, start *Rows, last s3.Object) (*Rows, error) {
	segment, err := s.DescribeSegment(ctx, last.Key)
	if err != nil {
		return nil, err
	}
	return start.replay(ctx, bucketlog.Head{Start: start.At, Segment: segment, End: segment.End}, time.UnixMilli(last.Written))
}
