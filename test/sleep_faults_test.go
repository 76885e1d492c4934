package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/client"
)

func TestHoldsOutlastFaultsThatComeWhileTheirShardsSleep(t *testing.T) {
	t.Parallel()
	const shards = 2
	w := enter(t, startCluster(t, 3, shards, 40*time.Second))
	nodes := w.cluster.Nodes()
	oldDisk := filepath.Join(t.TempDir(), "old")
	nodes[0].Kill()
	w.check(os.CopyFS(oldDisk, os.DirFS(nodes[0].Dir)))
	w.restart(nodes[0])

	kept := w.publishOnEveryShard()
	var holds []*client.Hold
	for _, s := range kept {
		holds = append(holds, w.pin(s.Id))
	}
	w.delete(kept...)

	w.waitUntilAsleep(shards)
	nodes[0].Kill()
	w.check(os.RemoveAll(nodes[0].Dir))
	w.check(os.CopyFS(nodes[0].Dir, os.DirFS(oldDisk)))
	w.restart(nodes[0])

	w.waitUntilAsleep(shards)
	nodes[1].Kill()
	w.check(os.RemoveAll(nodes[1].Dir))
	w.restart(nodes[1])

	// Only the two that had to catch up are left.
	w.waitUntilAsleep(shards)
	nodes[2].Kill()
	w.waitForMarks()
	listed := w.holds(w.host)
	for i, s := range kept {
		if !slices.Contains(listed, holds[i].ID()) || !w.stored(s.layers[0]) {
			t.Fatalf("shard %d has lost a hold or its layer", i)
		}
		w.check(holds[i].Release(w.ctx))
		w.waitUntilGone(s.layers...)
	}
}
