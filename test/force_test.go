package test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

func TestForceStart(t *testing.T) {
	play(t, 3, 1, []scenario{{"TwoNodesAreLost", twoNodesAreLost}})
}

func twoNodesAreLost(w *world) {
	kept := w.publish("", 3)
	w.wantText(w.cli(1, "force-start", "--yes"), "nothing was changed")
	survivor := w.killFollowers().URL
	w.waitUntilStalled(survivor)
	w.wantText(w.cli(1, "force-start"), "starts from the log on "+survivor, "is lost for good", "nothing was changed")
	w.cli(0, "force-start", "--yes")
	w.restore(kept)
	claims, _ := filepath.Glob(objectPath(w.store, "tidemark/*/forced/0/*"))
	w.expect(len(claims) == 1, "the forced start has not claimed its number in the bucket")
	eventually(w, "deletion is paused", func() bool { return strings.Contains(w.collector(0).Paused, "forced") })

	w.wantText(w.cli(0, "gc", "resume"), "running")
	time.Sleep(time.Second)
	w.expect(w.collector(0).Paused == "", w.collector(0))

	for _, node := range w.cluster.Nodes() {
		if node.URL != survivor {
			w.cli(0, "node", "remove", node.URL)
		}
	}
	w.wantText(w.cli(1, "status"), "shard 0 has 1 of its 3 copies")
}

// The start is forced while the shard cannot reach its ownership record, and the node then crashes.
func TestAForcedStartPausesWhateverFollows(t *testing.T) {
	t.Parallel()
	var down, recordsDown atomic.Bool
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if down.Load() || recordsDown.Load() && strings.Contains(req.URL.Path, "/owners/") {
			http.Error(reply, "down", http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	garbage := w.publish("", 1)
	survivor := w.killFollowers()
	down.Store(true)
	survivor.Kill()
	w.start(survivor)
	w.waitUntilStalled(survivor.URL)
	w.wantText(w.cli(1, "force-start", "--yes"), "a forced start needs the first bucket")
	recordsDown.Store(true)
	down.Store(false)
	eventually(w, "the node has checked its bucket, and the start is forced", func() bool {
		return w.command(localtest.Binary(w), "force-start", "--yes").Run() == nil
	})
	survivor.Kill()
	recordsDown.Store(false)
	w.restart(survivor)

	w.delete(garbage)
	w.expect(strings.Contains(w.collector(0).Paused, "forced"), w.collector(0))
	time.Sleep(time.Second)
	w.expect(w.stored(garbage.layers[0]), "a layer was deleted")

	// One resume is enough.
	w.cli(0, "gc", "resume")
	survivor.Kill()
	w.restart(survivor)
	w.waitUntilGone(garbage.layers...)
	w.expect(w.collector(0).Paused == "", w.collector(0))
}

// Nothing skips the start gate, not even a restart of the process alone.
func TestARestartBesideADeadNodeWaitsAndSaysWhatToDo(t *testing.T) {
	play(t, 3, 1, []scenario{{"AnEmptyNodeTakesItsPlace", anEmptyNodeTakesItsPlace}})
}

func anEmptyNodeTakesItsPlace(w *world) {
	w.waitForStatus(0, "All is well")
	restarted := w.cluster.Nodes()[0]
	dead := w.cluster.Nodes()[2]
	dead.Kill()
	kept := w.publish("", 1)
	restarted.Kill()
	w.check(restarted.Start())
	w.waitForStatus(1, "waiting for "+dead.URL, "start a node with an empty dir at the same url")

	w.check(os.RemoveAll(dead.Dir))
	w.restart(dead)
	w.restore(kept)
	w.expect(!strings.Contains(w.collector(0).Paused, "forced"), w.collector(0))
}

// killFollowers returns the node that is left.
func (w *world) killFollowers() (survivor *local.Process) {
	leader := w.leaderOf(0)
	for _, node := range w.cluster.Nodes() {
		if node.URL == leader {
			survivor = node
		} else {
			node.Kill()
		}
	}
	return survivor
}

func (w *world) waitUntilStalled(survivor string) {
	eventually(w, "the shard is seen to wait for both", func() bool {
		status, _ := raft.StatusOf(w.ctx, nil, survivor)
		return slices.ContainsFunc(status.Stalled, func(o cluster.Override) bool { return len(o.Absent) == 2 })
	})
}
