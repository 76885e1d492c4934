package agent_test

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// cutBucket makes the store refuse everybody, or ends that.
func (w *world) cutBucket(isCut bool) {
	w.refusing.Store(isCut)
	w.refusingUploads.Store(isCut)
	w.refusingNodes.Store(isCut)
}

func TestASandboxGoesOnCapturingWhileTheBucketIsAway(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	h.volume("open", "vm", "--sandbox", name, "--durable")
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	h.wantRefusal(2, "namespace", "capture", "vm", "--namespace", "other")
	h.wantRefusal(3, "no snapshot of that capture", "wait", "vm", "unknown")

	w.cutBucket(true)
	var tokens []string
	var contents []files
	for i := range 4 {
		h.scribble("vm", content)
		tokens = append(tokens, h.volume("capture", "vm"))
		contents = append(contents, content.clone())
		if i == 1 {
			h.KillServer()
		}
	}
	listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
	w.check(err)
	if listed.Volumes[0].WaitingCaptures != 4 {
		t.Fatalf("the listing is %v", listed)
	}
	closing := w.begin("the close", func() ([]byte, error) {
		_, err := h.CloseVolume(w.ctx, &api.CloseVolumeRequest{Name: "vm"})
		return nil, err
	})
	closing.wantWaiting()
	w.cutBucket(false)
	w.check(closing.await())
	for i, token := range tokens {
		w.wantSnapshot(h.volume("wait", "vm", token), contents[i])
	}
	if box := w.sandbox(name); box.Sequence != 4 || box.Head != h.volume("wait", "vm", tokens[3]) {
		t.Errorf("the sandbox is %v", box)
	}
}

func TestACaptureHasItsQEMUsMemoryOfThatMoment(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	w.refusingUploads.Store(true)
	var tokens, dirs []string
	for i := range 3 {
		dir := t.TempDir()
		q.awaitRunning()
		w.check(q.Run("stop", nil, nil))
		w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": busyBytes, "filename": dir + "/seen"}, nil))
		tokens, dirs = append(tokens, h.volume("capture", "vm")), append(dirs, dir)
		w.check(q.Run("cont", nil, nil))
		if i == 1 {
			h.KillServer()
		}
	}
	w.refusingUploads.Store(false)
	for i, dir := range dirs {
		w.run("restore", h.volume("wait", "vm", tokens[i]), dir, "memory")
		w.check(os.Truncate(dir+"/memory", busyBytes))
		seen, err := os.ReadFile(dir + "/seen")
		w.check(err)
		w.wantFile(dir+"/memory", seen)
	}
}

func TestAFirecrackersCapturesEachHaveTheMemoryOfTheirState(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	w.refusingUploads.Store(true)
	var tokens []string
	for range 3 {
		tokens = append(tokens, h.volume("capture", "vm", "--firecracker", f.where.Socket))
	}
	w.refusingUploads.Store(false)
	for _, token := range tokens {
		w.wantMemoryOfItsState(h.volume("wait", "vm", token))
	}
}
