package salvage

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// lostSegments returns the segments after an index that a head's lineage needs and the store lacks. It reads only the
// few that name the others, and those that the listing has left out.
func (s *search) lostSegments(ctx context.Context, head *bucketlog.Head, after uint64) (lost []bucketlog.Segment, _ error) {
	read := func(segment bucketlog.Segment) ([]bucketlog.Segment, error) {
		earlier, _, err := s.ReadSegment(ctx, segment)
		if s.noteIfDamage(err) == nil {
			return earlier, err
		}
		lost = append(lost, segment)
		return nil, nil
	}
	for at := head.Segment; at.End.Index > after; {
		earlier, err := read(at)
		if err == nil && len(earlier) == 0 {
			earlier, err = s.listedBefore(ctx, head.Lineage, at)
		}
		if err != nil || len(earlier) == 0 {
			return lost, err
		}
		for _, segment := range earlier[1:] {
			if _, listed := slices.BinarySearch(s.segments, segment.Name); !listed && segment.End.Index > after {
				if _, err := read(segment); err != nil {
					return nil, err
				}
			}
		}
		at = earlier[0]
	}
	return lost, nil
}

// listedBefore returns the last readable segment of a lineage that ends before another, if there is one.
func (s *search) listedBefore(ctx context.Context, lineage uint64, later bucketlog.Segment) ([]bucketlog.Segment, error) {
	from, _ := slices.BinarySearch(s.segments, bucketlog.Boundary(lineage, 0))
	to, _ := slices.BinarySearch(s.segments, bucketlog.Boundary(lineage, later.After.Index+1))
	for _, name := range slices.Backward(s.segments[from:to]) {
		segment, err := s.DescribeSegment(ctx, name)
		if s.noteIfDamage(err) == nil {
			return []bucketlog.Segment{segment}, err
		}
	}
	return nil, nil
}

// mendedAt returns the time of the first base that does without a segment, or the present if there is none yet.
func (s *search) mendedAt(lineage uint64, lost bucketlog.Segment) time.Time {
	i, _ := slices.BinarySearch(s.bases, bucketlog.Boundary(lineage, lost.End.Index))
	if i == len(s.bases) {
		return time.Now()
	}
	return s.usableFrom(s.bases[i])
}
