package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
)

// With the logs lost too, old disks do lose commits. What those made must stay until the operator accepts the loss.
func TestOldDisksAreSalvagedOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	kept := w.publishOnEveryShard()
	returned := w.publish("", 2)
	w.killAll()
	w.copyDirs(".old")
	w.startAll()
	lost := w.publishMany(10)
	lostHold := w.pin(kept[0].Id)
	newcomer := w.register("newcomer", "first")
	w.delete(returned)
	w.waitUntilGone(returned.layers...)
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_OWNER)
	w.killAll()
	w.loseLogs()
	w.rollBack(".old")
	w.waitForStatus(1, "tidemark salvage")
	w.wantText(w.cli(1, "recover", "--yes"), "tidemark salvage")
	w.salvageDisks(w.cluster.Nodes()...)

	// The snapshot that has come back has no bytes, and is neither listed nor pinned.
	w.wantText(w.cli(5, "fsck"), returned.layers[0].Id, returned.layers[1].Id)
	for s, err := range w.sdk.Snapshots(w.ctx, w.namespace()) {
		w.expect(err == nil && s.Id != returned.Id, s)
	}
	_, err := w.sdk.Raw().Pin(w.within(time.Second), &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Snapshot{Snapshot: returned.Id}})
	w.wantError(err, api.Unavailable)
	w.wantText(w.cli(2, "gc", "resume", "--restored", "--yes"), "accept-loss")
	w.waitForStatus(1, "never issued", "missing")

	// No ID is issued twice.
	w.expect(w.register("another", "first").ID() != newcomer.ID(), "two hosts to have one ID")
	for _, s := range w.publishMany(20) {
		w.expect(!slices.ContainsFunc(lost, func(l saved) bool { return l.Id == s.Id || l.Head == s.Head }), s)
		w.expect(w.pin(kept[0].Id).ID() != lostHold.ID(), "a hold's ID to be issued twice")
	}

	w.wantText(w.cli(1, "gc", "accept-loss"), "Missing layers: 2", "unaccounted for: 10", "nothing was changed")
	w.cli(0, "gc", "accept-loss", "--yes")
	outlastTheWait()
	w.wantStored(lost...)
	w.resumeSalvaged()
	for _, s := range lost {
		w.waitUntilGone(s.layers...)
	}
	w.cli(0, "fsck")
	w.waitForStatus(0, "All is well")
	for _, s := range kept {
		w.restore(s)
	}
}
