package test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// recover runs the command, and names the nodes that do not run.
func (w *world) recover(flags ...string) string {
	w.Helper()
	return w.cli(0, w.recoverArgs(append(flags, "--yes")...)...)
}

func (w *world) recoverArgs(flags ...string) []string {
	args := append([]string{"recover"}, flags...)
	for _, node := range w.cluster.Nodes() {
		if !node.Running() {
			args = append(args, "--without", node.URL)
		}
	}
	return args
}

func TestRecover(t *testing.T) {
	play(t, 3, 1, []scenario{{"TwoNodesAreLost", twoNodesAreLost}})
}

func twoNodesAreLost(w *world) {
	kept := w.publish("", 3)
	w.wantText(w.recover(), "nothing was changed")
	w.wantText(w.cli(2, "force-start", "--yes"), "tidemark recover")
	survivor := w.killFollowers().URL
	w.waitUntilStalled(survivor)
	w.wantText(w.cli(1, "recover", "--yes"), "may still be running", "--without")
	w.wantText(w.cli(1, w.recoverArgs("--yes", "--without", survivor)...), survivor+" still answers")
	w.wantText(w.cli(1, w.recoverArgs("--yes", "--shard", "7")...), "no shard 7")
	w.wantText(w.cli(1, w.recoverArgs()...), "You vouch that", "nothing was changed")
	w.wantText(w.recover(), "shard 0: recovered from the bucket")
	w.restore(kept)
	w.expect(!w.collector(0).UncleanStop, w.collector(0))

	eventually(w, "the doubt ends with no operator", func() bool { return w.collector(0).Mode == api.ShardMode_SHARD_MODE_SERVING })
	time.Sleep(time.Second)
	w.expect(w.collector(0).Paused == "", w.collector(0))

	for _, node := range w.cluster.Nodes() {
		if node.URL != survivor {
			w.cli(0, "node", "remove", node.URL)
		}
	}
	w.wantText(w.cli(1, "status"), "shard 0 has 1 of its 3 copies")
}

// The claim is the last write that the bucket takes, and the node then crashes.
func TestARecoveryPausesWhateverFollows(t *testing.T) {
	t.Parallel()
	var down, lastWrite, recordsDown atomic.Bool
	serve := func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if down.Load() || recordsDown.Load() && strings.Contains(req.URL.Path, "/owners/") {
			http.Error(reply, "down", http.StatusServiceUnavailable)
			return
		}
		if req.Method == http.MethodPut && strings.HasSuffix(req.URL.Path, "/owners/0") && lastWrite.Swap(false) {
			recordsDown.Store(true)
		}
		store.ServeHTTP(reply, req)
	}
	w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Stores[0].URL = startTap(t, &storetap.Tap{Request: serve}, c.Stores[0].URL)
	}}))
	garbage := w.publish("", 1)
	silent := &api.TakeTicketRequest{Token: token(), Holder: w.register("silent", "first").ID()}
	ask(w, w.sdk.Raw().TakeTicket, silent)
	survivor := w.killFollowers()
	down.Store(true)
	survivor.Kill()
	w.start(survivor)
	w.waitUntilStalled(survivor.URL)
	w.wantText(w.cli(1, w.recoverArgs("--yes")...), "a recovery needs the bucket")
	lastWrite.Store(true)
	down.Store(false)
	w.recover()
	survivor.Kill()
	recordsDown.Store(false)
	w.restart(survivor)

	w.delete(garbage)
	w.expect(w.collector(0).Mode == api.ShardMode_SHARD_MODE_DOUBTING, w.collector(0))
	time.Sleep(time.Second)
	w.expect(w.stored(garbage.layers[0]), "a layer was deleted")

	// The ticket needs to answer only once.
	ask(w, w.sdk.Raw().ReturnTicket, &api.ReturnTicketRequest{Holder: silent.Holder, Enrolment: silent.Token})
	survivor.Kill()
	w.restart(survivor)
	w.waitUntilGone(garbage.layers...)
	w.expect(w.collector(0).Paused == "", w.collector(0))
}

