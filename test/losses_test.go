package test

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/lab/storetap"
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
	w.check(draft.Upload(w.ctx))
	wantWaiting := func() {
		_, err := draft.Publish(w.within(2*time.Second), w.namespace(), nil)
		w.wantError(err, api.Unavailable)
		found, _, err := w.sdk.Snapshot(w.ctx, base.Id)
		w.check(err)
		w.expect(found.Missing, "a lost snapshot that is not shown as missing")
	}
	wantWaiting()
	w.cli(0, "gc", "resume", "--alarm")
	wantWaiting()

	putBack()
	w.cli(0, "fsck")
	snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
	w.check(readAll(w.ctx, w.pin(snapshot.Id)))
}

// The same holds if the lost layer is on another shard than the new ones.
func TestNoPublishIsConfirmedOnALayerThatAnotherShardHasLost(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	template := w.publish("", 1)
	forks := w.forkAbroad(template)
	abroad := forks[len(forks)-1]
	draft := w.add(abroad.Head, randomLayers(1)...)
	w.check(draft.Upload(w.ctx))
	putBack := w.takeAway(template.layers[0])
	eventually(w, "the other shard has heard of the loss", func() bool {
		found, _, err := w.sdk.Snapshot(w.ctx, abroad.Id)
		w.check(err)
		return found.Missing
	})
	_, err := draft.Publish(w.within(2*time.Second), w.namespace(), nil)
	w.wantError(err, api.Unavailable)
	putBack()
	w.cli(0, "fsck")
	_, err = draft.Publish(w.ctx, w.namespace(), nil)
	w.check(err)
}

// Once fsck has named a lost layer, every shard that is up knows of it.
func TestFsckTellsOtherShardsOfALossBeforeItAnswers(t *testing.T) {
	t.Parallel()
	w := enter(t, startTenants(t, local.Options{Nodes: 1, Shards: 2}))
	template := w.publish("", 1)
	forks := w.forkAbroad(template)
	w.takeAway(template.layers[0])
	report, err := w.sdk.Raw().Check(w.ctx, &api.CheckRequest{Shard: uint32(shardOf(template.Id))})
	w.check(err)
	w.expect(report.ProblemCount > 0, "a check that misses a loss")
	found, _, err := w.sdk.Snapshot(w.ctx, forks[len(forks)-1].Id)
	w.check(err)
	w.expect(found.Missing, "a snapshot on the lost layer that is not shown as missing")
}

// takeAway removes a layer's object from the store's disk, and returns a function that puts it back.
func (w *world) takeAway(l *api.Layer) (putBack func()) {
	putBack = w.keepCopy(l)
	w.check(os.Remove(objectPath(w.store, l.Key)))
	return putBack
}

func (w *world) keepCopy(l *api.Layer) (putBack func()) {
	path := objectPath(w.store, l.Key)
	aside := filepath.Join(w.TempDir(), "object")
	w.check(exec.Command("cp", "-a", path, aside).Run())
	return func() {
		w.check(os.MkdirAll(filepath.Dir(path), 0o755))
		w.check(exec.Command("cp", "-a", aside, path).Run())
	}
}

