package policy

import (
	"slices"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Retention deletes a snapshot in favour of its descendants. A chain does not show descent, because merges
// and squashes replace layers. So each snapshot has a mark, which is its writer and its step, and stores the
// marks from which its last few writers began. None of that ever changes. See journal/descent.md.

// MostMarks is how many marks of other writers a snapshot stores. Retention follows them from one snapshot to the
// next, so it loses sight of an ancestor only if all snapshots of this many writers in a row are deleted first.
const MostMarks = 8

// HasNamedWriter reports whether a snapshot is a step of a writer that may publish more than once.
func HasNamedWriter(origin schema.Origin) bool {
	return origin.Writer != 0 && origin.Uploaded == 0 // format 10 made up a writer for a caller that named none
}

// MarksOf returns a snapshot's own mark, and then those from which it descends.
func MarksOf(s schema.Snapshot) []schema.Mark {
	return append([]schema.Mark{ownMark(s)}, s.Marks...)
}

func ownMark(s schema.Snapshot) schema.Mark {
	switch {
	case HasNamedWriter(s.Origin):
		return schema.Mark{Writer: s.Origin.Writer, Step: s.Origin.Step}
	case s.CopiedWriter != 0:
		return schema.Mark{Writer: s.CopiedWriter, Step: 1}
	}
	return schema.Mark{Writer: WriterID("", s.Head.String()), Step: 1} // the snapshots of one head have the same files
}

// setMarks gives a new snapshot its marks, once it has its origin. A copy takes its original's place.
func setMarks(s *schema.Snapshot, req Publication) {
	marks := req.Marks
	if req.CopyOf != nil {
		marks = req.CopyOf.Marks
		if len(marks) > 0 && !HasNamedWriter(s.Origin) {
			s.CopiedWriter = marks[0].Writer
		}
	}
	if len(marks) == 0 {
		return
	}
	own := ownMark(*s)
	marks = slices.DeleteFunc(slices.Clone(marks), func(m schema.Mark) bool { return m.Writer == own.Writer })
	s.Marks = marks[:min(len(marks), MostMarks)]
}

// MarksOfChain returns MarksOf a namespace's last snapshot on the chain of a layer. If this shard's part of
// the chain has none, it returns the layer at which the chain goes on elsewhere, or zero.
func MarksOfChain(v *schema.View, top ids.Layer, namespace string) (marks []schema.Mark, elsewhere ids.Layer) {
	const mostOfOneHead = 8
	serial := top.Serial
	for depth := 0; serial != 0 && depth <= schema.MaxDepth; depth++ {
		l, _ := v.LayerOrLink(serial)
		if l.IsLink {
			return nil, l.Parent
		}
		for _, s := range slices.Backward(snapshotsOf(v, serial, mostOfOneHead)) {
			if s.Namespace == namespace {
				return MarksOf(s), ids.Layer{}
			}
		}
		serial = l.ParentRow
	}
	return nil, ids.Layer{}
}

// snapshotsOf returns the first few snapshots that have a layer as their head.
func snapshotsOf(v *schema.View, layer uint64, limit int) (snapshots []schema.Snapshot) {
	for _, serial := range v.Referrers(layer, schema.ByHead, 0, limit) {
		s, gone := v.Snapshot(ids.Snapshot{Shard: v.Shard, Serial: serial})
		if gone == nil {
			snapshots = append(snapshots, s)
		}
	}
	return snapshots
}
