package agent_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// attach says that a fake is a volume's Firecracker. A fake has no drive that could show it.
func (h host) attach(volume string, f *fakeFirecracker) {
	h.w.Helper()
	_, err := h.AttachVm(h.w.ctx, &api.AttachVmRequest{
		Name: volume, Vmm: &api.AttachVmRequest_Firecracker{Firecracker: &api.Firecracker{Socket: f.socket}},
	})
	h.w.check(err)
}

// writeTo ties the test's process to a volume, as a writable drive would. It uses the state, which a capture replaces anyway.
// It is for tests with several fakes, which all are that one process, and so cannot each be attached.
func (h host) writeTo(volume string) *os.File {
	h.w.Helper()
	drive, err := os.OpenFile(h.Path(volume, "state"), os.O_WRONLY|os.O_CREATE, 0o600)
	h.w.check(err)
	h.w.Cleanup(func() { drive.Close() })
	return drive
}

func (q *qemu) wantStatus(want string) {
	q.w.Helper()
	status, err := q.Status()
	q.w.check(err)
	if status != want {
		q.w.Fatalf("the VM is %s, and not %s", status, want)
	}
}

// forgetRecords leaves the state directory as an agent of 0.3 would, and replaces the server.
func (h host) forgetRecords() {
	h.w.check(os.RemoveAll(filepath.Join(h.State, "vms")))
	h.KillServer()
}

func TestAnOwnersPauseOutlastsASuspensionThatFails(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	suspension, resume := h.beginSuspension(w.ctx)
	h.volume("pause", "vm")
	h.wantRefusal(4, "being suspended", "unpause", "vm")
	w.check(os.WriteFile(h.Path("vm", "notes"), []byte("this fails the suspension"), 0o600))
	resume()
	if suspension.await() == nil {
		t.Fatal("the suspension has left out a file")
	}
	q.wantStatus("paused")

	h.KillServer()
	h.checkpoint("vm")
	q.wantStatus("paused")
	for range 2 {
		h.volume("unpause", "vm")
		q.wantStatus("running")
	}
}

func TestAnOwnersPauseOutlastsAServerThatDiesDuringACapture(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	h.attach("vm", f)
	var pause *pending
	f.change(func() {
		f.duringCreate = func() {
			f.duringCreate = nil
			pause = h.beginCommand("pause", "vm")
			h.KillServer()
		}
	})
	_, _ = w.tidemark(h.command("checkpoint", "vm", "--firecracker", f.socket)...) // Its repeat may come before or after the pause.
	f.change(func() {})
	w.check(pause.await())
	h.volume("checkpoint", "vm", "--firecracker", f.socket)
	if f.isRunning() {
		t.Fatal("the agent has resumed a VM that its owner had paused")
	}
}

func TestRoomDoesNotResumeAQEMUThatItsOwnerHasPaused(t *testing.T) {
	h, q := stopQEMUBesideAnotherVolume(t)
	h.volume("pause", "vm")
	h.KillServer()
	h.w.check(h.beginCheckpoint("other").await())
	h.w.check(h.beginCheckpoint("vm").await())
	if q.isResumedSoon() {
		t.Fatal("the agent has resumed a VM that its owner had paused")
	}
	h.volume("unpause", "vm")
	q.awaitRunning()
}

func TestAnotherVolumesVMIsNotAttached(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	template := w.push(files{"memory": make([]byte, qemuMemory)})
	vms := map[string]*qemu{}
	for _, name := range []string{"alice", "bob"} {
		h.open(name, template)
		cmd, dir := h.qemuCommand(name)
		*diskOption(cmd) = "id=disk,if=none,driver=null-co"
		vms[name] = h.launchQEMU(cmd, dir)
	}
	h.open("idle", template)
	h.wantRefusal(2, "knows no VM", "pause", "idle")
	h.wantRefusal(2, "no VMM answers", "attach", "idle", "--qmp", filepath.Join(t.TempDir(), "absent"))
	h.wantRefusal(2, "another volume", "attach", "idle", "--qmp", vms["bob"].events)
	h.wantRefusal(2, "another volume", "attach", "alice", "--qmp", vms["bob"].events)
	h.volume("attach", "bob", "--qmp", vms["bob"].events)
}

func TestTheVMsOfAnAgentThatKeptNoRecordsAreAdopted(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("qemu", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("qemu")
	h.create("saved", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	h.attach("saved", f)
	h.volume("checkpoint", "saved", "--firecracker", f.socket)

	h.forgetRecords()
	q.wantCheckpoint(h, "qemu")
	h.volume("pause", "qemu")
	q.wantStatus("paused")
	h.volume("pause", "saved")
	if f.isRunning() {
		t.Fatal("the Firecracker that was saved before runs on")
	}
}

func TestAFirecrackerThatWasAttachedWithoutARecordIsAdopted(t *testing.T) {
	h := newWorld(t, 1).startTrackingHost()
	f := h.runStandIn(true)
	h.forgetRecords()
	h.volume("pause", "vm")
	if f.isRunning() {
		t.Fatal("the VM runs on")
	}
}

const pausingProgram = `
import sys
from tidemark import Agent, Qemu
volume = Agent(sys.argv[1]).list_volumes()[0]
volume.attach(Qemu(socket=sys.argv[2]))
getattr(volume, sys.argv[3])()
`

func TestPythonAttachesAndPausesAVM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	for _, step := range [][2]string{{"pause", "paused"}, {"unpause", "running"}} {
		cmd := exec.CommandContext(w.ctx, needProgram(t, "python3"), "-B", "-c", pausingProgram, h.Socket(), q.events, step[0])
		cmd.Env = []string{"PYTHONPATH=../../sdk/python/src"}
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("Python got %v: %s", err, output)
		}
		q.wantStatus(step[1])
	}
}

// The QEMU was prepared by the agent, but the test takes away all that says so.
func TestAnAttachedQEMUWithNoDriveIsCapturedByDefault(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory})
	cmd, dir := h.qemuCommand("vm")
	*diskOption(cmd) = "id=disk,if=none,driver=null-co"
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()
	w.check(os.RemoveAll(filepath.Join(h.State, "qemu")))
	h.forgetRecords()

	h.wantRefusal(1, "tidemark volume attach", "checkpoint", "vm", "--qmp", q.events)
	h.volume("attach", "vm", "--qmp", q.events)
	h.KillServer()
	q.wantCheckpoint(h, "vm")
	h.wantQEMURefused("vm", "QEMU is running")
	h.volume("suspend", "vm")
}
