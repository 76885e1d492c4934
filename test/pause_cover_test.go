package test

import (
	"bufio"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestAPauseCoversTheShardsThatWereAddedWhileItWaited(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 3, Shards: 1})
	nodes := w.cluster.Nodes()
	nodes[1].Kill()
	nodes[2].Kill()
	pause := w.command(localtest.Binary(w), "gc", "pause", "--timeout", "0")
	says, err := pause.StderrPipe()
	w.check(err)
	w.check(pause.Start())
	_, err = bufio.NewReader(says).ReadString('\n') // It has counted the shards, and says that it waits.
	w.check(err)
	w.check(pause.Process.Signal(unix.SIGSTOP))

	nodes[0].Kill()
	w.setShards(3)
	w.startAll()
	w.awaitShards(3)
	w.check(pause.Process.Signal(unix.SIGCONT))
	w.check(pause.Wait())
	for shard := range 3 {
		w.expect(w.collector(shard).Paused != "", "a shard that goes on deleting")
	}
}

// Nothing says that a salvage has lost the newest hosts, so deletion waits even if no ticket is known.
func TestDeletionWaitsForTheHostsThatASalvageMayHaveLost(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 2, Configure: func(_ int, c *config.Node) { c.Hosts.WaitAfterSalvage = time.Hour }})
	w.restoreFrom(w.cli(0, "backup", "take"))
	w.cli(0, "fsck")
	for shard := range uint32(2) {
		_, err := w.sdk.Raw().ResumeCollector(w.within(3*time.Second), &api.ResumeCollectorRequest{Shard: shard, Restored: true})
		w.wantError(err, api.Unavailable)
	}
	w.cli(0, "gc", "resume", "--restored", "--yes", "--abandon-volumes")
}

func TestDeletionWaitsForALostHostThatStaysAway(t *testing.T) {
	t.Parallel()
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	s := w.publish("", 1)
	loseTheEnd := localtest.KeepHead(w, w.cluster, 0)
	journal := w.openJournal(w.sdk, filepath.Join(w.TempDir(), "journal"))
	newest := w.register("newest", "boot").Journalled(journal, "vm")
	w.check(newest.TakeTicket(w.ctx))
	w.check(failure(newest.Pin(w.ctx, s.Id)))
	w.check(journal.Close()) // From here on, the host is cut off.
	w.killAll()
	loseTheEnd()
	localtest.Salvage(w, w.cluster)
	w.cli(0, "fsck")
	resume := &api.ResumeCollectorRequest{Restored: true}
	w.wantError(failure(w.sdk.Raw().ResumeCollector(w.within(5*time.Second), resume)), api.Unavailable)
	w.check(w.sdk.Fence(w.ctx, w.register("newest", "boot").ID(), "it will not come back"))
	ask(w, w.sdk.Raw().ResumeCollector, resume)
}
