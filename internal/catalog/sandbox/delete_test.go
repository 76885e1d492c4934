package sandbox

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestAnEarlierUndeletionSparesNoCheckpointOfAPurgedSandbox(t *testing.T) {
	bug := knownbug.Open(t, "undeleted-checkpoint-outlives-a-purge")
	tx, name := newAnchor(t)
	box, err := createAt(tx, name, now)
	want(t, "the creation", err, nil)
	id := ids.Snapshot{Serial: tx.NewSerial()}
	onceNamed := schema.Snapshot{ID: id, Namespace: name.Namespace, Intent: 1, Undeletions: 1, Undeleted: now - 1}
	onceNamed.Checkpoint.Sandbox = box.ID.Serial
	onceNamed.Checkpoint.Sequence = 1
	tx.PutSnapshot(onceNamed, id.Serial)

	_, err = Delete(tx, Change{Request: request(now + 1), Sandbox: box.ID}, Expected{Generation: box.Generation}, true)
	want(t, "the purge", err, nil)
	left, gone := tx.Snapshot(id)
	if gone != nil || left.Expires == 0 {
		t.Fatalf("the checkpoint was not left to its expiry: %+v, %v", left, gone)
	}
	if tx.Spares(left) {
		bug.Fatalf("an undeletion from before the purge holds up that expiry")
	}
}
