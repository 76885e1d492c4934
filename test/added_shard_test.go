package test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// wantDeletionToWait checks that shard 2 keeps its garbage until gc resume is run with these flags.
func (w *world) wantDeletionToWait(reason string, flags ...string) {
	w.Helper()
	w.wantText(w.collector(2).Paused, reason)
	w.host = w.register("later", "first")
	garbage := w.publishOnEveryShard()[2]
	w.delete(garbage)
	outlastTheWait()
	w.wantStored(garbage)
	w.cli(0, append([]string{"gc", "resume"}, flags...)...)
	w.waitUntilGone(garbage.layers...)
}

func TestAShardThatIsAddedDuringAPauseIsPaused(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	w.cli(0, "gc", "pause", "--reason", "copying the bucket")
	w.killAll()
	w.setShards(3)
	w.startAll()
	w.awaitShards(3)
	w.wantDeletionToWait("copying the bucket")
}

func TestAShardThatARestoreAddsIsPaused(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	backup := w.cli(0, "backup", "take")
	w.setShards(3)
	w.restoreFrom(backup)
	w.awaitShards(3)
	w.cli(0, "fsck")
	_ = w.command(localtest.Binary(w), "gc", "resume").Run() // every shard must refuse this, which lacks --restored
	w.wantDeletionToWait("the catalog was salvaged", "--restored", "--yes")
}
