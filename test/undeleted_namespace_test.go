package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestANamespacesDeletionSparesWhatComesBackFromTheTrashThatItHasFound(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	// deleteAround undeletes after so many pages, and then follows the others. It returns the last thing that was left.
	deleteAround := func(namespace string, pages int, undelete func()) (last *api.Leftover) {
		req := &api.DeleteNamespaceRequest{Namespace: namespace, SkipTrash: true}
		for turned := 1; ; turned++ {
			reply := ask(w, w.sdk.Raw().DeleteNamespace, req)
			for _, left := range reply.Left {
				last = left
			}
			if reply.NextPageToken == "" {
				return last
			}
			req.PageToken = reply.NextPageToken
			if turned == pages {
				undelete()
			}
		}
	}

	box := w.trashedSandbox(1)
	left := deleteAround("acme", 1, func() { w.check(failure(w.sdk.UndeleteSandbox(w.ctx, box))) })
	w.expect(!w.sandbox(box.Id).Deleted, "the sandbox is deleted")
	w.expect(left.GetWhat() == box.Id && left.Why == api.LeftUndeleted && left.Undeletions == 1, left)

	s := w.saveIn("other", "", 10)
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour})
	left = deleteAround("other", 2, func() { w.check(failure(w.sdk.Undelete(w.ctx, s.Id))) })
	w.restore(s)
	w.expect(left.GetWhat() == s.Id && left.Why == api.LeftUndeleted && left.Undeletions == 1, left)

	for namespace, id := range map[string]string{"acme": box.Id, "other": s.Id} {
		w.wantText(w.cli(1, "namespace", "delete", namespace, "--now", "--yes"), "tidemark rm "+id+"@1")
		w.cli(0, "rm", "--now", "--yes", id+"@1")
		w.cli(0, "namespace", "delete", namespace, "--now", "--yes")
	}
}

func TestAHeldUpDeletionOfANamespaceUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	w, holdUp := startHoldingUp(t)
	s := w.saveIn("acme", "", 10)
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour})
	holdUp("DeleteNamespace", func() { w.meanwhile(w.sdk.Undelete(w.ctx, s.Id)) })
	said, _ := w.command(localtest.Binary(t), "namespace", "delete", "acme", "--now", "--yes").CombinedOutput() // A refusal would be right.
	if _, _, err := w.sdk.Snapshot(w.ctx, s.Id); err != nil {
		w.wantError(err, api.SnapshotDeleted)
		t.Fatalf("a command from before the undeletion has destroyed the snapshot: %s", said)
	}
}
