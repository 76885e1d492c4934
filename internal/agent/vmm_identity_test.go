package agent_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

func (w *world) savedMemory(snapshot string) []byte {
	w.Helper()
	dir := w.TempDir()
	w.run("restore", snapshot, dir, "memory")
	memory, err := os.ReadFile(dir + "/memory")
	w.check(err)
	return memory
}

func (f standInProcess) setState(state string) {
	f.call("PATCH", "/vm", map[string]string{"state": state})
}

func TestTheFirecrackerOfAForkWithoutDisksIsNotTakenForItsSiblings(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	template := w.push(files{"memory": noise(standInMemory), "state": noise(100)})
	h.open("idle", template)
	var bob standInProcess
	for _, name := range []string{"alice", "bob"} {
		h.open(name, template)
		bob = h.launchStandIn()
		_, err := bob.attach(name, "")
		w.check(err)
	}
	h.KillServer()
	for _, name := range []string{"alice", "idle"} {
		h.wantRefusal(1, "another volume", "checkpoint", name, "--firecracker", bob.where.Socket)
		h.wantRefusal(1, "another volume", "suspend", name, "--firecracker", bob.where.Socket)
	}
	if !bob.isRunning() {
		t.Fatal("the VM was left paused")
	}
}

func TestTheQEMUOfAForkWithoutDisksIsNotTakenForItsSiblings(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	template := w.push(files{"memory": make([]byte, qemuMemory)})
	h.open("idle", template)
	var bob *qemu
	for _, name := range []string{"alice", "bob"} {
		h.open(name, template)
		cmd, dir := h.qemuCommand(name)
		*diskOption(cmd) = "id=disk,if=none,driver=null-co"
		bob = h.launchQEMU(cmd, dir)
		bob.awaitRunning()
	}
	for _, name := range []string{"alice", "idle"} {
		h.wantRefusal(1, "another volume", "checkpoint", name, "--qmp", bob.events)
		h.wantRefusal(1, "another volume", "suspend", name, "--qmp", bob.events)
	}
	bob.awaitRunning()
	h.volume("suspend", "bob", "--qmp", bob.events)
}

func TestAForkIsNotResumedOnItsParentsDrive(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	template := w.push(files{"memory": noise(standInMemory), "state": noise(100), "disk": noise(page), "data": noise(page)})
	h.open("parent", template)
	h.open("fork", template)
	f := h.launchStandIn()
	f.order(order{Drives: []string{h.Path("fork", "disk"), h.Path("parent", "data")}})
	for range 2 {
		h.wantRefusal(1, "not a file of the volume", "firecracker", "fork", f.where.Socket)
	}
	if f.isRunning() {
		t.Fatal("the fork runs on its parent's drive")
	}
}

func TestASuspensionSavesWhatAQEMUDidDuringTheUpload(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	path := t.TempDir() + "/seen"
	look := func() []byte {
		w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": busyBytes, "filename": path}, nil))
		seen, err := os.ReadFile(path)
		w.check(err)
		return seen
	}
	suspension, resume := h.beginSuspension(w.ctx)
	captured := look()
	var last []byte
	w.eventually("the VM has worked", func() bool {
		w.check(q.Run("cont", nil, nil))
		w.check(q.Run("stop", nil, nil))
		last = look()
		return !slices.Equal(last, captured)
	})
	resume()
	w.check(suspension.await())
	if !slices.Equal(w.savedMemory(string(suspension.data))[:busyBytes], last) {
		t.Fatal("the VM was ended with work that its snapshot lacks")
	}
}

func TestASuspensionSavesWhatAFirecrackerDidDuringTheUpload(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	hasBegun, resume := w.stallNextUpload()
	suspension := w.begin("the suspension", func() ([]byte, error) {
		resp, err := h.SuspendVolume(w.ctx, &api.SuspendVolumeRequest{Checkpoint: f.request()})
		return []byte(resp.GetSnapshot()), err
	})
	w.eventually("the upload has begun", hasBegun)
	f.setState("Resumed")
	f.order(order{Balloon: [2]int{7, 1}})
	f.setState("Paused")
	resume()
	w.check(suspension.await())
	if !slices.Equal(w.savedMemory(string(suspension.data))[7*page:][:page], make([]byte, page)) {
		t.Fatal("the VM was ended with work that its snapshot lacks")
	}
}

