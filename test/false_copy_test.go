package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// No node can see that a copy has other files, so a program's mistake should be open to undoing.
func TestASnapshotThatAFalseCopyReplacesStaysInTheTrash(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	original := w.publish("", 1)
	other, err := w.add("", randomLayers(1)...).PublishWith(w.ctx, client.PublishOptions{Namespace: w.namespace(), CopyOf: original.Id})
	w.check(err)
	reply := ask(w, w.sdk.Raw().DeleteSnapshot, &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: other.Id})
	if reply.TrashedUntilUnixMs == 0 {
		t.Fatal("the original is gone for good, in favour of other files")
	}
	w.waitForMarks()
	w.cli(0, "undelete", original.Id)
	w.expect(w.stored(original.layers[0]), "the original's object to be deleted")
}
