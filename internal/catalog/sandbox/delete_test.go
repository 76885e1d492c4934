package sandbox

import (
	"testing"

	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestAnEarlierUndeletionSparesNoCheckpointOfAPurgedSandbox(t *testing.T) {
	tx, name := newAnchor(t)
	box, err := createAt(tx, name, now)
	want(t, "the creation", err, nil)
	id := ids.Snapshot{Serial: tx.NewSerial()}
	onceNamed := schema.Snapshot{ID: id, Namespace: name.Namespace, Intent: 1, Undeletions: 1, Undeleted: now - 1}
	onceNamed.Checkpoint.Sandbox = box.ID.Serial
	onceNamed.Checkpoint.Sequence = 1
	tx.PutSnapshot(onceNamed, id.Serial)

	_, err = Delete(tx, Change{Request: request(now + 1), Sandbox: box.ID}, Expected{Generation: box.Generation}, 0, true)
	want(t, "the purge", err, nil)
	left, gone := tx.Snapshot(id)
	if gone != nil || left.Expires == 0 {
		t.Fatalf("the checkpoint was not left to its expiry: %+v, %v", left, gone)
	}
	if tx.Spares(left) {
		t.Fatalf("an undeletion from before the purge holds up that expiry")
	}
}

func TestADeletionNeedsTheCountWhereNothingElseShowsAnUndeletion(t *testing.T) {
	for sequence, wanted := range []error{schema.SandboxMoved, nil} {
		tx, name := newAnchor(t)
		box, err := createAt(tx, name, now)
		want(t, "the creation", err, nil)
		update(tx, &box, func() { box.Sequence = uint64(sequence) })
		tx.Stay = catalog.DefaultStay
		remove := func(at int64, undeletions uint64) (schema.Sandbox, error) {
			return Delete(tx, Change{Request: request(at), Sandbox: box.ID}, Expected{box.Generation, box.Sequence}, undeletions, false)
		}
		box, err = remove(now+1, 0)
		want(t, "the first deletion", err, nil)
		box, err = Undelete(tx, Change{Request: request(now + 2), Sandbox: box.ID}, box.Generation)
		want(t, "the undeletion", err, nil)
		_, err = remove(now+3, 2)
		want(t, "a deletion with a wrong count", err, schema.SandboxMoved)
		_, err = remove(now+4, 0)
		want(t, "a deletion with no count", err, wanted)
	}
}