func TestAFailedSuspensionUndoesOnlyItsOwnPauseAfterARestart(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	store := w.cluster.Stores()[0]
	store.Freeze()
	ctx, hangUp := context.WithCancel(w.ctx)
	defer hangUp()
	suspension := w.begin("the suspension", func() ([]byte, error) {
		_, err := h.SuspendVolume(ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: "vm"}})
		return nil, err
	})
	isPaused := func() bool {
		status, err := q.Status()
		w.check(err)
		return status == "paused"
	}
	w.eventually("the VM is paused", isPaused)
	h.KillServer()
	hangUp()
	_ = suspension.await() // its caller has left
	failing := []string{"suspend", "vm", "--namespace", strings.Repeat("x", 5000)}
	store.Thaw()
	h.wantRefusal(2, "namespace", failing...)
	q.awaitRunning()

	w.check(q.Run("stop", nil, nil))
	h.wantRefusal(2, "namespace", failing...)
	if !isPaused() {
		t.Fatal("a suspension has undone the owner's pause")
	}
}

func TestAQEMUThatFailedToStartDoesNotBlockASuspension(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	h.startQEMU("vm")
	h.volume("checkpoint", "vm", "--save-as", "acme/box")
	head := h.volume("suspend", "vm")

	h.volume("open", "vm", "--sandbox", "acme/box")
	cmd, _ := h.qemuCommand("vm")
	cmd.Args = append(cmd.Args, "-device", "no-such-device")
	if cmd.Run() == nil {
		t.Fatal("QEMU has accepted a wrong argument")
	}
	if again := h.volume("suspend", "vm"); again != head {
		t.Fatalf("the suspension has answered %s, and not the head %s", again, head)
	}

	// A VM that has run and crashed had work that the head lacks.
	h.volume("open", "vm", "--sandbox", "acme/box")
	h.startQEMU("vm").kill()
	h.KillServer()
	h.wantRefusal(1, "no QEMU is running", "suspend", "vm")
}

func TestAScheduleSavesAnAttachedFirecrackerThatItDoesNotName(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.runStandIn(false).order(order{Write: [2]int{3, 4}})
	last := func() string {
		listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
		w.check(err)
		return listed.Volumes[0].Snapshot
	}
	opened := last()
	h.volume("schedule", "vm", "--every", "1s")
	w.eventually("it has been saved", func() bool { return last() != opened })
	w.wantMemoryOfItsState(last())
}

func TestRepeatingAnAttachCompletesTheNoteOfAnEarlierVersion(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	f := h.runStandIn(false)
	f.order(order{Write: [2]int{3, 4}})
	h.dropFields("firecracker/*.attached", "Process", "Socket", "Directory")
	_, err := f.attach("vm", "")
	w.check(err)
	opened := h.listed("vm").Snapshot
	h.volume("schedule", "vm", "--every", "1s")
	w.eventually("it has been saved", func() bool { return h.listed("vm").Snapshot != opened })
}

// wantFinishedIO takes a checkpoint, which must not be of a moment at which some I/O was unfinished.
func (f standInProcess) wantFinishedIO(command string) {
	w := f.h.w
	w.Helper()
	if w.savedMemory(f.h.volume(command, "vm", "--firecracker", f.where.Socket))[unfinishedPage*page] != 0 {
		w.Fatalf("%s has saved a VM in the middle of its I/O", command)
	}
}

func TestAStateThatLacksADrivesRequestsIsTakenAgain(t *testing.T) {
	probe, err := newRing(0)
	if err != nil {
		t.Skip("this needs io_uring:", err)
	}
	*probe.collected = 1 // The ring stays open, and in other tests this process is the Firecracker.
	for name, quirk := range map[string]string{"tracked": "", "untracked": memoryFirst} {
		t.Run(name, func(t *testing.T) {
			h := newWorld(t, 1).startTrackingHost()
			f := h.runStandIn(false)
			f.order(order{Undrained: 2, Quirk: quirk})
			f.wantFinishedIO("checkpoint")
			f.order(order{Undrained: 100, Quirk: quirk})
			h.wantRefusal(1, "Async drive", "suspend", "vm", "--firecracker", f.where.Socket)
			if !f.isRunning() {
				t.Fatal("the VM was left paused")
			}
		})
	}
}

func TestAFirecrackerIsSavedOnlyBetweenInstructions(t *testing.T) {
	h := newWorld(t, 1).startTrackingHost()
	f := h.runStandIn(false)
	f.order(order{Quirk: busyPort})
	f.wantFinishedIO("checkpoint")
	f.setState("Paused")
	h.wantRefusal(2, "middle of an access", "checkpoint", "vm", "--firecracker", f.where.Socket)
	if f.isRunning() {
		t.Fatal("the owner's pause was undone")
	}
	f.setState("Resumed")
	f.wantFinishedIO("suspend")
}
