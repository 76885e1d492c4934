package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (w *world) segmentFiles(shard string) []string {
	found, err := filepath.Glob(objectPath(w.store, "tidemark/*/log/"+shard+"/*/*.segment"))
	w.check(err)
	return found
}

// A copy lists the bucket first, so the heads that it then reads name segments which it lacks.
func TestACopyOfABusyBucketReachesTheTimeOfItsBackup(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	w.publishOnEveryShard()
	then := w.cli(0, "backup", "take")
	listed := w.segmentFiles("*")
	for shard, name := range []string{"0", "1"} {
		for before := len(w.segmentFiles(name)); len(w.segmentFiles(name)) == before; {
			w.publishOn(shard, "")
		}
		w.publishOn(shard, "")
	}
	w.killAll()
	for _, segment := range w.segmentFiles("*") {
		if !slices.Contains(listed, segment) {
			w.check(os.Remove(segment))
		}
	}
	w.wantText(w.salvageAccount("--to", then), "Shard 0 goes BACK to "+then+".", "Shard 1 goes BACK to "+then+".")
}

func TestASalvageTakesNoDamagedLogThatIsBehindItsOwnDisk(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	node := w.cluster.Nodes()[0]
	w.publish("", 1)
	w.cli(0, "backup", "take")
	kept := w.publishMany(3)
	node.Kill()
	head := w.recordPath("0")
	w.check(os.Remove(head))
	w.wantText(w.salvageAccount(), "give --disk", "nothing was changed")
	w.check(os.RemoveAll(strings.Replace(head, "/owners/", "/log/", 1)))
	w.wantText(w.salvageAccount("--give-up-shard", "0"), "give --disk", "nothing was changed")
	w.salvageDisks(node)
	for _, s := range kept {
		w.restore(s)
	}
}

func TestASilentHostIsStillReportedAfterASalvage(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Configure: quickSuspicion}))
	beatOnce := func(host string) {
		registered := ask(w, w.sdk.Raw().RegisterHost, &api.RegisterHostRequest{Host: host, BootId: "boot"})
		ask(w, w.sdk.Raw().Heartbeat, &api.HeartbeatRequest{Holder: registered.Holder})
	}
	beatOnce("before-the-time")
	then := w.cli(0, "backup", "take")
	beatOnce("after-the-time")
	w.publish("", 1) // This ships the heartbeat.
	w.restoreFrom(then)
	eventually(w, "both hosts are suspects", func() bool {
		suspects := w.cli(0, "holders", "--suspects")
		return strings.Contains(suspects, "before-the-time") && strings.Contains(suspects, "after-the-time")
	})
}

func TestARecoveryGivesTheLogANewBase(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 3, 1, time.Hour))
	kept := w.publish("", 1)
	w.cli(0, "backup", "take")
	baseIndex := func() uint64 {
		return ask(w, w.sdk.Raw().GetCollector, &api.GetCollectorRequest{}).Ownership.GetLog().GetBaseIndex()
	}
	before := baseIndex()
	w.killFollowers()
	w.recover()
	w.restore(kept)
	eventually(w, "the log needs no object from before the recovery", func() bool { return baseIndex() > before })
}
