package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

func TestAShardThatHasLostItsHeadAndItsDisksIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publish("", 1)
	node.Kill()
	head, aside := w.recordPath("0"), filepath.Join(t.TempDir(), "head")
	w.check(os.Rename(head, aside))
	w.check(os.RemoveAll(node.Dir))
	w.check(node.Start())
	eventually(w, "the shard waits, or has a new head", func() bool {
		status, _ := raft.StatusOf(w.ctx, nil, node.URL)
		_, err := os.Stat(head)
		return err == nil || strings.Contains(fmt.Sprint(status), "has served before")
	})
	_, err := os.Stat(head)
	w.expect(err != nil, "an empty shard to take the lost one's place")
	w.wantText(w.cli(1, "recover", "--yes"), "owners/0", "it is missing", "salvage")

	w.check(os.Rename(aside, head))
	w.recover()
	w.restore(kept)
}

func TestADamagedHeadIsNamedAndTheDisksCanGoOnBesideADeadNode(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	w.waitForStatus(0, "All is well")
	kept := w.publish("", 1)
	w.killAll()
	w.check(os.Truncate(w.recordPath("0"), 100))
	for _, node := range w.cluster.Nodes()[:2] {
		w.start(node)
	}
	w.wantText(w.cli(1, w.recoverArgs("--yes")...), "owners/0", "damaged or cut short", "tidemark salvage")
	w.salvageDisks(w.cluster.Nodes()[:2]...)
	w.restore(kept)
}

func TestAnOldHeadDoesNotReplaceTheLastDisk(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	w.waitForStatus(0, "All is well")
	garbage := w.publish("", 1)
	rollBack := localtest.KeepHead(w, w.cluster, 0)
	kept := w.publish("", 1)
	w.delete(garbage)
	w.waitUntilGone(garbage.layers...) // That shows that a later head has been confirmed.
	survivor := w.killFollowers()
	survivor.Kill()
	putRight := localtest.KeepHead(w, w.cluster, 0)
	rollBack()
	w.start(survivor)
	w.wantText(w.cli(1, w.recoverArgs("--yes")...), "has been rolled back", "nothing was changed")

	putRight()
	w.recover()
	w.restore(kept)
}

func TestADatabaseIsNotGivenAnEmptyShardForOneWhoseHeadIsLost(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Engine: config.EnginePostgres}))
	node := w.cluster.Nodes()[0]
	w.publishOnEveryShard()
	node.Kill()
	w.execSQL("DROP SCHEMA tidemark CASCADE")
	w.check(os.Remove(w.recordPath("0")))
	w.wantText(w.cli(1, "recover", "--config", node.Config, "--yes"), "shard 0", "no log")
	w.wantText(w.cli(1, "serve", "--config", node.Config), "shard 0 has served before")
}

// The operator loads a new database, and then finds that the old one works after all.
func TestTheOldDatabaseCanBeRecoveredAfterAnotherWasLoaded(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Engine: config.EnginePostgres}))
	node := w.cluster.Nodes()[0]
	kept := w.publish("", 1)
	node.Kill()
	w.execSQL("CREATE DATABASE other")
	other, err := config.Load(node.Config)
	w.check(err)
	other.Postgres.URL += "&dbname=other"
	file := filepath.Join(t.TempDir(), "other.toml")
	w.check(other.Save(file))
	w.cli(0, "recover", "--config", file, "--yes")

	w.check(node.Start())
	w.wantText(w.cli(0, "recover", "--config", node.Config, "--yes"), "shard 0: recovered")
	w.restore(kept)
	w.restore(w.publish("", 1))
}

func TestAnOldDatabaseDiscardsNoLogThatIsWhole(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Engine: config.EnginePostgres}))
	w.publish("", 1)
	w.execSQL("CREATE TABLE dump AS TABLE tidemark.rows_0")
	kept := w.publish("", 1)
	w.execSQL("BEGIN", "UPDATE tidemark.shards SET token = 0", "TRUNCATE tidemark.rows_0", "INSERT INTO tidemark.rows_0 TABLE dump", "COMMIT")
	eventually(w, "the shard has stopped", func() bool { return w.collector(0).Ownership.State == api.OwnershipState_OWNERSHIP_STATE_FOREIGN })
	w.wantText(w.cli(1, "recover", "--yes"), "--config")
	w.cli(0, "recover", "--config", w.cluster.Nodes()[0].Config, "--yes")
	w.restore(kept)
}

func TestFsckFindsThatALogCannotBeLoaded(t *testing.T) {
	t.Parallel()
	var refusesBases atomic.Bool
	tap := &storetap.Tap{Request: func(reply http.ResponseWriter, req *http.Request, store http.Handler) {
		if refusesBases.Load() && req.Method == http.MethodPut && strings.Contains(req.URL.Path, ".part0") {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		store.ServeHTTP(reply, req)
	}}
	t.Cleanup(tap.Close)
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: tap.Front}))
	kept := w.publish("", 1)
	w.cli(0, "fsck")
	parts, _ := filepath.Glob(objectPath(w.store, "tidemark/*/log/0/*/*.part0"))
	w.expect(len(parts) == 1, parts)
	refusesBases.Store(true)
	w.check(os.Remove(parts[0]))
	w.wantText(w.cli(5, "fsck"), filepath.Base(parts[0]), "it is missing")
	w.wantText(w.cli(1, "status"), filepath.Base(parts[0]), "it is missing")

	refusesBases.Store(false)
	eventually(w, "a new base has mended the log", func() bool { return w.collector(0).Ownership.Problem == nil })
	w.cli(0, "fsck")
	node := w.cluster.Nodes()[0]
	node.Kill()
	w.check(os.RemoveAll(node.Dir))
	w.start(node)
	w.recover()
	w.restore(kept)
}

func TestNodesAtNewAddressesRecoverWithTheOldFounders(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	kept := w.publish("", 1)
	old := w.cluster.Nodes()[0]
	old.Kill()
	node, err := w.cluster.AddNode()
	w.check(err)

	mistaken, err := config.Load(node.Config)
	w.check(err)
	node.Kill()
	mistaken.Dir, mistaken.Founders = t.TempDir(), []string{node.URL}
	file := filepath.Join(t.TempDir(), "mistaken.toml")
	w.check(mistaken.Save(file))
	w.wantText(w.cli(1, "serve", "--config", file), old.URL, "recover", "even if they are gone")

	w.start(node)
	w.recover("--node", node.URL)
	w.wantText(w.cli(0, "snapshot", "get", kept.Id, "--node", node.URL), kept.Id)
}
