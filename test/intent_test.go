package test

import (
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/catalog/intent"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// A distant store makes a checkpoint's answer wait only for its intent. Each way of going on from the bucket must finish that.
func TestACheckpointThatWasAnsweredOnItsIntentOutlastsAllDisks(t *testing.T) {
	t.Parallel()
	recoverAll := func(w *world) {
		w.loseDisks(w.cluster.Nodes()...)
		w.recover()
	}
	for name, goOn := range map[string]func(*world){"Recovery": recoverAll, "Salvage": func(w *world) { w.salvageDisks() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, box, last := killAfterAnEarlyCheckpoint(t)
			goOn(w)
			w.wantHead(box, last)
			w.cli(0, "fsck")
		})
	}
	t.Run("TheLayerIsAway", func(t *testing.T) {
		t.Parallel()
		w, box, last := killAfterAnEarlyCheckpoint(t)
		path := objectPath(w.store, last.layers[0].Key)
		putBack := w.rememberFile(path)
		w.check(os.Remove(path))
		recoverAll(w)
		shown := ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: last.Id}).Snapshot
		w.expect(shown.Missing, "a snapshot with no layer to count as whole")
		putBack()
		eventually(w, "the layer is found", func() bool {
			return !ask(w, w.sdk.Raw().GetSnapshot, &api.GetSnapshotRequest{Snapshot: last.Id}).Snapshot.Missing
		})
		w.wantHead(box, last)
	})
}

func (w *world) wantHead(box *api.Sandbox, last saved) {
	w.Helper()
	now := w.sandbox(box.Name)
	w.expect(now.Head == last.Id && now.Sequence == last.Sequence, now)
	w.expect(slices.Contains(w.sequencesOf(box), last.Sequence), "the last checkpoint not to be listed")
	w.restore(last)
}

// killAfterAnEarlyCheckpoint kills all nodes at a moment when the bucket has only the intent of a checkpoint that was confirmed.
func killAfterAnEarlyCheckpoint(t *testing.T) (*world, *api.Sandbox, saved) {
	var cutOff atomic.Bool
	distant := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		time.Sleep(20 * time.Millisecond)
		if cutOff.Load() {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: distant}, c.Stores[0].URL)
	}}))
	w.waitForStatus(0, "All is well")
	box := w.newSandbox(w.publish("", 1), 0)
	writer := w.openSandbox(w.host, box.Name, 0)
	archive := w.archives()[0]
	var last saved
	eventually(w, "the nodes die before a checkpoint's outcome is shipped", func() bool {
		draft := w.add("", randomLayers(1)...)
		snapshot, err := draft.PublishWith(w.ctx, client.PublishOptions{Namespace: w.namespace(), Checkpoint: writer.NextCheckpoint()})
		w.check(err)
		cutOff.Store(true)
		w.killAll()
		time.Sleep(100 * time.Millisecond) // Their last requests are refused meanwhile.
		cutOff.Store(false)
		last, writer.Sequence = saved{snapshot, draft.Layers()}, snapshot.Sequence
		if _, rows := w.replay(archive); len(intent.All(rows)) > 0 {
			return true
		}
		w.startAll()
		return false
	})
	return w, box, last
}
