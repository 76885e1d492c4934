package agent_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestADiscardedSaveAsLeavesNoWriterAfterARestart(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.createWithWork("vm")
	h.abandonPublish(&api.CheckpointVolumeRequest{Name: "vm", SaveAs: "ml/rescued"})
	h.volume("close", "vm", "--discard")
	h.KillServer()
	w.refusingHeads.Store(false)
	w.eventually("the checkpoint has appeared, and its place is free", func() bool {
		box := w.sandbox("ml/rescued")
		return box.Sequence == 1 && box.Writer == ""
	})
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestANewServerReadsWhileOnlyTheNodesLackTheBucket(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--fill-rate", "0")
	contents := map[string]files{"box": {"disk": noise(16 * mib)}, "saved": {"disk": noise(16 * mib)}}
	w.run("sandbox", "create", "ml/box", w.push(contents["box"]))
	h.openSandbox("box", "--durable")
	h.open("saved", w.push(contents["saved"]))
	w.check(os.WriteFile(h.Path("saved", "note"), []byte("work"), 0o600))
	snapshot := h.checkpoint("saved")
	w.refusingNodes.Store(true)
	w.eventually("the lease has ended", func() bool {
		_, err := w.sdk.Raw().GetSnapshot(w.within(4*moment), &api.GetSnapshotRequest{Snapshot: snapshot})
		return err != nil
	})
	h.KillServer()
	t.Cleanup(func() { w.refusingNodes.Store(false) })
	for name, content := range contents {
		w.begin("a read of "+name, func() ([]byte, error) { return os.ReadFile(h.Path(name, "disk")) }).want(content["disk"])
	}
	w.refusingNodes.Store(false)
	for name, content := range contents {
		w.writeAt(h.Path(name, "disk"), content["disk"], noise(page), 0)
		h.volume("suspend", name)
	}
	w.eventually("all is given up", func() bool { return w.holds(h.Status().Holder) == 0 && w.sandbox("ml/box").Writer == "" })
}

func TestAnOpenThatARestartCutsShortDoesNotRefuseItsRepeat(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	// Each repeat races with the new server's recovery of the first try.
	for turn := range 3 {
		w.refusing.Store(true)
		var opens []*pending
		for i := range 4 {
			name := fmt.Sprint("box", turn, "-", i)
			w.run("sandbox", "create", "ml/"+name, w.push(files{"disk": noise(page)}))
			opens = append(opens, h.beginCommand("open", name, "--sandbox", "ml/"+name))
			w.eventually("the open has its place", func() bool { return w.sandbox("ml/"+name).Writer != "" })
		}
		server := h.Status().ServerPid
		h.Signal(syscall.SIGHUP)
		h.Await("a new server", func(s *api.GetAgentStatusResponse) bool { return s.ServerPid != server })
		w.refusing.Store(false)
		for _, open := range opens {
			w.check(open.await())
		}
	}
}
