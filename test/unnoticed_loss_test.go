package test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// startUnwatchedCluster starts one node that has no scrub, and seldom scans the bucket.
func startUnwatchedCluster(t *testing.T, shards int, tokenWindow time.Duration) *local.Cluster {
	return localtest.Start(t, local.Options{Nodes: 1, Shards: shards, Configure: func(_ int, c *config.Node) {
		c.Collector = config.Collector{TokenWindow: tokenWindow, MarkRest: time.Hour, ReconcileRest: time.Hour, RetentionRest: time.Second}
	}})
}

func TestAnExpiryNoticesADamagedHeadAndSparesTheCheckpointBefore(t *testing.T) {
	t.Parallel()
	w := enter(t, startUnwatchedCluster(t, 1, 5*time.Second))
	box := w.newSandbox(w.publish("", 1), 0)
	writer := w.openSandbox(w.host, box.Name, 0)
	w.cli(0, "gc", "pause")
	whole, err := writer.checkpoint(writer.opened, time.Second)
	w.check(err)
	head := writer.save(whole.Head)
	chain := w.chain(head.Id)
	writer.close()
	w.flipBitBeforeEnd(chain[len(chain)-1], 1)
	w.cli(0, "gc", "resume")
	eventually(w, "the checkpoint is gone, or the damage is known", func() bool {
		reply, err := w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: head.Id})
		return err == nil && reply.Snapshot.Missing || len(w.sequencesOf(box)) == 1
	})
	if got := w.sequencesOf(box); !slices.Equal(got, []uint64{1, 2}) {
		t.Fatalf("the sandbox has the checkpoints %v, and only the first could be restored", got)
	}
}
