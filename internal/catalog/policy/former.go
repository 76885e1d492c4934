package policy

import (
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// Formats 8 and 9 have no rows for writers, and a snapshot of format 8 does not even name its writer. So such a former
// snapshot counts as a writer of its own. That is open while its publisher has the hold under which it uploaded
// the head, and gets a row when it closes.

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

func formerID(s *schema.Snapshot) uint64 { return WriterID("", s.ID.String()) }

// WriterOfCopy returns the writer of a snapshot's copies. Those of a snapshot of format 8 get one, since they need a row.
func WriterOfCopy(original ids.Snapshot, origin schema.Origin) uint64 {
	if origin == (schema.Origin{}) {
		return WriterID("copies of", original.String())
	}
	return origin.Writer
}

// FormerWriter reports whether the writer of a former snapshot is open, and when it closed, or 0.
func FormerWriter(v *schema.View, s schema.Snapshot, publisher ids.Holder) (open bool, closed int64) {
	_, open = formerHold(v, s, publisher)
	w, _ := v.Writer(formerID(&s)) // second, since the hold may end between the reads
	return open, w.Closed
}

// formerHold returns the hold under which a former snapshot was uploaded, if its publisher still has that.
func formerHold(v *schema.View, s schema.Snapshot, publisher ids.Holder) (_ schema.Hold, found bool) {
	hold, found := UploadHold(v, publisher.Number, s.Head)
	return hold, found && mayBeWritersHold(hold, s)
}

// mayBeWritersHold reports whether a hold is older than a snapshot, as that of its upload is.
func mayBeWritersHold(hold schema.Hold, s schema.Snapshot) bool { return hold.ID.Serial < s.ID.Serial }

// IsRecentCopy reports whether a former snapshot was published as a copy within the grace, which its token shows by being later than its date.
// Nothing leads from such a copy to the hold on its original, so its writer may be open.
func IsRecentCopy(v *schema.View, s schema.Snapshot) bool {
	sent := s.Token.UnixMilli()
	return sent > max(s.Created, s.LatestCreated) && sent+UpgradeGrace.Milliseconds() > v.State().Horizon
}

func closeFormerWriter(tx *schema.Tx, hold schema.Hold) {
	s, found := firstSnapshot(&tx.View, hold.Layer)
	if found && IsFormer(&tx.View, &s) && mayBeWritersHold(hold, s) {
		putWriter(tx, formerID(&s), schema.Writer{Snapshots: 1, Closed: closingTime(tx)})
	}
}
