package test

import (
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func purgeOf(id string) *api.DeleteSnapshotRequest {
	return &api.DeleteSnapshotRequest{Snapshot: id, TrashMode: api.TrashMode_TRASH_MODE_PURGE}
}

func (w *world) wantInTrash(s *api.Snapshot, want bool) {
	w.Helper()
	if got := slices.Contains(w.trashOf(s.Namespace), s.Id); got != want {
		w.Fatalf("%s is in the trash: %v, want %v", s.Id, got, want)
	}
}

func (w *world) snapshotIn(namespace string) *api.Snapshot {
	w.Helper()
	s, _, err := w.sdk.Snapshot(w.ctx, w.saveIn(namespace, "", 10).Id)
	w.check(err)
	return s
}

var forAnHour = client.Deletion{TrashFor: time.Hour}

func aRefusedPurgeLeavesTheTrashAlone(w *world) {
	s := w.snapshotIn("n" + token())
	name := s.Namespace + "/image:1"
	w.check(w.sdk.MoveName(w.ctx, name, "", s.Id))
	raw := w.sdk.Raw()
	late := purgeOf(s.Id)
	late.AfterRefusal = new(uint64(0))
	w.wantError(failure(raw.DeleteSnapshot(w.ctx, purgeOf(s.Id))), api.SnapshotNamed)

	w.trash(s.Id, client.Deletion{TrashFor: time.Hour, Names: []string{name}})
	w.expect(ask(w, raw.DeleteSnapshot, late).UncitedRefusal != nil, "a try from before the refusal to be let through")
	w.wantInTrash(s, true)
	ask(w, raw.DeleteSnapshot, purgeOf(s.Id))
	w.wantInTrash(s, false)
}

func aPurgeFromTheTrashNeedsItsSuccessor(w *world) {
	raw := w.sdk.Raw()
	for _, asCopy := range []bool{false, true} {
		s := w.snapshotIn("n" + token())
		copied := ask(w, raw.Publish, &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: s.Head, Namespace: s.Namespace, CopyOf: s.Id}).Snapshot
		w.trash(s.Id, forAnHour)
		w.trash(copied.Id, forAnHour)
		purge := purgeOf(s.Id)
		if asCopy {
			purge.ReplacedBy = copied.Id
			w.wantError(failure(raw.DeleteSnapshot(w.ctx, purge)), api.SnapshotDeleted)
		} else {
			purge.InFavourOf = []string{copied.Id}
			w.expect(ask(w, raw.DeleteSnapshot, purge).Spared, "a purge in favour of a deleted snapshot")
		}
		w.wantInTrash(s, true)

		w.check(failure(w.sdk.Undelete(w.ctx, copied.Id)))
		purge.AfterRefusal = new(uint64(0))
		w.expect(ask(w, raw.DeleteSnapshot, purge).UncitedRefusal != nil, "a try from before the refusal to be let through")
		w.wantInTrash(s, true)

		purge.AfterRefusal = nil
		w.expect(!ask(w, raw.DeleteSnapshot, purge).Spared, "the snapshot to be spared although its successor is back")
		w.wantInTrash(s, false)
		w.trash(copied.Id, client.Deletion{Undeletions: new(uint64(1))})
		w.expect(!ask(w, raw.DeleteSnapshot, purge).Spared, "the repeat of a purge to depend on the successor")
	}
}

func aPurgeFromTheTrashNoticesAMovedName(w *world) {
	s := w.snapshotIn("n" + token())
	name := s.Namespace + "/image:1"
	next := w.snapshotIn(s.Namespace)
	w.check(w.sdk.MoveName(w.ctx, name, "", s.Id))
	purge := client.Deletion{Mode: api.TrashMode_TRASH_MODE_PURGE, Names: []string{name}}
	w.check(w.sdk.MoveName(w.ctx, name, s.Id, next.Id))
	w.trash(s.Id, forAnHour)
	w.wantError(failure(w.sdk.Delete(w.ctx, s.Id, purge)), api.NameMoved)
	w.wantInTrash(s, true)

	w.trash(next.Id, client.Deletion{TrashFor: time.Hour, Names: purge.Names})
	w.trash(next.Id, purge)
	w.wantInTrash(next, false)
}