// Two layers are missing. The operator has a copy of one and puts it back, and then follows the runbook
// for the other. Only that one may be given up.
func TestAcceptLossSparesALayerThatWasPutBack(t *testing.T) {
	t.Parallel()

	// One node with the default settings. The runbook is followed to the letter.
	t.Run("OnItsOwnShard", func(t *testing.T) {
		t.Parallel()
		w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, c *config.Node) { c.CacheMiB = 32 }}))
		mended := w.publish("", 2)
		lost := w.publish("", 1)
		putBack := w.takeAway(mended.layers[0])
		w.takeAway(lost.layers[0])
		w.wantText(w.cli(5, "fsck"), mended.layers[0].Id, lost.layers[0].Id)

		putBack()
		w.restore(mended)
		w.cli(0, "gc", "accept-loss", "--yes")
		w.cli(0, "gc", "resume")
		w.restore(mended)
		w.wantListed(mended.Id)
	})

	// After a restore, the layer that is put back has a descendant on another shard.
	t.Run("UnderAnotherShard", func(t *testing.T) {
		t.Parallel()
		w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
		template := w.publish("", 1)
		forks := w.forkAbroad(template)
		abroad := forks[len(forks)-1]
		lost := w.publish("", 1)
		backup := w.cli(0, "backup", "take")
		putBack := w.takeAway(template.layers[0])
		w.takeAway(lost.layers[0])
		w.restoreFrom(backup)
		w.wantText(w.cli(5, "fsck"), template.layers[0].Id, lost.layers[0].Id)
		w.host = w.register(t.Name(), "first")

		putBack()
		w.cli(0, "gc", "accept-loss", "--yes")
		w.cli(0, "gc", "resume", "--restored", "--yes")
		w.restore(template)
		w.restore(abroad)
	})

	t.Run("WhileTheStoreFailsForIt", func(t *testing.T) {
		var failing atomic.Pointer[string]
		w := alteredStore(t, config.Collector{}, func(r *http.Response) {
			if key := failing.Load(); key != nil && strings.HasSuffix(r.Request.URL.Path, *key) {
				r.StatusCode = http.StatusInternalServerError
			}
		})
		mended := w.publish("", 1)
		putBack := w.takeAway(mended.layers[0])
		w.cli(5, "fsck")
		failing.Store(&mended.layers[0].Key)
		putBack()
		w.wantText(w.cli(7, "gc", "accept-loss", "--yes", "--timeout", "10s"), "may be back")
		failing.Store(nil)
		w.cli(0, "fsck")
		w.restore(mended)
	})
}

// The store answers every request for one object with an error, as some do for an object that they have
// lost. That holds up only what rests on it, and an operator can give it up.
func TestOneUnreadableObjectDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	var broken atomic.Pointer[string]
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if key := broken.Load(); key != nil && strings.HasSuffix(req.URL.Path, *key) {
			http.Error(reply, "internal error", http.StatusInternalServerError)
			return
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.RecordEvery = recordEvery
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	healthy := w.publishOnEveryShard()
	unlucky := w.publishOnShard(1)
	backup := w.cli(0, "backup", "take")
	broken.Store(&unlucky.layers[0].Key)
	w.restoreFrom(backup)
	w.host = w.register(t.Name(), "first")
	for _, s := range healthy {
		w.restore(s)
	}
	w.wantText(w.cli(5, "fsck"), unlucky.layers[0].Id)
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.expect(!slices.Contains(w.listed(), unlucky.Id), "the unreadable snapshot to be listed")
}

// On a store that keeps no checksums, a layer is deleted in commits that are then lost, and a late PUT
// stores other bytes of its size.
func TestARecoveryListsNoSnapshotWithOtherBytes(t *testing.T) {
	t.Parallel()
	tap := &storetap.Tap{Reply: func(r *http.Response) { r.Header.Del("X-Amz-Checksum-Sha256") }}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Testing.RecordEvery = recordEvery
		c.Collector.ScrubMiB = 0 // in a large repository it never comes round to a given layer
	}}))
	s := w.publish("", 1)
	w.copyRunningDirs(".old")
	w.delete(s)
	w.waitUntilGone(s.layers...)
	w.killAll()

	// The uploader's URL works for an hour, and Ceph 16 takes any bytes of the right size under it.
	bucket, err := s3.New(w.cluster.Buckets()[0])
	w.check(err)
	w.check(bucket.Create(w.ctx, s.layers[0].Key, bytes.Repeat([]byte{0}, int(s.layers[0].Spec.Size))))

	w.goBackToOldDisks()
	w.wantText(w.cli(5, "fsck"), s.layers[0].Id)
	time.Sleep(3 * time.Second) // the shard looks for missing layers again every second or two
	w.wantListed()
}
