package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// These tests are about layers that the store has lost, or cannot send.

// A publish is saved once it is acknowledged. So it waits while the shard knows that a layer below it
// is lost, even after an operator has dismissed the alarm.
func TestNoPublishIsConfirmedOnALayerKnownToBeLost(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }}))
	base := w.publish("", 2)
	putBack := w.takeAway(base.layers[0])
	w.wantText(w.cli(5, "fsck"), base.layers[0].Id)
	draft := w.add(base.Head, randomLayers(1)...)
	wantWaiting := func() {
		_, err := draft.Publish(w.within(2*time.Second), w.namespace(), nil)
		w.wantError(err, api.Unavailable)
		found, _, err := w.sdk.Snapshot(w.ctx, base.Id)
		w.check(err)
		w.expect(found.Missing, "a lost snapshot that is not shown as missing")
	}
	wantWaiting()
	w.cli(0, "gc", "resume")
	wantWaiting()

	putBack()
	w.cli(0, "fsck")
	snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	w.check(readAll(w.ctx, w.pin(snapshot.Id)))
}

// takeAway removes a layer's object from the store's disk, and returns a function that puts it back.
func (w *world) takeAway(l *api.Layer) (putBack func()) {
	path := objectPath(w.store, l.Key)
	aside := filepath.Join(w.TempDir(), "object")
	w.check(exec.Command("cp", "-a", path, aside).Run())
	w.check(os.Remove(path))
	return func() {
		w.check(os.MkdirAll(filepath.Dir(path), 0o755))
		w.check(exec.Command("cp", "-a", aside, path).Run())
	}
}
