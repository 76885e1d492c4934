package agent_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// beginSuspension returns once a suspension of the volume "vm" is uploading. Its data is the snapshot's ID.
func (h host) beginSuspension(ctx context.Context) (_ *pending, resume func()) {
	hasBegun, resume := h.w.stallNextUpload()
	suspension := h.w.begin("the suspension", func() ([]byte, error) {
		resp, err := h.SuspendVolume(ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "vm"}})
		return []byte(resp.GetSnapshot()), err
	})
	h.w.eventually("the upload has begun", hasBegun)
	return suspension, resume
}

func (w *world) awaitNoListener(socket string) {
	w.Helper()
	w.eventually("the VMM has ended", func() bool {
		conn, err := net.Dial("unix", socket)
		if err == nil {
			conn.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
}

func TestASuspensionEndsOnlyAVMThatIsSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")

	h.wantRefusal(2, "namespace", "suspend", "vm", "--namespace", strings.Repeat("x", 5000))
	q.awaitRunning()

	ctx, hangUp := context.WithCancel(w.ctx)
	_, resume := h.beginSuspension(ctx)
	hangUp()
	q.awaitRunning()
	resume()
	h.checkpoint("vm")

	disturbed, resume := h.beginSuspension(w.ctx)
	w.check(q.Run("cont", nil, nil))
	resume()
	if err := disturbed.await(); err == nil {
		t.Fatal("a VM was ended although it had run since its checkpoint")
	}
	q.awaitRunning()

	// The agent dies during the upload, and again after the kill, while this file holds the close up.
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	interrupted, resume := h.beginSuspension(w.ctx)
	dir := t.TempDir()
	w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": busyBytes, "filename": dir + "/seen"}, nil))
	h.KillServer()
	resume()
	w.awaitNoListener(q.events)
	h.KillServer()
	w.check(disk.Close())
	_ = interrupted.await() // On a slow machine it has given the close up, and the repeat below finishes that.

	snapshot := h.volume("suspend", "vm")
	if again := h.volume("suspend", "vm"); again != snapshot || h.Status().Volumes != 0 {
		t.Fatalf("a repeat has answered %s in place of %s, and left %v", again, snapshot, h.Status())
	}
	w.run("restore", snapshot, dir, "memory")
	w.check(os.Truncate(dir+"/memory", busyBytes))
	seen, err := os.ReadFile(dir + "/seen")
	w.check(err)
	w.wantFile(dir+"/memory", seen)

	// Neither a VM that has died by itself nor a volume that was discarded passes for suspended.
	h.open("vm", snapshot)
	h.startQEMU("vm").kill()
	h.wantRefusal(1, "no QEMU is running", "suspend", "vm")
	h.volume("close", "vm", "--discard")
	h.wantRefusal(3, "not_found", "suspend", "vm")
}

func TestAFirecrackerIsSavedOnScheduleAndSuspended(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	pushed := len(w.snapshots())
	h.volume("schedule", "vm", "--every", "1s", "--firecracker", f.where.Socket)
	w.eventually("it has been saved", func() bool { return len(w.snapshots()) > pushed })
	w.wantMemoryOfItsState(h.volume("suspend", "vm", "--firecracker", f.where.Socket))
	w.awaitNoListener(f.where.Socket)
}

func TestAScheduleAndACordonOutlastTheAgent(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	name := w.newSandbox(content)
	h.volume("open", "vm", "--sandbox", name, "--token", "once")
	h.wantRefusal(2, "every_ms", "schedule", "vm", "--every", "10ms")
	isFailing := func(s *api.GetAgentStatusResponse) bool { return strings.Contains(s.String(), "scheduled checkpoint") }

	h.volume("create", "saved", "memory=1MiB", "state=4KiB")
	h.volume("schedule", "saved", "--every", "1s")
	h.Await("the refusal to show", isFailing)
	if status := h.Status().String(); !strings.Contains(status, "has failed: invalid_argument: volume saved") {
		t.Errorf("the reason is not stated just once in %s", status)
	}
	h.volume("close", "saved", "--discard")
	h.Await("the refusal to go", func(s *api.GetAgentStatusResponse) bool { return !isFailing(s) })

	h.scribble("vm", content)
	h.volume("schedule", "vm", "--every", "1s", "--namespace", "wrong")
	h.Await("the failure to show", isFailing)
	h.volume("schedule", "vm", "--every", "1s")
	w.eventually("it has been saved", func() bool { return w.sandbox(name).Sequence > 0 })
	w.wantSnapshot(w.sandbox(name).Head, content)
	h.Await("the failure to go", func(s *api.GetAgentStatusResponse) bool { return !isFailing(s) })

	w.run("agent", "cordon", "--agent", h.Socket())
	h.KillServer()
	h.wantRefusal(4, string(api.HostCordoned), "create", "other", "disk=1MiB")
	h.volume("open", "vm", "--sandbox", name, "--token", "once")
	h.scribble("vm", content)
	w.eventually("the next server has saved it", func() bool { return w.sandbox(name).Sequence > 1 })

	h.volume("schedule", "vm", "--every", "0")
	h.KillServer()
	listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
	w.check(err)
	if listed.Volumes[0].CheckpointEveryMs != 0 {
		t.Errorf("the schedule has come back: %v", listed)
	}
	h.scribble("vm", content)
	w.wantSnapshot(h.volume("suspend", "vm"), content)
	w.run("agent", "uncordon", "--agent", h.Socket())
	h.volume("create", "other", "disk=1MiB")
	h.wantRefusal(2, "could expire", "schedule", "other", "--every", "1s", "--ttl", "1h")
}
