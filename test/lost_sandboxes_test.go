package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func (w *world) loseTopLayer(s *api.Snapshot) {
	w.Helper()
	key := w.jq(`[.. | .key? | strings | select(endswith("`+s.Head+`"))][0]`, "layer", s.Head)
	w.check(os.Remove(objectPath(w.store, key)))
}

// awaitExpiries returns once the only shard has deleted the snapshots that have expired by now.
func (w *world) awaitExpiries() {
	w.Helper()
	last := w.checkpointWith(time.Second, nil)
	eventually(w, "a snapshot has expired", func() bool {
		_, err := w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: last.Id})
		return err != nil
	})
}

func TestASandboxWithALostHeadIsNamedAndKeepsItsCheckpoints(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, 5*time.Second))
	box := w.newSandbox(w.publish("", 1), 0)
	writer := w.openSandbox(w.host, box.Name, 0)
	w.cli(0, "gc", "pause")
	whole, err := writer.checkpoint(writer.opened, time.Second)
	w.check(err)
	w.loseTopLayer(writer.save(whole.Head))
	writer.close()
	wantSequences := func(want ...uint64) {
		t.Helper()
		w.awaitExpiries()
		if got := w.sequencesOf(box); !slices.Equal(got, want) {
			t.Fatalf("the sandbox has the checkpoints %v, and not %v", got, want)
		}
	}

	w.cli(5, "fsck")
	w.cli(0, "gc", "resume", "--alarm", "--yes")
	wantSequences(1, 2)

	said, err := w.command(localtest.Binary(w), "gc", "accept-loss", "--yes").CombinedOutput()
	w.check(err)
	w.wantText(string(said), box.Name)
	w.cli(0, "gc", "resume")
	wantSequences(1)
	w.waitForStatus(1, box.Name)

	w.cli(0, "sandbox", "rollback", box.Name, "1")
	w.cli(0, "fsck")
	w.waitForStatus(0, "All is well")
	eventually(w, "the old checkpoint has expired", func() bool { return slices.Equal(w.sequencesOf(box), []uint64{3}) })
}

func TestAForkOfASandboxWithALostBaseIsRefused(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, time.Hour))
	template := w.publish("", 1)
	boxes := []*api.Sandbox{w.newSandbox(template, 0), w.newSandbox(template, 1)}
	w.loseTopLayer(template.Snapshot)
	w.cli(5, "fsck")
	w.cli(0, "gc", "accept-loss", "--yes")
	w.cli(0, "gc", "resume")
	for _, box := range boxes {
		_, err := w.sdk.CreateSandbox(w.within(timeout), box.Name+"-fork", client.SandboxOptions{Source: box.Id})
		w.wantError(err, api.LayerCondemned)
		w.waitForStatus(1, box.Name)
		w.deleteSandbox(box.Name)
	}
	w.waitForStatus(0, "All is well")
}
