package agent_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestAFirecrackerWhoseProcessorsAnsweredLateIsNotSavedAgain(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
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
	bug := knownbug.Open(t, "pause-during-a-capture")
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	f.change(func() { f.beforePause = func() { f.state = "Paused" } }) // the owner's request comes just before the agent's
	h.volume("checkpoint", "vm", "--firecracker", f.socket)
	if f.isRunning() {
		bug.Fatalf("the checkpoint has resumed a VM that its owner had paused")
	}
}
