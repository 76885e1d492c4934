package test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// rehearsalFile returns the configuration of a new cluster that names a node's real bucket.
func (w *world) rehearsalFile(node *local.Process) string {
	c, err := config.Load(node.Config)
	w.check(err)
	c.Dir = w.TempDir()
	c.Listen = "127.0.0.1:1"
	c.URL = "http://" + c.Listen
	c.Founders = []string{c.URL}
	path := filepath.Join(w.TempDir(), "rehearsal.toml")
	w.check(c.Save(path))
	return path
}

// A restore ends the cluster that has the bucket, so it is refused while that cluster runs, even if
// no shard is writing its ownership record.
func TestARestoreRefusesAClusterThatServesAfterACrash(t *testing.T) {
	t.Parallel()
	oneReplica := func(_ int, c *config.Node) { c.Replicas = 1 }
	w := enter(t, localtest.Start(t, local.Options{Nodes: 2, Shards: 2, Configure: oneReplica}))
	nodes := w.cluster.Nodes()
	node := nodes[slices.IndexFunc(nodes, func(p *local.Process) bool { return p.URL == w.leaderOf(0) })]
	w.expect(w.leaderOf(1) != node.URL, "one node that has both shards")
	parent := w.publishOnEveryShard()[0]
	backup := w.cli(0, "backup", "take")

	w.killAll()
	w.restart(node)
	confirmed := w.publish(parent.Head, 1)
	w.wantText(w.cli(1, w.salvageArgs(w.rehearsalFile(node), "--to", backup, "--yes")...), "its cluster is running")
	w.restore(confirmed)
}

func TestARestoreRefusesANodeThatHasNoMajority(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	backup := w.cli(0, "backup", "take")
	confirmed := w.publish("", 1)
	nodes := w.cluster.Nodes()
	nodes[1].Kill()
	nodes[2].Kill()
	for range 2 { // the second question replaces the first one's answer
		w.wantText(w.cli(1, w.salvageArgs(w.rehearsalFile(nodes[0]), "--to", backup, "--yes")...), nodes[0].URL+`" has just answered`)
	}
	w.start(nodes[1])
	w.start(nodes[2])
	w.restore(confirmed)
}

// A node that is frozen, or cut off from the bucket, answers no roll call. Its log has all that it has
// acknowledged, and it can do no harm when it wakes, even if it does not find out why.
func TestAClusterThatWakesDuringASalvageNeitherShipsNorDeletes(t *testing.T) {
	t.Parallel()
	w, store := startOwned(t, local.Options{Nodes: 1, Shards: 1, Configure: withoutLease})
	kept := w.publish("", 1)
	node := w.cluster.Nodes()[0]
	node.Freeze()
	w.killSalvageAt("waiting", localtest.SalvageFile(w, w.rehearsalFile(node), time.Hour))
	fence, err := os.ReadFile(w.recordPath("0"))
	w.check(err)

	store.deny(func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/restores/") })
	node.Thaw()
	w.expect(w.sdk.DeleteSnapshot(w.within(3*time.Second), kept.Id) != nil, "the old cluster to acknowledge a deletion")
	node.Kill()
	store.stop()
	now, err := os.ReadFile(w.recordPath("0"))
	w.expect(err == nil && string(now) == string(fence), "the old cluster to replace the fence")

	localtest.Salvage(w, w.cluster)
	w.host = w.register(t.Name(), "first")
	w.restore(kept)
}

// A rehearsal names the real bucket by mistake, and goes back in time while the real cluster is frozen.
func TestGoingBackUnderAFrozenClusterLosesNothingForGood(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	backup := w.cli(0, "backup", "take")
	kept := w.publish("", 1)
	node := w.cluster.Nodes()[0]
	node.Freeze()
	output, err := w.command(localtest.LabBinary(w), w.salvageArgs(w.rehearsalFile(node), "--to", backup, "--yes")...).CombinedOutput()
	w.expect(err == nil, string(output))
	w.wantText(string(output), "goes BACK")

	localtest.UndoSalvage(w, w.cluster, string(output))
	w.cli(0, "fsck")
	w.host = w.register(t.Name(), "first")
	w.restore(kept)
}

// A false 404 or a lost reply costs a restore only time, whichever of its requests it hits.
func TestARestoreOutlastsFalse404sAndLostReplies(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var fails func(r *http.Request) bool
	tap := &storetap.Tap{Reply: func(reply *http.Response) {
		mu.Lock()
		defer mu.Unlock()
		if fails == nil || reply.StatusCode != http.StatusOK || !fails(reply.Request) {
			return
		}
		reply.Body.Close()
		reply.StatusCode = http.StatusBadGateway
		text := ""
		if reply.Request.Method == http.MethodGet {
			reply.StatusCode = http.StatusNotFound
			text = "<Error><Code>NoSuchKey</Code></Error>"
		}
		reply.Header = http.Header{}
		reply.ContentLength = int64(len(text))
		reply.Body = io.NopCloser(strings.NewReader(text))
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Front: tap.Front}))
	backup := w.cli(0, "backup", "take")
	w.killAll()

	// Every other request for each of the repository's objects fails, and so does the first probe.
	seen := map[string]int{}
	mu.Lock()
	fails = func(r *http.Request) bool {
		kind := r.Method + r.URL.Path
		if strings.Contains(kind, "/probes/") {
			seen["probe"]++
			return seen["probe"] == 1
		}
		seen[kind]++
		return strings.Contains(kind, "/tidemark/tidemark/") && seen[kind]%2 == 1
	}
	mu.Unlock()
	w.wantText(w.cli(0, w.salvageArgs(w.rehearsalFile(w.cluster.Nodes()[0]), "--to", backup, "--yes")...), "now start the new nodes")
}

