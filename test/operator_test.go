package test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
)

// These tests are about commands that are right by themselves, and run at a bad moment.

func TestPruneKeepsTheLastGoodSnapshotWhileTheNewestIsLost(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	good := w.publishOn(0, "")
	lost := w.publishOn(1, "")
	w.check(os.Remove(objectPath(w.store, lost.layers[1].Key)))
	eventually(w, "the alarm rings", func() bool { return w.collector(1).Paused != "" })

	prune := []string{"prune", "--namespace", w.namespace(), "--keep-last", "1", "--yes"}
	w.wantText(w.cli(4, prune...), "fsck")
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume")
	w.cli(0, prune...)
	w.restore(good)
}

func TestPruneDuringARestoreCountsNoSnapshotThatHasNoBytes(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	good := w.publish("", 1)
	withdrawn := w.publish("", 1)
	id := w.cli(0, "backup", "take")
	w.delete(withdrawn)
	w.waitUntilGone(withdrawn.layers...)

	w.restoreFrom(id)
	w.cli(0, "prune", "--namespace", w.namespace(), "--keep-last", "1", "--yes")
	w.cli(5, "fsck")
	w.host = w.register(t.Name(), "first")
	w.restore(good)
}

func TestARestoreNeedsTheShardsThatWereAddedAfterTheBackup(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	node := w.cluster.Nodes()[0]
	w.publish("", 1)
	id := w.cli(0, "backup", "take")
	node.Stop()
	w.reconfigure(node, func(c *config.Node) { c.Shards = 2 })
	w.restart(node)
	w.publishOn(1, "")

	node.Kill()
	w.reconfigure(node, func(c *config.Node) { c.Shards = 1 })
	w.wantText(w.cli(2, w.salvageArgs(node.Config, "--to", id, "--yes")...), "at least 2")
	w.reconfigure(node, func(c *config.Node) { c.Shards = 2 })
	w.restoreFrom(id)
	w.cli(0, "fsck")
	w.expect(w.collector(1).Losses.UnaccountedObjects == 2, w.collector(1).Losses)
}

func TestOldDisksThatWinTheRecordNoticeTheirLostLayers(t *testing.T) {
	t.Parallel()
	w, store := startOwned(t, neverWaiting(t, local.Options{Nodes: 1, Shards: 1}))
	node := w.cluster.Nodes()[0]
	held := w.publish("", 1)
	// The commits that will be lost must not reach the record.
	store.deny(func(req *http.Request) bool {
		return req.Method == http.MethodPut && strings.Contains(req.URL.Path, "/owners/")
	})
	node.Freeze()
	w.copyDirs(".old")
	node.Thaw()
	w.pin(held.Id)
	draft := w.add("", randomLayers(1)...)
	w.check(draft.Upload(w.ctx))
	_, err := w.sdk.Raw().Publish(w.within(time.Second), &api.PublishRequest{Token: token(), Holder: w.host.ID(), Head: draft.Layers()[0].Id})
	w.wantError(err, api.Unavailable)
	later := saved{layers: draft.Layers()}
	node.Kill()
	w.upgradeAtNextStart()

	w.swapDirs(".old")
	store.stop()
	w.restart(node)
	w.delete(held)
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_OWNER)
	outlastTheWait()
	w.wantStored(held, later)
	w.waitForStatus(1, "unclean stop")
	w.cli(0, "gc", "resume", "--unclean-stop")
	w.waitUntilGone(held.layers[0], later.layers[0])
	w.waitForStatus(0, "All is well")
}

func TestMarkersAreNotPutBackForTooFewStores(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1, Stores: 2})
	w.publishMany(5)
	node := w.cluster.Nodes()[0]
	node.Stop()
	w.check(os.Remove(objectPath(w.store, "tidemark/repository.json")))
	w.reconfigure(node, func(c *config.Node) { c.Stores = c.Stores[:1] })
	w.wantText(w.cli(1, "doctor", "--restore-marker", "--config", node.Config), "has 2 stores")
}

// An operator has two repositories, and gives one of them an ID from the other.
func TestAnIDFromAnotherRepositoryNamesNothing(t *testing.T) {
	t.Parallel()
	staging, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	production, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	scrap := staging.publish("", 1)
	scrapHold := staging.pin(scrap.Id)
	template := production.publish("", 1)
	production.pin(template.Id)

	ctx := production.within(time.Minute)
	_, _ = production.sdk.Raw().Release(ctx, &api.ReleaseRequest{Hold: scrapHold.ID()}) // only the effect matters
	_ = production.sdk.DeleteSnapshot(ctx, scrap.Id)
	production.expect(len(production.holds(production.host)) == 1, "the hold has ended")
	production.restore(template)
}

func TestARestoreRefusesTheBucketOfARunningCluster(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	node := w.cluster.Nodes()[0]
	id := w.cli(0, "backup", "take")
	later := w.publish("", 1)
	restore := w.salvageArgs(node.Config, "--to", id, "--yes")
	w.wantText(w.cli(1, restore...), "its cluster is running")
	w.restart(node)
	w.restore(later)
	node.Stop()
	w.cli(0, restore...)
}

// A script pauses deletion, works on the nodes, and resumes. It never looks at the status.
func TestEndingAnOperatorsPauseEndsNoAlarm(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	node := w.cluster.Nodes()[0]
	held := w.publish("", 1)
	w.cli(0, "gc", "pause")
	w.delete(held)
	node.Stop()
	w.copyDirs(".old")
	w.restart(node)
	_, err := w.host.PinLayer(w.ctx, held.Head)
	w.check(err)
	w.goBackToOldDisks()
	w.cli(0, "fsck")

	w.wantText(w.cli(2, "gc", "resume"), "was salvaged", "--restored")
	w.cli(0, "gc", "pause") // as the script's next run does
	w.cli(2, "gc", "resume")
	w.wantStored(held)
	w.resumeSalvaged()
	w.waitUntilGone(held.layers...)

	lost := w.publish("", 1)
	w.cli(0, "gc", "pause")
	w.check(os.Remove(objectPath(w.store, lost.layers[0].Key)))
	w.cli(5, "fsck")
	w.wantText(w.cli(2, "gc", "resume"), "missing or damaged", "--alarm")
	w.cli(0, "gc", "resume", "--alarm")
}

// The restore loses the hold of an attach, and takes its name back to an earlier snapshot.
func TestAttachServesNoOtherBytesAfterARestore(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	const name = "image:latest"
	earlier := pushDisk(w)
	a := pushDisk(w)
	w.check(w.sdk.MoveName(w.ctx, name, "", earlier.snapshot))
	id := w.cli(0, "backup", "take")
	w.check(w.sdk.MoveName(w.ctx, name, earlier.snapshot, a.snapshot))
	socket := w.socketPath()
	a.snapshot = name
	a.start("--socket", socket)
	hold := w.holds(w.host)[0]
	a.crash()

	w.restoreFrom(id)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	head := a.chain[len(a.chain)-1].Id
	for range 2 { // the first refusal must not make way for a service manager's next try
		w.wantText(w.cli(4, "attach", name, "--socket", socket), head, hold)
		w.cli(0, "leftovers")
	}
	w.wantHolds(w.host)

	w.cli(0, "release", hold)
	earlier.snapshot = name
	w.run(earlier.start("--socket", socket).compare(), identical)
	earlier.interrupt()
}
