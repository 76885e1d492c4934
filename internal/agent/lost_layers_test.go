package agent_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// loseSandboxHead returns a host whose cache has the only copy of what its volume "vm" has saved in a sandbox.
func loseSandboxHead(t *testing.T) (host, files) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(4 * page)}
	h.create("vm", map[string]int64{"disk": 4 * page})
	w.check(os.WriteFile(h.Path("vm", "disk"), content["disk"], 0))
	head := h.volume("checkpoint", "vm", "--save-as", "ml/box")
	w.check(os.Remove(w.objectOf(w.chainOf(head)[0])))
	if _, err := w.tidemark("fsck"); err == nil {
		t.Fatal("fsck has missed the loss")
	}
	return h, content
}

func TestAVolumeStaysOpenIfItsSandboxsHeadIsLost(t *testing.T) {
	h, content := loseSandboxHead(t)
	w := h.w
	w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	w.run("gc", "accept-loss", "--yes")
	w.wantError("a close once the loss is accepted", h.closeIfSaved("vm"), api.UnsavedWrites)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--save-as", "ml/new"), content)
	w.check(h.closeIfSaved("vm"))
}

func TestARebootKeepsAVolumeIfItsSandboxsHeadIsLost(t *testing.T) {
	h, _ := loseSandboxHead(t)
	h.KillAll()
	h.boot(recoveredCard)
	h.w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
}

// The node finds no fault by itself, because the object is there with its size.
func TestACheckpointFailsOnAnAncestorThatItHasFoundUnreadable(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	h.open("vm", template)
	w.check(os.WriteFile(h.Path("vm", "disk"), content["disk"], 0))
	h.checkpoint("vm") // the host now has the template's sums too
	path := w.objectOf(w.chainOf(template)[0])
	object, err := os.ReadFile(path)
	w.check(errors.Join(err, os.WriteFile(path, make([]byte, len(object)), 0)))
	w.check(os.WriteFile(h.Path("vm", "disk"), content["disk"], 0))
	h.wantRefusal(1, "fsck", "checkpoint", "vm")
	w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	w.check(os.WriteFile(path, object, 0))
	w.run("fsck", "--whole")
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestASandboxsLostHeadKeepsItsVolumeThroughAnOutage(t *testing.T) {
	h, content := loseSandboxHead(t)
	w, node := h.w, h.w.cluster.Nodes()[0]
	node.Kill()
	if h.closeIfSaved("vm") == nil {
		t.Fatal("the close has dropped the only copy")
	}
	w.check(node.Start())
	w.run("gc", "accept-loss", "--yes")
	w.wantSnapshot(h.volume("checkpoint", "vm", "--save-as", "ml/new"), content)
}

func TestARebootKeepsASandboxsVolumeAfterItsLossIsAccepted(t *testing.T) {
	h, _ := loseSandboxHead(t)
	h.w.run("gc", "accept-loss", "--yes")
	h.KillAll()
	h.boot(recoveredCard)
	h.w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
}

func TestARebootDropsTheSavedVolumeOfADeletedSandbox(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	h.createWithWork("vm")
	h.volume("checkpoint", "vm", "--save-as", "ml/box")
	h.KillAll()
	w.run("sandbox", "delete", "ml/box", "--now", "--take-over", fmt.Sprint(w.sandbox("ml/box").Generation))
	h.boot(recoveredCard)
	if left := h.listed("vm"); left != nil {
		t.Errorf("the host still has %v", left)
	}
}
