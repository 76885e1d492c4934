package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

func TestASuspensionOnALostLayerLetsTheVMRunOn(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	lost := w.chainOf(h.checkpoint("vm"))[0]
	q := h.startQEMU("vm")
	store := w.cluster.File().Stores()[0]
	w.check(os.Remove(filepath.Join(store.Dir, store.Bucket, lost.Key)))
	if _, err := w.tidemark("fsck"); err == nil {
		t.Fatal("fsck has missed the loss")
	}

	ctx := w.within(2 * time.Minute)
	_, err := h.SuspendVolume(ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "vm"}})
	if err == nil || ctx.Err() != nil || !strings.Contains(err.Error(), "missing") {
		t.Fatalf("the suspension has ended with %v", err)
	}
	q.awaitRunning()
}
