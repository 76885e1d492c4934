package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/engine/raft"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// rememberFile returns the function that puts a file back as it is now.
func (w *world) rememberFile(path string) (putBack func()) {
	data, err := os.ReadFile(path)
	w.check(err)
	return func() { w.check(os.WriteFile(path, data, 0o600)) }
}

func TestAHeadThatLacksOnlyTheLastPublishDoesNotReplaceTheLastDisk(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{config.WaitOthers, config.WaitAlways} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			w := enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: 1, Configure: func(_ int, c *config.Node) { c.WaitForStore = setting }}))
			w.waitForStatus(0, "All is well")
			draft := w.add("", randomLayers(1)...)
			rollBack := localtest.KeepHead(w, w.cluster, 0)
			snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
			w.check(err)
			survivor := w.killFollowers()
			survivor.Kill()
			putRight := localtest.KeepHead(w, w.cluster, 0)
			rollBack()
			w.start(survivor)
			w.wantText(w.cli(1, w.recoverArgs("--yes")...), "has been rolled back", "nothing was changed")

			putRight()
			w.recover()
			w.restore(saved{snapshot, draft.Layers()})
		})
	}
}

func TestAShardThatHasLostItsMarkTooIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	kept := w.publish("", 1)
	w.cli(0, "backup", "take")
	node.Kill()
	head := w.recordPath("0")
	w.check(os.Remove(head))
	w.check(os.Remove(strings.Replace(head, "/owners/", "/served/", 1)))
	w.loseDisks(node)
	eventually(w, "the shard waits, or has a new head", func() bool {
		status, _ := raft.StatusOf(w.ctx, nil, node.URL)
		_, err := os.Stat(head)
		return err == nil || strings.Contains(fmt.Sprint(status), "has served before")
	})
	_, err := os.Stat(head)
	w.expect(err != nil, "an empty shard to take the lost one's place")
	w.wantText(w.cli(1, "recover", "--yes"), "salvage")
	w.salvageDisks()
	w.restore(kept)
}

func TestALogThatIsBehindAnotherBucketsRecordIsNotTakenForWhole(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Stores: 2}))
	node := w.cluster.Nodes()[0]
	w.publish("", 1)
	rollBack := localtest.KeepHead(w, w.cluster, 0)
	kept := w.publish("", 1)
	node.Stop() // The final record goes to every bucket.
	putRight := localtest.KeepHead(w, w.cluster, 0)
	rollBack()

	w.wantText(w.salvageAccount(), "give --disk", "nothing was changed")
	w.check(os.RemoveAll(node.Dir))
	account := w.salvageAccount()
	w.wantText(account, "Shard 0 goes BACK", "store 1 is a copy or has been rolled back", "tidemark holders")
	w.loseDisks(node)
	w.wantText(w.cli(1, "recover", "--yes", "--timeout", "1m"), "store 1 is a copy or has been rolled back", "nothing was changed")

	putRight()
	w.recover()
	w.restore(kept)
}

func TestASalvageToATimeTellsOfLaterDamageOnEveryShard(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	w.publishOnEveryShard()
	then := w.cli(0, "backup", "take")
	segments := func() int {
		found, err := filepath.Glob(objectPath(w.store, "tidemark/*/log/1/*/*.segment"))
		w.check(err)
		return len(found)
	}
	for before := segments(); segments() == before; { // so that the rows of that time can be read without the head
		w.publishOn(1, "")
	}
	w.killAll()
	const warning = "Shard 1 may lack the last opens"
	whole := w.salvageAccount("--to", then)
	w.expect(!strings.Contains(whole, warning), whole)
	w.check(os.Remove(w.recordPath("1")))
	w.wantText(w.salvageAccount("--to", then), "Shard 1 goes BACK to "+then+".", "owners/1", warning)
}

// salvageAccount returns what a salvage says before it asks. It gets no answer, and so changes nothing.
func (w *world) salvageAccount(flags ...string) string {
	args := w.salvageArgs(w.cluster.Nodes()[0].Config, flags...)
	said, err := w.command(localtest.BinaryFor(w, args), args...).CombinedOutput()
	w.expect(err != nil, "a salvage that nobody has confirmed")
	return string(said)
}
