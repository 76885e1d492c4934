package agent_test

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestASuspensionKeepsNoVMPausedThroughAnOutage(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	suspend := func() ([]byte, error) {
		_, err := h.SuspendVolume(w.ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "vm"}})
		return nil, err
	}
	w.cutBucket(true)
	_, err := suspend()
	w.wantError("the suspension", err, api.Unavailable)
	q.awaitRunning()

	repeat := w.begin("the repeat", suspend)
	repeat.wantWaiting()
	var status struct{ Running bool }
	w.check(q.Run("query-status", nil, &status))
	if !status.Running {
		t.Error("the repeat has paused the VM again")
	}
	w.cutBucket(false)
	for err = repeat.await(); errors.Is(err, api.Unavailable) && w.ctx.Err() == nil; {
		_, err = suspend()
	}
	w.check(err)
	w.awaitNoListener(q.events)
}
