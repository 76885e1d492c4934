package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestANamespacesDeletionSparesWhatComesBackFromTheTrashThatItHasFound(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	// deleteAround undeletes after so many pages, and then follows the others.
	deleteAround := func(namespace string, pages int, undelete func()) error {
		req := &api.DeleteNamespaceRequest{Namespace: namespace, SkipTrash: true}
		for turned := 1; ; turned++ {
			reply, err := w.sdk.Raw().DeleteNamespace(w.ctx, req)
			if err != nil || reply.NextPageToken == "" {
				return err
			}
			req.PageToken = reply.NextPageToken
			if turned == pages {
				undelete()
			}
		}
	}

	box := w.trashedSandbox(1)
	err := deleteAround("acme", 1, func() { w.check(failure(w.sdk.UndeleteSandbox(w.ctx, box))) })
	w.expect(!w.sandbox(box.Id).Deleted, "the sandbox is deleted")
	w.wantError(err, api.SandboxMoved)

	s := w.saveIn("other", "", 10)
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour})
	err = deleteAround("other", 2, func() { w.check(failure(w.sdk.Undelete(w.ctx, s.Id))) })
	w.restore(s)
	w.wantError(err, api.SnapshotUndeleted)

	w.wantText(w.cli(0, "namespace", "delete", "acme", "--now", "--yes"), "1 sandbox")
	w.wantText(w.cli(0, "namespace", "delete", "other", "--now", "--yes"), "deleted 1 snapshot")
}

func TestAHeldUpDeletionOfANamespaceUndoesNoUndeletion(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "held-up-namespace-deletion")
	w, holdUp := startHoldingUp(t)
	s := w.saveIn("acme", "", 10)
	w.trash(s.Id, client.Deletion{TrashFor: time.Hour})
	holdUp("DeleteNamespace", func() { w.meanwhile(w.sdk.Undelete(w.ctx, s.Id)) })
	said, _ := w.command(localtest.Binary(t), "namespace", "delete", "acme", "--now", "--yes").CombinedOutput() // A refusal would be right.
	if _, _, err := w.sdk.Snapshot(w.ctx, s.Id); err != nil {
		w.wantError(err, api.SnapshotDeleted)
		bug.Fatalf("a command from before the undeletion has destroyed the snapshot: %s", said)
	}
}