// undoPoint returns the time that the output of a salvage gives for undoing it.
func (w *world) undoPoint(output string) string {
	w.Helper()
	_, rest, found := strings.Cut(output, "salvage again with --to ")
	w.expect(found, output)
	return strings.Fields(rest)[0]
}

// A salvage cannot see a cluster that is silent. So until deletion is resumed, another can bring back
// all that the old cluster had confirmed.
func TestASalvageOverASilentClusterCanBeUndone(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	kept := w.publishOnEveryShard()
	backup := w.cli(0, "backup", "take")
	kept = append(kept, w.publish(kept[0].Head, 2), w.publish("", 1))
	held := w.publish("", 1)
	hold := w.pin(held.Id)
	w.delete(held)

	undo := w.undoPoint(localtest.Salvage(w, w.cluster, "--to", backup))
	w.wantText(w.cli(0, "backup", "list", "--config", w.cluster.Nodes()[0].Config), undo)
	w.cli(0, "fsck")
	w.host = w.register("rehearsal", "first")
	rehearsal := w.host
	w.publish("", 1)
	w.delete(kept[1])
	w.cli(0, "gc", "accept-loss", "--yes")
	outlastTheWait()
	w.killAll()
	w.copyDirs(".undone")

	w.restoreFrom(undo)
	w.cli(0, "fsck")
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.host = w.register(t.Name(), "first")
	w.waitForMarks()
	for _, s := range kept {
		w.restore(s)
	}
	w.check(readAll(w.ctx, hold))
	w.cli(0, "backup", "take")
	eventually(w, "fsck passes", func() bool { return w.command(localtest.Binary(w), "fsck").Run() == nil })

	// Nothing of the undone cluster passes for this one's.
	_, err := w.sdk.Raw().Heartbeat(w.ctx, &api.HeartbeatRequest{Holder: rehearsal.ID()})
	w.wantError(err, api.NotFound)
	w.killAll()
	w.swapDirs(".undone")
	w.wantText(w.cli(1, "serve", "--config", w.cluster.Nodes()[0].Config), "must stay off")
}

func (w *world) setShards(n int) {
	for _, node := range w.cluster.Nodes() {
		w.reconfigure(node, func(c *config.Node) { c.Shards = n })
	}
}

// awaitShards waits until there are so many shards, and each owns the bucket.
func (w *world) awaitShards(n int) {
	eventually(w, "all shards exist", func() bool { return len(w.topology().Leaders) == n })
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_OWNER)
}

// Nobody would ever delete the objects of a shard that only the undone cluster had.
func TestASalvageWithMoreShardsCanBeUndone(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	backup := w.cli(0, "backup", "take")
	kept := w.publishOnEveryShard()
	w.setShards(3)
	undo := w.undoPoint(localtest.Salvage(w, w.cluster, "--to", backup))
	w.awaitShards(3)
	w.killAll()

	w.setShards(2)
	w.wantText(w.cli(2, w.salvageArgs(w.cluster.Nodes()[0].Config, "--to", undo, "--yes")...), "at least 3")
	w.setShards(3)
	w.restoreFrom(undo)
	w.cli(0, "fsck")
	w.cli(0, "gc", "resume", "--restored", "--yes")
	w.host = w.register(t.Name(), "first")
	for _, s := range kept {
		w.restore(s)
	}
}
