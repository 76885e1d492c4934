package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Shard 0 loses its head and its segments, so it goes back behind shard 1, which knows of a later holder and name.
func TestSalvageTakesEachShardAsFarAsItsLogCanBeRead(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publishOnEveryShard()
	shipped := w.collector(0).Ownership.Log.ShippedIndex
	w.cli(0, "backup", "take")
	eventually(w, "a base has the snapshot", func() bool { return w.collector(0).Ownership.Log.BaseIndex >= shipped })
	late := w.publishOnEveryShard()
	w.name("late:name", late[1])
	_, err := w.register("newcomer", "first").Pin(w.ctx, late[1].Id)
	w.check(err)

	node.Kill()
	w.check(os.RemoveAll(node.Dir))
	for _, pattern := range []string{"tidemark/*/owners/0", "tidemark/*/log/0/*/*.segment"} {
		paths, _ := filepath.Glob(objectPath(w.store, pattern))
		for _, path := range paths {
			w.check(os.Remove(path))
		}
	}
	w.wantText(w.cli(2, "salvage", "--config", node.Config, "--before", "yesterday"), "write --before like")
	w.wantText(w.cli(1, "salvage", "--config", node.Config, "--before", "2001-01-01T00:00:00Z", "--yes"), "no usable copy", "nothing was changed")
	w.wantText(w.cli(1, "salvage", "--config", node.Config), "owners/0 is refused: it is missing", "Shard 0 goes BACK", "Shard 1 keeps all", "nothing was changed")
	w.cli(0, "salvage", "--config", node.Config, "--yes", "--even-if-running") // the check would only take time
	w.restart(node)
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	for _, s := range append(kept, late[1]) {
		w.restore(s)
	}
	_, _, err = w.sdk.Snapshot(w.ctx, late[0].Id)
	w.wantError(err, api.NotFound)
	w.delete(kept[0], late[1])
	w.waitUntilGone(kept[0].layers...)
	w.wantStored(late...) // One is unaccounted for, and the newcomer still holds the other.
}
