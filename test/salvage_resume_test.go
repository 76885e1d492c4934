package test

import (
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
)

func TestADryRunNamesTheTrashAndTheSandboxesThatAreDue(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	snapshot := w.publish("", 1)
	w.cli(0, "sandbox", "create", "acme/undeleted")
	w.cli(0, "sandbox", "create", "other/extended")
	w.cli(0, "rm", "--yes", snapshot.Id, "acme/undeleted")
	w.cli(0, "sandbox", "expire", "other/extended", "--ttl", "30m")
	then := w.cli(0, "backup", "take")
	w.cli(0, "undelete", snapshot.Id, "acme/undeleted")
	w.cli(0, "sandbox", "expire", "other/extended", "--ttl", "300d")
	const due = "map(.due // []) | add | .[]"
	w.expect(w.jq(due, "gc", "dry-run") == "", "something to be due before the salvage")
	w.restoreFrom(then)
	w.wantText(w.jq(due, "gc", "dry-run"), snapshot.Id, "acme/undeleted", "other/extended")
}

func TestASalvageWaitsForAnAttachThatWasGivenItsHold(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	a := pushDisk(w)
	snapshot := a.snapshot
	then := w.cli(0, "backup", "take")
	given, err := w.sdk.Raw().Pin(w.ctx, &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	w.check(err)
	a.snapshot = given.Hold.Id
	a.start().awaitTicket()
	w.restoreFrom(then)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.resumeSalvaged()
	w.expect(len(w.holdsOfAll()) == 1, "deletion to resume before attach has pinned again")
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	w.waitForMarks()
	w.run(a.compare(), identical)
	a.interrupt()
}

// The layers were copied before the logs, and meanwhile a snapshot on another shard took the original's place.
func TestACopyThatLacksALayerKeepsTheOrphansOfEveryShard(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	snapshots := w.publishOnEveryShard()
	original, successor := snapshots[0], snapshots[1]
	putBack := w.rememberFile(objectPath(w.store, original.layers[0].Key))
	w.delete(original)
	w.waitUntilGone(original.layers...)
	eventually(w, "the deletion is recorded", func() bool { c := w.collector(0); return c.Layers+c.Condemned == 0 })
	node := w.cluster.Nodes()[0]
	node.Stop()
	putBack()
	putSuccessorBack := w.rememberFile(objectPath(w.store, successor.layers[0].Key))
	w.check(os.Remove(objectPath(w.store, successor.layers[0].Key)))
	w.loseDisks(node)
	w.recover()

	for range 2 {
		w.wantText(w.cli(5, "fsck"), successor.layers[0].Id)
	}
	if w.collector(0).Condemned > 0 || !w.stored(original.layers[0]) {
		t.Fatal("the last object with the snapshot's data was taken for an orphan")
	}
	w.wantText(w.collector(0).Paused, "recovered")
	putSuccessorBack()
	w.cli(0, "fsck")
	eventually(w, "deletion resumes by itself", func() bool { return w.collector(0).Paused == "" })
	w.cli(0, "fsck")
	w.waitUntilGone(original.layers...)
}
