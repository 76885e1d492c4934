package shipper

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// ErrSuperseded means that a later leader, or a later group, has the shard (G14).
var ErrSuperseded = errors.New("the shard's log has passed to a later leader")

// A draft is what the next head is made from. It begins as a head that was found in the bucket, and
// grows by entries, segments and bases. Its fields are guarded by Shipper.mu. Its slices only grow
// at their ends, so a copy of its head may be used without the lock.
type draft struct {
	head bucketlog.Head
	// origin is what was found in the bucket, and sealed is the last head that was made from the draft.
	origin, sealed []byte
	// awaitsBase says that the lineage has yet to begin, which it does with a base (G17).
	awaitsBase bool
	// beforeHole is the end of the lineage that this draft has given up. It is saved with the base that the draft awaits.
	beforeHole *bucketlog.Head
	// ready is a base that has been uploaded, and that the log has yet to reach.
	ready *bucketlog.Base
	// recent has the last of the segments that the draft has added, and cuts counts all of those.
	recent []bucketlog.Segment
	cuts   int
}

// Found is what the bucket has in the head's place. The caller has read it, and has then decided in a
// commit that this history may replace it.
type Found struct {
	// Head is nil unless it is a whole head.
	Head []byte
}

// draftFor returns a draft that follows from what is in the bucket (G14).
func (s *Shipper) draftFor(ctx context.Context, found Found) (*draft, error) {
	s.mu.Lock()
	old := s.draft
	known := old != nil && old.knows(found.Head)
	s.mu.Unlock()
	if known {
		return old, nil
	}
	if found.Head == nil {
		return s.begin(ctx, old, found)
	}
	head, err := s.Archive.OpenHead(found.Head)
	switch {
	case errors.Is(err, bucketlog.ErrKey):
		// Its record shows that the head is ours to replace, and the rows have all that it led to.
		s.Log.Error("alarm: the log in the bucket cannot be continued, so it begins anew", "error", err)
		return s.begin(ctx, old, found)
	case err != nil:
		return nil, err
	case head.Group > engine.Group(s.term), head.End.Term > s.term:
		return nil, fmt.Errorf("%w: the head is of group %d and term %d, and this leader of group %d and term %d",
			ErrSuperseded, head.Group, head.End.Term, engine.Group(s.term), s.term)
	case s.madeFrom(old, head):
		return old, nil
	}
	if _, loadable := head.Base(); !loadable { // Row format 11 shipped before its first base (C3).
		return s.install(old, &draft{head: nextLineage(head), origin: found.Head, awaitsBase: true})
	}
	return s.install(old, &draft{head: head, origin: found.Head})
}

// knows reports whether the draft certainly follows from a head, which then need not be opened.
func (d *draft) knows(head []byte) bool {
	return bytes.Equal(head, d.origin) || head != nil && bytes.Equal(head, d.sealed)
}

func (s *Shipper) madeFrom(d *draft, head bucketlog.Head) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return d != nil && d.head.Writer == head.Writer
}

// nextLineage returns a head whose log begins anew. It keeps the old bases, for a salvage.
func nextLineage(old bucketlog.Head) bucketlog.Head {
	return bucketlog.Head{Lineage: old.Lineage + 1, Bases: old.Bases, Group: old.Group, Claim: old.Claim}
}

// begin makes the draft of a shard whose bucket has no head to continue.
func (s *Shipper) begin(ctx context.Context, old *draft, found Found) (*draft, error) {
	lineage, err := s.unusedLineage(ctx)
	if err != nil {
		return nil, err
	}
	return s.install(old, &draft{head: bucketlog.Head{Lineage: lineage}, origin: found.Head, awaitsBase: true})
}

func (d *draft) startAt(point engine.Point) {
	d.head.Start, d.head.End, d.head.Members = point.At, point.At, point.Members
	d.awaitsBase = false
	d.beforeHole = nil
}

// unusedLineage returns a lineage above that of every object in the bucket. There may be some if a head
// was lost. Their last writer may still be trimming, and must not take the new objects for old ones.
func (s *Shipper) unusedLineage(ctx context.Context) (uint64, error) {
	for lineage := uint64(1); ; {
		objects, _, err := s.Store.List(ctx, bucketlog.Boundary(lineage, 0))
		if err != nil {
			return 0, err
		}
		above := lineage
		for _, object := range objects {
			if used, ok := bucketlog.LineageOf(object.Key); ok {
				above = max(above, used+1)
			}
		}
		if above == lineage {
			return lineage, nil
		}
		lineage = above
	}
}

var errOvertaken = errors.New("another write of the shard's log came first")

// install replaces the draft, unless somebody else has done so meanwhile.
func (s *Shipper) install(old, d *draft) (*draft, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draft != old {
		if s.draft.knows(d.origin) {
			return s.draft, nil
		}
		return nil, errOvertaken
	}
	if group := engine.Group(s.term); d.head.Group != group {
		d.head.Group, d.head.Claim = group, nil
	}
	d.head.Writer = s.newName()
	s.draft = d
	return d, nil
}

// restart gives up a draft's log, which the engine cannot continue.
func (s *Shipper) restart(d *draft, lineage uint64, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.head.Lineage != lineage {
		return
	}
	s.Log.Warn("the log in the bucket begins anew with a base", "shipped", d.head.End, "cause", cause)
	last := d.head
	last.BeforeHole = true
	d.head, d.beforeHole = nextLineage(last), &last
	d.head.Writer = last.Writer
	d.awaitsBase, d.ready = true, nil
	d.recent, d.cuts = nil, 0
}
