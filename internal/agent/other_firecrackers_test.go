package agent_test

import (
	"os"
	"strings"
	"testing"
)

func TestAToolThatReadsAVMsStateDoesNotHideItsFirecracker(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.runStandIn(false)
	h.open("fork", h.listed("vm").Snapshot) // so that its mapping of the memory does not show the VM
	h.playFirecracker("vm", "read:state")
	for _, server := range []string{"the same server", "the next server"} {
		if output, _ := w.tidemark(h.command("close", "vm")...); !strings.Contains(output, "its Firecracker is running") {
			t.Fatalf("%s has answered a close with %q", server, output)
		}
		h.KillServer()
	}
}

func TestAVMMayShareAReadOnlyFileOfAnotherVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("root", w.push(files{"disk": noise(page)}))
	h.open("vm", w.push(files{"memory": noise(standInMemory), "state": noise(100)}))
	shared, err := os.Open(h.Path("root", "disk"))
	w.check(err)
	defer shared.Close()
	f := h.launchStandIn(shared)
	_, err = f.attach("vm", "")
	w.check(err)
	w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", f.where.Socket))
}
