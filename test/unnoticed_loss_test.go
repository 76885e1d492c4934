package test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/storetap"
)

// failingReads makes the store fail every GET of one object, while the key is set.
type failingReads struct{ key atomic.Pointer[string] }

func (f *failingReads) alter(r *http.Response) {
	if key := f.key.Load(); key != nil && r.Request.Method == http.MethodGet && strings.HasSuffix(r.Request.URL.Path, *key) {
		r.StatusCode = http.StatusInternalServerError
		setBody(r, []byte("<Error><Code>InternalError</Code></Error>"))
	}
}

// startWithFailingReads starts one node that has no scrub, and seldom scans the bucket. No read fails yet.
func startWithFailingReads(t *testing.T, shards int, tokenWindow time.Duration) (*world, *failingReads) {
	faults := &failingReads{}
	tap := &storetap.Tap{Reply: faults.alter}
	t.Cleanup(tap.Close)
	return enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: shards, Front: tap.Front, Configure: func(_ int, c *config.Node) {
		c.Collector = config.Collector{TokenWindow: tokenWindow, MarkRest: time.Hour, ReconcileRest: time.Hour, RetentionRest: time.Second}
	}})), faults
}

func TestAnExpiryNoticesADamagedHeadAndSparesTheCheckpointBefore(t *testing.T) {
	t.Parallel()
	w, _ := startWithFailingReads(t, 1, 5*time.Second)
	box := w.newSandbox(w.publish("", 1), 0)
	writer := w.openSandbox(w.host, box.Name, 0)
	w.cli(0, "gc", "pause")
	whole, err := writer.checkpoint(writer.opened, time.Second)
	w.check(err)
	head := writer.save(whole.Head)
	chain := w.chain(head.Id)
	writer.close()
	w.flipBitBeforeEnd(chain[len(chain)-1], 1)
	w.cli(0, "gc", "resume")
	eventually(w, "the checkpoint is gone, or the damage is known", func() bool {
		reply, err := w.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: head.Id})
		return err == nil && reply.Snapshot.Missing || len(w.sequencesOf(box)) == 1
	})
	if got := w.sequencesOf(box); !slices.Equal(got, []uint64{1, 2}) {
		t.Fatalf("the sandbox has the checkpoints %v, and only the first could be restored", got)
	}
}

func TestPruneGivesUpOnAnUnreadableCheckpointAfterANamedOne(t *testing.T) {
	t.Parallel()
	w, faults := startWithFailingReads(t, 1, time.Hour)
	box := w.newSandbox(w.publish("", 1), 0)
	writer := w.openSandbox(w.host, box.Name, 0)
	named := writer.save(writer.opened)
	chain := w.chain(writer.save(named.Head).Id)
	writer.close()
	w.cli(0, "name", "set", "kept:first", named.Id)
	faults.key.Store(&chain[len(chain)-1].Key)
	prune := []string{"prune", "--namespace", w.namespace(), "--older-than", "1ms", "--named"}
	eventually(w, "the checkpoint is due", func() bool { return strings.Contains(w.cli(0, append(prune, "--dry-run")...), named.Id) })
	w.wantText(w.cli(7, append(prune, "--yes")...), "cannot be read")
	w.expect(slices.Equal(w.sequencesOf(box), []uint64{1, 2}), "a checkpoint to go")
}
