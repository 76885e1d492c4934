package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// idleSandbox makes "acme/box" with two checkpoints and no writer, and returns the first.
func (w *world) idleSandbox() *api.Snapshot {
	w.cli(0, "sandbox", "create", "acme/box", w.publish("", 1).Id)
	writer := w.openSandbox(w.host, w.sandbox("acme/box").Id, 0)
	writer.namespace = "acme"
	first := writer.save("")
	writer.save("")
	writer.close()
	return first
}

func TestAHeldUpPurgeOfASandboxUndoesNoUndeletionOfItsCheckpoint(t *testing.T) {
	t.Parallel()
	w, holdUp := startHoldingUp(t)
	first := w.idleSandbox()
	w.trash(first.Id, client.Deletion{TrashFor: time.Hour})
	holdUp("DeleteSandbox", func() { w.meanwhile(w.sdk.Undelete(w.ctx, first.Id)) })
	_, refusal := w.sdk.DeleteSandbox(w.ctx, w.sandbox("acme/box"), client.SandboxDeletion{Mode: api.TrashMode_TRASH_MODE_PURGE})
	if _, _, err := w.sdk.Snapshot(w.ctx, first.Id); err != nil {
		w.check(refusal) // One would be right, if it had spared the checkpoint.
		w.wantError(err, api.SnapshotDeleted)
		t.Fatalf("a purge from before the undeletion has destroyed the checkpoint")
	}
}

func TestASandboxIsRolledBackToACheckpointThatWasUndeletedSinceItWasRead(t *testing.T) {
	t.Parallel()
	w, _ := startHoldingUp(t)
	first := w.idleSandbox()
	w.trash(first.Id, client.Deletion{TrashFor: time.Hour})
	seen := w.sandbox("acme/box")
	w.check(failure(w.sdk.Undelete(w.ctx, first.Id)))
	w.check(failure(w.sdk.RollBackSandbox(w.ctx, seen, first.Sequence)))
}
