package agent_test

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestAFirecrackerWhoseProcessorsAnsweredLateIsNotSavedAgain(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	h.attach("vm", f)
	f.change(func() { f.patchError = errors.New("no answer from the vCPUs") })
	h.wantRefusal(1, "vCPUs", "checkpoint", "vm", "--firecracker", f.socket)
	f.change(func() { f.patchError = nil })
	h.KillServer()
	h.wantRefusal(1, "old registers", "checkpoint", "vm", "--firecracker", f.socket)
	if !f.isRunning() {
		t.Fatal("the VM was left paused")
	}
	h.volume("checkpoint", "vm", "--no-vm")
}

// The fake has no thread for its API, so it stands for a Firecracker that the agent cannot trace.
func TestTheOwnersPauseDuringACaptureIsKept(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	h.attach("vm", f)
	var pause *pending
	f.change(func() {
		f.duringCreate = func() {
			pause = h.beginCommand("pause", "vm")
			pause.endsWithin(moment)
		}
	})
	h.volume("checkpoint", "vm", "--firecracker", f.socket)
	f.change(func() { f.duringCreate = nil })
	w.check(pause.await())
	if f.isRunning() {
		t.Fatalf("the checkpoint has resumed a VM that its owner had paused")
	}
}
