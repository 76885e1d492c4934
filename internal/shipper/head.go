package shipper

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// ErrAwaitsBase means that there can be no new head until a base has been written, which is under way (G17).
var ErrAwaitsBase = errors.New("the shard's log in the bucket begins anew, and waits for a copy of the rows")

// Facts are what a head says of the catalog. They must be committed before Next is called.
type Facts struct {
	Record        string
	Counter       uint64
	Others, Final bool
}

// A Head is ready to be written.
type Head struct {
	bucketlog.Head
	Data  []byte
	count int64 // see Shipper.headsBegun
}

// Next returns the head that may replace what was found. It has every entry that was committed
// before the call, and names only objects that have been uploaded (G15).
func (s *Shipper) Next(ctx context.Context, found Found, facts Facts) (Head, error) {
	s.mu.Lock()
	s.headsBegun++
	count := s.headsBegun
	s.mu.Unlock()
	target := s.Engine.Committed()
	d, err := s.draftFor(ctx, found)
	if err != nil {
		return Head{}, err
	}
	head, err := s.catchUp(ctx, d, target)
	if err != nil {
		return Head{}, err
	}
	head.Record, head.Counter, head.Others, head.Final = facts.Record, facts.Counter, facts.Others, facts.Final
	data, err := s.Archive.SealHead(head)
	if err != nil {
		return Head{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	d.sealed = data
	s.puts.Heads++
	s.puts.Bytes += int64(len(data))
	return Head{head, data, count}, nil
}

// Written tells the shipper that the bucket has accepted a head. Only then may the engine drop
// that head's entries (G16), and the bucket what precedes its bases (G15).
func (s *Shipper) Written(head Head) {
	s.Engine.MarkShipped(head.End)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastAccepted = max(s.lastAccepted, head.count)
	s.sweeps.Notify()
	if s.confirmed != nil && head.End.Before(s.confirmed.End) {
		return
	}
	boundary := s.boundary()
	s.confirmed = &head.Head
	if s.boundary() != boundary {
		s.trims.Notify()
	}
	if s.segmentIsDue(s.draft.head) {
		s.segments.Notify()
	}
	if s.baseIsDue() {
		s.bases.Notify()
	}
}

// catchUp returns a draft's head once that has reached a position, and is small enough.
// What it has uploaded stays in the draft, so a call that runs out of time has not been in vain.
func (s *Shipper) catchUp(ctx context.Context, d *draft, target engine.Position) (bucketlog.Head, error) {
	for triedBase := false; ; {
		s.mu.Lock()
		d.head.Bases = keptBases(d.head.Bases, s.Now(), s.Keep)
		head, awaitsBase := d.head, d.awaitsBase
		s.mu.Unlock()
		size := bucketlog.Size(head.Tail)
		var err error
		switch {
		case awaitsBase && triedBase:
			s.bases.Notify()
			err = ErrAwaitsBase
		case awaitsBase:
			// A small base, such as a new shard's, takes only this one step.
			triedBase = true
			_, err = s.stepBase(ctx)
			if err != nil { // The background has more time for a part than this call has.
				s.bases.Notify()
			}
		case head.End.Before(target) && size < s.Sizes.MaxSegment:
			err = s.pull(d, head, s.Sizes.MaxSegment-size)
		case size > s.Sizes.MaxTail:
			err = s.cutSegment(ctx, d)
		case head.End.Term != s.term:
			// A regrouping compares logs with the head's position, as if its writer had reached that itself (G13).
			err = fmt.Errorf("%w: the log ends in term %d, and this leader's is %d", ErrSuperseded, head.End.Term, s.term)
		default:
			return head, nil
		}
		if err != nil {
			return bucketlog.Head{}, err
		}
	}
}

// pull adds the engine's next entries to a draft, unless that is no longer as it was seen.
func (s *Shipper) pull(d *draft, seen bucketlog.Head, maxBytes int) error {
	entries, members, err := s.Engine.Entries(seen.End, maxBytes)
	switch {
	case errors.Is(err, engine.ErrHole), errors.Is(err, engine.ErrNotInLog):
		// In the second case these disks have the commit of the head's record, but have lost some
		// after it. No answer has waited for those.
		s.restart(d, seen.Lineage, err)
		return nil
	case err != nil:
		return fmt.Errorf("reading the engine's log: %w", err)
	case len(entries) == 0:
		return fmt.Errorf("the engine has no entry after %v, although it has committed one", seen.End)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.head.Lineage == seen.Lineage && d.head.End == seen.End {
		d.head.Tail = append(d.head.Tail, entries...)
		d.head.End, d.head.Members = entries[len(entries)-1].At, members
		d.head.SinceBase += int64(bucketlog.Size(entries))
		s.nameReadyBase(d)
	}
	return nil
}
