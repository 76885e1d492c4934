package shipper

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

const (
	// maxEarlier is how many of its predecessors a segment names at most.
	maxEarlier = 256
	// segmentTimeout keeps a request that hangs from letting the head grow.
	segmentTimeout = 10 * time.Second
)

// segmentIsDue applies B3. Entries in the head are never trimmed, and they have the keys of deleted snapshots.
// So those of an idle shard, which may take weeks to fill a segment, leave the head once an old base covers them.
func (s *Shipper) segmentIsDue(head bucketlog.Head) bool {
	return bucketlog.Size(head.Tail) >= s.Sizes.Segment || slices.ContainsFunc(head.Bases, func(base bucketlog.Base) bool {
		return base.Lineage == head.Lineage && base.At.Index > head.TailStart().Index && s.isOld(base)
	})
}

// keepTailShort turns the head's entries into a segment, so that no head has to wait for that (B3).
func (s *Shipper) keepTailShort(ctx context.Context) (time.Duration, error) {
	s.mu.Lock()
	d := s.draft
	due := d != nil && s.uploading == 0 && s.segmentIsDue(d.head)
	s.mu.Unlock()
	if !due {
		return idle, nil
	}
	ctx, cancel := context.WithTimeout(ctx, segmentTimeout)
	defer cancel()
	return idle, s.cutSegment(ctx, d)
}

// CutShipped returns once every entry that this epoch has shipped is in a segment.
func (s *Shipper) CutShipped(ctx context.Context) error {
	shipped := s.lastHead()
	for {
		s.mu.Lock()
		d := s.draft
		continues := d != nil && d.head.Lineage == shipped.Lineage && !d.head.End.Before(shipped.End)
		done := continues && !d.head.TailStart().Before(shipped.End)
		s.mu.Unlock()
		if !continues {
			return errOvertaken
		}
		if done {
			return nil
		}
		if err := s.cutSegment(ctx, d); err != nil {
			return err
		}
	}
}

// cutSegment uploads a draft's entries as a segment, which then takes their place. If another
// call has done that meanwhile, no head ever names this call's object, and it is trimmed in its turn.
func (s *Shipper) cutSegment(ctx context.Context, d *draft) error {
	s.mu.Lock()
	head, earlier, name := d.head, d.earlier(), s.newName()
	if len(head.Tail) == 0 {
		s.mu.Unlock()
		return nil
	}
	s.uploading++
	s.mu.Unlock()

	segment, object, err := s.Archive.SealSegment(head.Lineage, name, earlier, head.TailStart(), head.Tail)
	if err == nil {
		err = s.upload(ctx, object, true, &s.puts.Segments)
	}
	if err == nil {
		err = s.Store.Confirm(ctx, []string{object.Name})
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.uploading--
	if err != nil {
		return err
	}
	if d.head.Lineage == head.Lineage && d.head.TailStart() == segment.After {
		d.head.Segment, d.head.Tail = segment, d.head.Tail[len(head.Tail):]
		d.recent = append(d.recent[max(0, len(d.recent)+1-maxEarlier):], segment)
		d.cuts++
	}
	return nil
}

// earlier returns the segments that the next one names. Every second names two, every fourth four, and
// so on. That adds five names to the average segment, and a reader finds thousands in some twenty reads.
func (d *draft) earlier() []bucketlog.Segment {
	if d.head.Segment.Name == "" {
		return nil
	}
	if len(d.recent) == 0 {
		return []bucketlog.Segment{d.head.Segment}
	}
	lowestBit := d.cuts & -d.cuts
	return d.recent[len(d.recent)-min(lowestBit, len(d.recent)):]
}
