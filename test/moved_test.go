package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	eventually(w, "the bucket has the new members", func() bool {
		paths, _ := filepath.Glob(objectPath(w.store, "tidemark/*/members/0.json"))
		return slices.ContainsFunc(paths, func(path string) bool {
			list, _ := os.ReadFile(path)
			return strings.Contains(string(list), joiner.URL) && !strings.Contains(string(list), founders[0].URL)
		})
	})
	after := w.publish("", 1)

	w.killAll()
	w.swapWithOld(founders)
	for _, node := range founders {
		w.start(node)
	}
	w.waitForStatus(1, "waiting for "+joiner.URL+", which the bucket lists")
	w.wantText(w.cli(1, "force-start"), "There may be later writes on "+joiner.URL, "nothing was changed")

	w.swapWithOld(founders)
	w.startAll()
	w.restore(before)
	w.restore(after)
}

// With no list, old disks wait at the gate and not under the record. One command must still start them.
func TestOldDisksWithoutAMemberListCanTakeOver(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Minute))
	saved := w.publish("", 1)
	w.copyRunningDirs(".old")
	w.killAll()
	w.startAll()
	w.publish("", 1)
	w.killAll()
	w.swapWithOld(w.cluster.Nodes())
	for _, object := range []string{"members/0.json", "listed/0"} {
		paths, _ := filepath.Glob(objectPath(w.store, "tidemark/*/"+object))
		for _, path := range paths {
			w.check(os.Remove(path))
		}
	}
	w.start(w.cluster.Nodes()[0])
	w.waitForStatus(1, "names a commit that no voter's disk has")
	w.wantText(w.cli(0, "force-start", "--yes"), "shard 0 starts from", "shard 0 takes over the bucket")
	w.restore(saved)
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

// Without its list, a shard cannot tell whether its disks are from before a move.
func TestAShardWhoseMemberListIsGoneWaits(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Minute))
	saved := w.publish("", 1)
	root := "tidemark/" + w.topology().Repository
	eventually(w, "the bucket has the list", func() bool {
		_, err := os.Stat(objectPath(w.store, root+"/listed/0"))
		return err == nil
	})
	w.killAll()
	w.check(os.Remove(objectPath(w.store, root+"/members/0.json")))
	w.start(w.cluster.Nodes()[0])
	w.waitForStatus(1, "is damaged or gone")
	w.check(os.Remove(objectPath(w.store, root+"/listed/0")))
	w.restore(saved)
}

func TestAllNodesCanBeUpgradedAtOnce(t *testing.T) {
	t.Parallel()
	u := beginUpgrade(t, buildPrevious(t), config.EngineRaft)
	saved := u.publish("", 1)
	u.killAll()
	u.switchTo(localtest.Binary(u), u.cluster.Nodes()...)
	u.restore(saved)
}
