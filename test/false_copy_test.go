package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/knownbug"
)

// No node can see that a copy has other files, so a program's mistake should be open to undoing.
func TestASnapshotThatAFalseCopyReplacesStaysInTheTrash(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "false-copy")
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	original := w.publish("", 1)
	other, err := w.add("", randomLayers(1)...).PublishWith(w.ctx, client.PublishOptions{Namespace: w.namespace(), CopyOf: original.Id})
	w.check(err)
	reply := ask(w, w.sdk.Raw().DeleteSnapshot, &api.DeleteSnapshotRequest{Snapshot: original.Id, ReplacedBy: other.Id})
	if reply.TrashedUntilUnixMs == 0 {
		bug.Errorf("the original is gone for good, in favour of other files")
	}
}
