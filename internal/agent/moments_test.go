package agent_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// The tests in this file protect one promise: a VM's memory, devices and disks are those of one
// moment, and a call that would mix two moments is refused.

// A change that writes no byte makes the disk newer than the memory too.
func TestQEMUIsNotResumedAgainAfterAnyChange(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib, "other": page})
	w.writeAt(h.Path("vm", "disk"), make([]byte, mib), noise(mib), 0)
	h.startQEMU("vm")
	snapshot := h.checkpoint("vm")
	for name, change := range map[string]func(q *qemu, dir string){
		"zeroed":    func(q *qemu, _ string) { q.io(`disk "write -z 0 512k"`) },
		"truncated": func(_ *qemu, dir string) { w.check(os.Truncate(dir+"/other", 0)) },
		"removed":   func(_ *qemu, dir string) { w.check(os.Remove(dir + "/other")) },
	} {
		dir := h.open(name, snapshot).Path
		h.startQEMU(name).kill() // a VM that has changed nothing may be resumed again
		q := h.startQEMU(name)
		change(q, dir)
		q.kill()
		_, err := h.PrepareQemu(w.ctx, &api.PrepareQemuRequest{Name: name, Version: "7.2.0", Force: true})
		w.wantError("a resume on a volume whose file was "+name, err, api.DoesNotFit)
	}
}

// The owner pauses its VM, asks for a checkpoint, and resumes the VM before the call has returned.
func TestAVMThatIsResumedDuringItsCaptureIsNotTorn(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	time.Sleep(moment)
	h.wantMemoryOfItsRegisters("undisturbed", h.checkpoint("vm"))

	for attempt := range 15 {
		w.check(q.Run("stop", nil, nil))
		q.io(`slow "aio_write -q 0 4k"`) // saving the devices waits a second for this
		checkpoint := h.beginCheckpoint("vm")
		time.Sleep(moment)
		w.check(q.Run("cont", nil, nil))
		err := checkpoint.await()
		if err == nil {
			h.wantMemoryOfItsRegisters(fmt.Sprint("fork", attempt), string(checkpoint.data))
		} else if !strings.Contains(err.Error(), "resumed or reset") {
			t.Fatal(err)
		}
	}
	q.wantCheckpoint(h, "vm")
}

// wantMemoryOfItsRegisters loads a snapshot without running it. The guest visits all 65,536
// addresses in a fixed order and adds 1 to each, so those before BX are one higher than those after.
func (h host) wantMemoryOfItsRegisters(name, snapshot string) {
	w := h.w
	w.Helper()
	h.open(name, snapshot)
	cmd, dir := h.qemuCommand(name)
	cmd.Args = append(cmd.Args, "-S")
	q := h.launchQEMU(cmd, dir)
	defer q.kill()
	w.eventually("the state is loaded", func() bool {
		status, err := q.Status()
		w.check(err)
		return status == "paused"
	})
	registers, err := q.Human("info registers")
	w.check(err)
	bx, err := strconv.ParseUint(regexp.MustCompile(`EBX=0000([0-9a-f]{4})`).FindStringSubmatch(registers)[1], 16, 16)
	w.check(err)
	w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": busyBytes, "filename": dir + "/seen"}, nil))
	memory, err := os.ReadFile(dir + "/seen")
	w.check(err)

	const step = 0x1001
	rounds := map[byte]int{} // how many bytes speak for each number of finished rounds
	visited := byte(1)
	for i := range busyBytes {
		address := uint16(i * step)
		if address == uint16(bx) {
			visited = 0 // this one byte may be on either side
			continue
		}
		rounds[memory[address]-visited]++
	}
	if len(rounds) != 1 {
		w.Fatalf("the memory of snapshot %s is of another moment than its registers: %v", snapshot, rounds)
	}
}

// The owner's stop is undone if it arrives while another checkpoint has the VM stopped. The VM must
// not then go on working after its last checkpoint.
func TestAVMDoesNotRunAfterItsLastCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	h.wantRefusal(2, "pause it", "checkpoint", "vm", "--last")
	wantPaused := func() {
		t.Helper()
		status, err := q.Status()
		w.check(err)
		if status != "paused" {
			t.Fatalf("after its last checkpoint, the VM is %s", status)
		}
	}
	for range 10 {
		q.io(`slow "aio_write -q 0 4k"`) // the agent's stop waits a second for this
		periodic := h.beginCheckpoint("vm")
		time.Sleep(moment)
		w.check(q.Run("stop", nil, nil))
		_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Last: true})
		w.check(periodic.await())
		if err == nil {
			wantPaused()
		} else {
			w.wantError("the last checkpoint", err, api.InvalidArgument)
		}
		w.check(q.Run("cont", nil, nil))
	}
	w.check(q.Run("stop", nil, nil))
	h.volume("checkpoint", "vm", "--last")
	wantPaused()
}

