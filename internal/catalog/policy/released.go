package policy

import (
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// A caller that says nothing about its writer may be running a VM for as long as it holds the head that it has
// published. A push that begins meanwhile may come from a stale host, so only one that begins later displaces the snapshot.

// HoldEnded is part of each release, once the hold's rows are gone. Now is not before the present.
func HoldEnded(tx *schema.Tx, h schema.Hold, now int64) {
	if h.Since == 0 { // no such caller has published under it
		return
	}
	next, _ := OldestHold(&tx.View, h.ID.Holder, h.Layer)
	Holdings{Holder: ids.Holder{Home: h.Home}, Head: next}.handOn(tx, h.Since)
	for _, s := range snapshotsOf(&tx.View, h.Layer.Serial, mostHolds) {
		NoteReleased(tx, s, now)
	}
}

// NoteReleased keeps the pushes that began before a time from displacing a snapshot of such a caller.
func NoteReleased(tx *schema.Tx, s schema.Snapshot, now int64) {
	if s.Origin.Uploaded != 0 {
		tx.PutReleased(s, max(tx.ReleasedAt(s), s.Created, now))
	}
}
