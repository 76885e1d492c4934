package test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/cluster"
	"github.com/tidemark/tidemark/internal/engine/raft"
)

func TestForceStart(t *testing.T) {
	play(t, 3, 1, []scenario{{"TwoNodesAreLost", twoNodesAreLost}})
}

func twoNodesAreLost(w *world) {
	kept := w.publish("", 3)
	w.wantText(w.cli(1, "force-start", "--yes"), "nothing was changed")
	survivor := w.leaderOf(0)
	for _, node := range w.cluster.Nodes() {
		if node.URL != survivor {
			node.Kill()
		}
	}
	eventually(w, "the shard is seen to wait for both", func() bool {
		status, _ := raft.StatusOf(w.ctx, nil, survivor)
		return slices.ContainsFunc(status.Stalled, func(o cluster.Override) bool { return len(o.Drop) == 2 })
	})
	w.wantText(w.cli(1, "force-start"), "starts from the log on "+survivor, "is lost for good", "nothing was changed")
	w.cli(0, "force-start", "--yes")
	w.restore(kept)
	eventually(w, "deletion is paused", func() bool { return strings.Contains(w.collector(0).Paused, "forced") })

	// The alarm is still ringing, and pauses the collector four times a second.
	w.wantText(w.cli(0, "gc", "resume"), "running")
	time.Sleep(time.Second)
	w.expect(w.collector(0).Paused == "", w.collector(0))
}
