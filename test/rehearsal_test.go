package test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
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
	w.wantText(w.cli(1, "backup", "restore", backup, "--config", w.rehearsalFile(node), "--yes"), "its cluster is running")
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
		w.wantText(w.cli(1, "backup", "restore", backup, "--config", w.rehearsalFile(nodes[0]), "--yes"), nodes[0].URL+`" has just answered`)
	}
	w.start(nodes[1])
	w.start(nodes[2])
	w.restore(confirmed)
}

// A node that is frozen, or cut off from the bucket, answers no roll call.
func TestARestoreRefusesAClusterThatIsFrozen(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	backup := w.cli(0, "backup", "take")
	w.publish("", 1)
	node := w.cluster.Nodes()[0]
	node.Freeze()
	err := w.command(localtest.Binary(w), "backup", "restore", backup, "--config", w.rehearsalFile(node), "--yes").Run()
	node.Kill()
	if err == nil {
		t.Error("the restore has ended a cluster that had a snapshot which the backup lacks")
	}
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
	w.wantText(w.cli(0, "backup", "restore", backup, "--config", w.rehearsalFile(w.cluster.Nodes()[0]), "--yes", "--discard-logs"), "now start the new nodes")
}

// A restore cannot see a cluster that is silent. So until deletion is resumed, the runbook can give
// the repository back to that cluster, with all that it had confirmed.
func TestARestoreOverASilentClusterCanBeUndone(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	kept := w.publishOnEveryShard()
	backup := w.cli(0, "backup", "take")
	kept = append(kept, w.publish(kept[0].Head, 2), w.publish("", 1))
	held := w.publish("", 1)
	hold := w.pin(held.Id)
	w.delete(held)
	original := w.host
	w.killAll()
	w.copyDirs(".old")

	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.host = w.register("rehearsal", "first")
	w.publish("", 1)
	w.delete(kept[1])
	w.cli(0, "gc", "accept-loss", "--yes")
	outlastTheWait()
	w.withdrawRestore()

	w.swapDirs(".old")
	w.startAll()
	w.waitForOwnership(api.OwnershipState_OWNERSHIP_STATE_FOREIGN)
	w.recover("--from-disks")
	w.cli(0, "fsck")
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume")
	w.host = original
	for _, s := range kept {
		w.restore(s)
	}
	w.check(readAll(w.ctx, hold))
	w.cli(0, "backup", "take")
	eventually(w, "fsck passes", func() bool { return w.command(localtest.Binary(w), "fsck").Run() == nil })
}

// withdrawRestore turns the first restored cluster off, and deletes the object that gave it the repository.
func (w *world) withdrawRestore() {
	w.killAll()
	restores, err := filepath.Glob(objectPath(w.store, "tidemark/*/restores/1.json"))
	w.expect(err == nil && len(restores) == 1, restores)
	w.check(os.Remove(restores[0]))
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

// The record of a shard that only the undone cluster had does not make it a shard of the old one.
func TestARestoreWithMoreShardsCanBeUndone(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string]int{"TheOldNumber": 2, "TheNewNumber": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
			backup := w.cli(0, "backup", "take")
			kept := w.publishOnEveryShard()
			w.killAll()
			w.copyDirs(".old")
			w.setShards(3)
			w.restoreFrom(backup)
			w.awaitShards(3)
			w.withdrawRestore()

			w.swapDirs(".old")
			w.setShards(shards)
			w.check(w.cluster.Nodes()[0].Start())
			eventually(w, "the old shards have found the new cluster's records", func() bool {
				status, _ := w.sdk.Raw().GetStatus(w.within(5*time.Second), &api.GetStatusRequest{})
				return len(status.GetShards()) == shards && !slices.ContainsFunc(status.Shards[:2], func(s *api.ShardStatus) bool {
					return s.Collector.GetOwnership().GetState() != api.OwnershipState_OWNERSHIP_STATE_FOREIGN
				})
			})
			w.recover("--from-disks")
			w.cli(0, "fsck", "--timeout", "1m")
			w.cli(0, "gc", "resume")
			for _, s := range kept {
				w.restore(s)
			}
		})
	}
}

// The second restore has the number of the first, whose records are in the bucket.
func TestARestoreCanFollowOneThatWasUndone(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2})
	kept := w.publishOnEveryShard()
	backup := w.cli(0, "backup", "take")
	w.restoreFrom(backup)
	w.cli(0, "fsck")
	w.withdrawRestore()

	w.restoreFrom(backup)
	w.cli(0, "fsck", "--timeout", "1m")
	w.host = w.register("later", "first")
	for _, s := range kept {
		w.restore(s)
	}
}

// A restore after an undo has the same generation as the undone one, and must share nothing else with it.
func TestNothingOfAnUndoneRestorePassesForTheNextOnes(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	node := w.cluster.Nodes()[0]
	backup := w.cli(0, "backup", "take")
	w.restoreFrom(backup)
	w.cli(0, "fsck")
	holder := w.register("undone", "first")
	undone := w.cli(0, "backup", "take")
	binary := localtest.BinaryFor(w, []string{"--config", node.Config})
	wantNote := func(when string) {
		out, err := exec.CommandContext(w.ctx, binary, "backup", "list", "--config", node.Config).CombinedOutput()
		w.check(err)
		if !strings.Contains(string(out), undone+" is of a cluster whose restore was undone") {
			t.Errorf("%s, backup list says %s", when, out)
		}
	}
	w.withdrawRestore()
	w.copyDirs(".undone")
	wantNote("after the undo")

	w.restoreFrom(backup)
	w.cli(0, "fsck", "--timeout", "1m")
	w.cli(0, "backup", "take")
	wantNote("after the next restore")
	if _, err := w.sdk.Raw().Heartbeat(w.ctx, &api.HeartbeatRequest{Holder: holder.ID()}); !errors.Is(err, api.NotFound) {
		t.Errorf("the heartbeat of the undone cluster's holder gave %v", err)
	}

	w.killAll()
	w.swapDirs(".undone")
	out, _ := exec.CommandContext(w.within(30*time.Second), binary, "serve", "--config", node.Config).CombinedOutput()
	if !strings.Contains(string(out), "must stay off") {
		t.Errorf("a node with the undone cluster's disks was not refused: %s", out)
	}
}