// The dead node may have the only copy of a hold that was answered early, and whose holder has no ticket.
func TestARestartBesideADeadNodeWaitsAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, neverWaiting(t, local.Options{Nodes: 3, Shards: 1}))
	w.waitForStatus(0, "All is well")
	dead := w.cluster.Nodes()[2]
	dead.Kill()
	kept := w.publish("", 1)
	w.killAll()
	w.upgradeAtNextStart()
	for _, node := range w.cluster.Nodes()[:2] {
		w.start(node)
	}
	w.waitForStatus(1, "waiting for "+dead.URL, "start a node with an empty dir at the same url")

	w.check(os.RemoveAll(dead.Dir))
	w.restart(dead)
	w.restore(kept)
}

func TestUpRecoversALocalClusterFromItsStore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
		cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+filepath.Join(dir, "cluster", "cluster.json"), "TIDEMARK_STATE="+dir)
		cmd.Stderr = t.Output()
		output, err := cmd.Output()
		check(t, err)
		return strings.TrimSpace(string(output))
	}
	_, stop := up(t, filepath.Join(dir, "cluster"), "--port", "0")
	check(t, os.WriteFile(filepath.Join(dir, "disk"), []byte("the only copy"), 0o600))
	snapshot := run("push", "disk="+filepath.Join(dir, "disk"))
	stop()
	for _, node := range []string{"node1", "node2", "node3"} {
		check(t, os.Rename(filepath.Join(dir, "cluster", node), filepath.Join(dir, node)))
	}

	up(t, filepath.Join(dir, "cluster"), "--recover")
	run("restore", snapshot, filepath.Join(dir, "restored"))
	if got, err := os.ReadFile(filepath.Join(dir, "restored", "disk")); string(got) != "the only copy" {
		t.Errorf("the restored file has %q (%v)", got, err)
	}
}

func TestARecoveryRefusesADamagedLogAndChangesNothing(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	kept := w.publish("", 1)
	node := w.cluster.Nodes()[0]
	node.Kill()
	var part string
	w.check(filepath.WalkDir(w.store.Dir, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path, "/log/0/") {
			part = path
		}
		return err
	}))
	whole, err := os.ReadFile(part)
	w.check(errors.Join(err, os.Remove(part)))
	head, err := os.ReadFile(w.recordPath("0"))
	w.check(err)
	w.loseDisks(node)
	w.wantText(w.cli(1, "recover", "--yes"), filepath.Base(part), "it is missing", "nothing was changed")
	now, err := os.ReadFile(w.recordPath("0"))
	w.expect(err == nil && bytes.Equal(now, head), "the head to change")

	w.check(os.WriteFile(part, whole, 0o600))
	w.recover()
	w.restore(kept)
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
		return slices.ContainsFunc(status.Stalled, func(o cluster.Stall) bool { return len(o.Absent) == 2 })
	})
}

// goBackToOldDisks loses the logs, and salvages the copies of the disks. Only that loses what the bucket had.
func (w *world) goBackToOldDisks() {
	w.Helper()
	w.killAll()
	w.loseLogs()
	w.swapDirs(".old")
	w.salvageDisks(w.cluster.Nodes()...)
}

// loseLogs empties every shard's head, and removes the rest of its log.
func (w *world) loseLogs() {
	heads, _ := filepath.Glob(objectPath(w.store, "tidemark/*/owners/*"))
	for _, path := range heads {
		w.check(os.WriteFile(path, nil, 0o600))
	}
	objects, _ := filepath.Glob(objectPath(w.store, "tidemark/*/log/*/*/*"))
	for _, path := range objects {
		w.check(os.Remove(path))
	}
}

// salvageDisks salvages the cluster with some nodes' disks, and registers the test's host again.
func (w *world) salvageDisks(nodes ...*local.Process) {
	w.Helper()
	var flags []string
	for _, node := range nodes {
		flags = append(flags, "--disk", node.Dir)
	}
	localtest.Salvage(w, w.cluster, flags...)
	before, _ := ids.ParseHolder(w.host.ID())
	for _, h := range ask(w, w.sdk.Raw().ListHolders, &api.ListHoldersRequest{}).Holders {
		if id, _ := ids.ParseHolder(h.Id); id.Number == before.Number {
			w.host = w.register(h.Host, h.BootId)
		}
	}
}

func (w *world) resumeSalvaged() { w.cli(0, "gc", "resume", "--restored", "--yes") }
