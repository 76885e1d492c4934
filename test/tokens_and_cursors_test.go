package test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestATokenThatHasPinnedOnOneShardIsRefusedOnAnother(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "one-token-on-two-shards")
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	snapshots := w.publishOnEveryShard()
	reused := token()
	pin := func(s saved) error {
		return failure(w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: reused, Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: s.Id}}))
	}
	w.check(pin(snapshots[0]))
	err := pin(snapshots[1])
	if err == nil {
		bug.Fatalf("one token has pinned two snapshots")
	}
	w.wantError(err, api.TokenMismatch)
}

func TestACursorOfALostHistorySkipsNoEvents(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1}))
	node, bucket := w.cluster.Nodes()[0], w.cluster.Stores()[0]
	whileStopped := func(change func(dir string) error) {
		node.Stop()
		bucket.Stop()
		w.check(errors.Join(change(node.Dir), change(bucket.Dir)))
		w.restart(bucket)
		w.restart(node)
	}
	w.publish("", 1)
	whileStopped(func(dir string) error { return exec.Command("cp", "-a", dir, dir+".old").Run() })
	for range 10 {
		w.publish("", 1)
	}
	page := ask(w, w.sdk.Raw().ListEvents, &api.ListEventsRequest{Namespace: w.namespace(), FromNow: true})
	whileStopped(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)) })

	w = enter(t, w.cluster) // This client has no receipts of the lost history.
	unseen := map[string]bool{}
	for range 25 {
		unseen[w.publish("", 1).Id] = true
	}
	for more := true; more; more = page.More {
		var err error
		page, err = w.sdk.Raw().ListEvents(w.ctx, &api.ListEventsRequest{Namespace: w.namespace(), Cursor: page.Cursor})
		if errors.Is(err, api.CursorExpired) || errors.Is(err, api.InvalidArgument) {
			return
		}
		w.check(err)
		for _, event := range page.Events {
			delete(unseen, event.Snapshot.GetId())
		}
	}
	if len(unseen) > 0 {
		t.Errorf("the cursor was accepted, and skipped %d snapshots that were published after it", len(unseen))
	}
}
