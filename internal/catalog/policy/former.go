package policy

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Formats 8 and 9 have no rows for writers, and a snapshot of format 8 does not even name its writer. So such a former
// snapshot counts as a writer of its own. That is open while its publisher has the hold under which it uploaded
// the head, and gets a row when that ends or it has a successor.

// UpgradeGrace is how long retention is lenient with a snapshot that lacks what it would need to know.
const UpgradeGrace = 7 * 24 * time.Hour

// IsFormer reports whether a snapshot may be a volume's, and is older than its writer's row, if there is one.
func IsFormer(v *schema.View, s *schema.Snapshot) bool {
	if s.Origin.Writer == 0 {
		return s.Origin == (schema.Origin{}) && s.PublishedBy != ""
	}
	w, found := v.Writer(s.Origin.Writer)
	return !found || s.ID.Serial < w.First
}

// FormerID identifies the row of a former snapshot's writer.
func FormerID(s ids.Snapshot) uint64 { return WriterID("", s.String()) }

// WriterOfCopy returns the writer of a snapshot's copies. Those of a snapshot of format 8 get one, since they need a row.
func WriterOfCopy(original ids.Snapshot, origin schema.Origin) uint64 {
	if origin == (schema.Origin{}) {
		return WriterID("copies of", original.String())
	}
	return origin.Writer
}

// IsHeldByPublisher reports whether the writer of a former snapshot still holds it.
func IsHeldByPublisher(v *schema.View, s schema.Snapshot, publisher ids.Holder) bool {
	_, held := UploadHold(v, publisher.Number, s.Head)
	return held
}

// MayBeCopy reports whether a former snapshot may have been published as a copy, which its token shows by being later than its date.
func MayBeCopy(s schema.Snapshot) bool { return s.Token.UnixMilli() > max(s.Created, s.LatestCreated) }

// IsRecentCopy reports whether that was within the grace. Such a copy names neither its original nor that one's holder, so it counts as open.
// After the grace, a search looks for the hold on its original.
func IsRecentCopy(v *schema.View, s schema.Snapshot) bool {
	return MayBeCopy(s) && s.Token.UnixMilli()+UpgradeGrace.Milliseconds() > v.State().Horizon
}

// formerRow returns the row of the former snapshot that was uploaded under a hold, if there is such a snapshot. The row may be new.
func formerRow(v *schema.View, hold schema.Hold) (id uint64, _ schema.Writer, found bool) {
	s, found := firstSnapshot(v, hold.Layer)
	if !found || !IsFormer(v, &s) || IsRecentCopy(v, s) { // a squash's release closes no volume
		return 0, schema.Writer{}, false
	}
	w, found := v.Writer(FormerID(s.ID))
	if hold.ID.Serial > s.ID.Serial && hold.ID.Holder != w.Hold.Holder { // it is neither that of the upload, nor its replacement
		return 0, schema.Writer{}, false
	}
	if !found {
		w = schema.Writer{Snapshots: 1, Head: s.Head, Named: isNamed(s.Origin)}
	}
	return FormerID(s.ID), w, true
}
