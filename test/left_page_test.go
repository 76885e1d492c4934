package test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestNoLatePageDeletesASnapshotThatWasListedAsLeft(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	foreign, nameless, named := w.saveIn("acme", "", 10), w.saveIn("acme", "", 10), w.saveIn("acme", "", 10)
	refusedBefore := w.saveIn("acme", "", 10)
	w.cli(0, "name", "set", "other/app:1", foreign.Id)
	w.cli(0, "name", "set", "acme/old:1", named.Id)
	w.cli(0, "name", "set", "acme/old:2", refusedBefore.Id)
	w.wantError(failure(w.sdk.Raw().DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: refusedBefore.Id})), api.SnapshotNamed)

	send := func(pageToken string) *api.DeleteNamespaceResponse {
		reply, err := w.sdk.Raw().DeleteNamespace(w.ctx, &api.DeleteNamespaceRequest{Namespace: "acme", PageToken: pageToken})
		w.check(err)
		return reply
	}
	var sent []string
	var next string
	var deleted int64
	left := map[string]bool{}
	turnPage := func() {
		sent = append(sent, next)
		reply := send(next)
		next = reply.NextPageToken
		deleted += reply.Snapshots
		for _, leftover := range reply.Left {
			left[leftover.What] = true
		}
	}
	turnPage() // finds the sandboxes
	turnPage() // finds the snapshots
	w.cli(0, "name", "set", "acme/keep:1", nameless.Id)
	w.cli(0, "name", "set", "acme/keep:2", named.Id)
	for next != "" {
		turnPage()
	}
	if deleted != 1 || !left[foreign.Id] || !left[nameless.Id] || !left[named.Id] {
		t.Fatalf("%d snapshots were deleted, and these were left: %v", deleted, left)
	}
	w.wantError(failure(w.host.Pin(w.ctx, refusedBefore.Id)), api.SnapshotDeleted)

	elsewhere := w.saveIn("acme", "", 10)
	for _, name := range []string{"other/app:1", "acme/keep:1", "acme/keep:2"} {
		w.cli(0, "name", "set", name, elsewhere.Id)
	}
	for _, pageToken := range sent {
		send(pageToken)
	}
	w.restore(foreign)
	w.restore(nameless)
	w.restore(named)
}
