package test

import (
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// The founders return with disks from before the shard moved, and the node that it moved to is
// down. Only the bucket knows better. The shard must wait, and lose nothing when that node returns.
func TestOldDisksOfAShardThatHasMovedWait(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Minute))
	founders := w.cluster.Nodes()
	before := w.publish("", 1)
	w.waitForStatus(0, "All is well")
	w.copyRunningDirs(".old")
	joiner, err := w.cluster.AddNode()
	w.check(err)
	w.check(joiner.Ready(w.within(timeout)))
	w.cli(0, "node", "drain", founders[0].URL)
	after := w.publish("", 1)

	w.killAll()
	w.swapWithOld(founders)
	for _, node := range founders {
		w.start(node)
	}
	w.waitForStatus(1, "waiting for "+joiner.URL)
	w.wantText(w.cli(1, "recover", "--yes"), "--without "+joiner.URL, "nothing was changed")

	w.swapWithOld(founders)
	w.startAll()
	w.restore(before)
	w.restore(after)
}

// swapWithOld kills the nodes, and exchanges each one's dir with the copy whose name ends in ".old".
func (w *world) swapWithOld(nodes []*local.Process) {
	for _, node := range nodes {
		node.Kill()
		w.check(os.Rename(node.Dir, node.Dir+".aside"))
		w.check(os.Rename(node.Dir+".old", node.Dir))
		w.check(os.Rename(node.Dir+".aside", node.Dir+".old"))
	}
}

func TestAllNodesCanBeUpgradedAtOnce(t *testing.T) {
	t.Parallel()
	u := beginUpgrade(t, buildPrevious(t), config.EngineRaft)
	saved := u.publish("", 1)
	u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
	u.restore(saved)
}

// The last release has its log in the bucket, so it needs no clean stop.
func TestAllNodesCanBeUpgradedAfterACrash(t *testing.T) {
	t.Parallel()
	u := beginUpgrade(t, localtest.LastRelease(t), config.EngineRaft)
	saved := u.publish("", 1)
	u.killAll()
	u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
	u.restore(saved)
}
