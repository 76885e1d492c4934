package agent_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
)

// A call may wait for the agent while the sandbox is saved elsewhere. If the volume began only when the
// agent got to it, its checkpoints would count as newer than that snapshot, and displace it.
func TestAVolumeBeginsWhenItIsAskedFor(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	older := w.push(files{"disk": noise(page)})
	calls := map[string]func() error{
		"opened": func() error {
			_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "opened", Snapshot: older, Token: "any"})
			return err
		},
		"created": func() error {
			_, err := h.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: "created", Files: map[string]int64{"disk": page}, Token: "any"})
			return err
		},
	}
	for name, call := range calls {
		server := int(h.Status().ServerPid)
		w.check(syscall.Kill(server, syscall.SIGSTOP))
		t.Cleanup(func() { _ = syscall.Kill(server, syscall.SIGCONT) })
		pending := w.begin("the call", func() ([]byte, error) { return nil, call() })
		pending.wantWaiting()
		newer, _, err := w.sdk.Snapshot(w.ctx, w.push(files{"disk": noise(page)}))
		w.check(err)
		time.Sleep(20 * time.Millisecond)
		w.check(syscall.Kill(server, syscall.SIGCONT))
		w.check(pending.await())
		w.check(call()) // a repeat has a later time, and is a repeat all the same

		stale, _, err := w.sdk.Snapshot(w.ctx, h.checkpoint(name))
		w.check(err)
		if late := stale.BeganUnixMs - newer.CreatedUnixMs; late >= 0 {
			t.Errorf("the volume that was %s began %d ms after a snapshot that was published while it waited", name, late)
		}
	}
}