// A checkpoint must have every disk that the guest can write.
func TestADiskWhoseWritesGoElsewhereIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	elsewhere := t.TempDir()
	for _, name := range []string{"disk", "scratch"} {
		w.check(os.WriteFile(filepath.Join(elsewhere, name), make([]byte, mib), 0o600))
	}
	link := filepath.Join(elsewhere, "link")
	w.check(os.Symlink("scratch", link))
	namesake := filepath.Join(t.TempDir(), "disk")
	w.check(os.Symlink(link, namesake))
	w.check(os.Symlink(h.Path("linked", "second"), link+"-inside"))
	for volume, c := range map[string]struct {
		drive   string
		refused bool
	}{
		"snapshot":  {"format=raw,snapshot=on,file=" + h.Path("snapshot", "second"), true},
		"scratch":   {"format=raw,file=" + elsewhere + "/scratch", true},
		"same-name": {"format=raw,file=" + elsewhere + "/disk", true},
		"link":      {"format=raw,file=" + link, true},
		"namesake":  {"format=raw,file=" + namesake, true},
		"read-only": {"format=raw,readonly=on,file=" + elsewhere + "/disk", false},
		"linked":    {"format=raw,file=" + link + "-inside", false},
		"backed":    {"format=qcow2,file=" + h.Path("backed", "overlay"), false},
	} {
		h.create(volume, map[string]int64{"memory": qemuMemory, "disk": mib, "second": mib})
		w.check(exec.Command(needProgram(t, "qemu-img"), "create", "-f", "qcow2", "-F", "raw", "-b", elsewhere+"/disk", h.Path(volume, "overlay")).Run())
		cmd, dir := h.qemuCommand(volume)
		cmd.Args = slices.Concat(cmd.Args, []string{"-drive", "id=second,if=none," + c.drive, "-device", "virtio-blk-device,drive=second"})
		q := h.launchQEMU(cmd, dir)
		q.awaitRunning()
		if c.refused {
			h.wantRefusal(1, "is not a file of the volume", "checkpoint", volume)
		} else {
			h.checkpoint(volume)
		}
		q.kill()
	}
}

// A server that is killed during a pause leaves the VM to the next, which may have to wait for the
// monitor. Until it has resumed the VM, that pause must not be taken for the owner's.
func TestAnInterruptedPauseIsNotTakenForTheOwners(t *testing.T) {
	t.Run("WithinOneCommand", func(t *testing.T) { interruptPauses(t, host.startQEMU) })
	t.Run("AfterStop", func(t *testing.T) { interruptPauses(t, host.startConfinedQEMU) })
}

func interruptPauses(t *testing.T, start func(host, string) *qemu) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.needResend()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := start(h, "vm")
	for range 3 {
		q.io(`slow "aio_write -q 0 4k"`) // the agent's stop waits a second for this
		caller, leave := context.WithCancel(w.ctx)
		periodic := w.begin("the checkpoint", func() ([]byte, error) {
			_, err := h.CheckpointVolume(caller, &api.CheckpointVolumeRequest{Name: "vm", Vmm: &api.CheckpointVolumeRequest_Qemu{Qemu: &api.Qemu{Socket: q.events}}})
			return nil, err
		})
		w.eventually("the pause begins", func() bool {
			notes, _ := filepath.Glob(filepath.Join(h.State, "qemu", "paused-*"))
			return len(notes) > 0 || periodic.isDone()
		})
		rival, err := net.Dial("unix", q.events) // it gets the monitor before the next server does
		w.check(err)
		leave()
		h.KillServer()

		w.eventually("the last checkpoint is taken", func() bool {
			w.check(q.Run("stop", nil, nil))
			_, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm", Last: true})
			if err != nil {
				w.wantError("the last checkpoint", err, api.InvalidArgument)
			}
			return err == nil
		})
		w.check(rival.Close())
		time.Sleep(moment)
		status, err := q.Status()
		w.check(err)
		if status != "paused" {
			t.Fatalf("after its last checkpoint, the VM is %s", status)
		}
		w.check(q.Run("cont", nil, nil))
	}
}

// QEMU maps the memory as it was opened. Its checkpoint must have nothing that an earlier VM, or any
// other process, has written to memory.diff.
func TestQEMUGetsNoMemoryThatAnotherProcessWrote(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, qemuMemory))
	drive := h.writeTo("vm")
	f.run(1000, 1001, 1002)
	h.volume("checkpoint", "vm", "--firecracker", f.socket)
	w.check(drive.Close())
	h.volume("checkpoint", "vm", "--no-vm")
	q := h.startQEMU("vm")
	wantItsMemory := func() {
		t.Helper()
		dir := t.TempDir()
		w.run("restore", q.wantCheckpoint(h, "vm"), dir, "memory")
		memory, err := os.ReadFile(dir + "/memory")
		w.check(err)
		w.wantBytes("the memory that the guest never touches", memory[2*mib:], make([]byte, qemuMemory-2*mib))
	}
	wantItsMemory()
	w.writeAt(h.Path("vm", "memory.diff"), make([]byte, qemuMemory), noise(page), 8*mib)
	h.KillServer()
	wantItsMemory()

	// This write comes while a capture is waiting for QEMU's monitor.
	intrude := func() { w.writeAt(h.Path("vm", "memory.diff"), make([]byte, qemuMemory), noise(page), 8*mib) }
	intrude()
	sockets, err := filepath.Glob(filepath.Join(h.State, "qemu", "*", "qmp"))
	w.check(err)
	monitor, err := qmp.Dial(w.ctx, sockets[0])
	w.check(err)
	checkpoint := h.beginCheckpoint("vm")
	w.eventually("the capture has begun", func() bool {
		writer, _ := os.Readlink(filepath.Join(h.State, "files", filepath.Base(filepath.Dir(sockets[0]))+".memory"))
		return writer == vmm.QEMU
	})
	intrude()
	monitor.Close()
	w.wantErrorSaying(checkpoint.await(), "another process")
	wantItsMemory()
}
