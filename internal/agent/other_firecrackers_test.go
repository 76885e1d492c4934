package agent_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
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

// shareDrive attaches a stand-in to a new volume. It has the disk of the volume "root" open for reading.
func (h host) shareDrive(name string) standInProcess {
	h.open(name, h.w.push(files{"memory": noise(standInMemory), "state": noise(100)}))
	shared, err := os.Open(h.Path("root", "disk"))
	h.w.check(err)
	defer shared.Close()
	f := h.launchStandIn(shared)
	_, err = f.attach(name, "")
	h.w.check(err)
	return f
}

func TestAVMMayShareAReadOnlyFileOfAnotherVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("root", w.push(files{"disk": noise(page)}))
	w.wantMemoryOfItsState(h.volume("checkpoint", "vm", "--firecracker", h.shareDrive("vm").where.Socket))
}

func TestAVolumeIsNotClosedUnderAVMThatSharesItsDrive(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("root", w.push(files{"disk": noise(page)}))
	program := filepath.Join(w.TempDir(), "firecracker")
	w.check(os.Symlink(needProgram(t, "sleep"), program))
	shared, err := os.Open(h.Path("root", "disk"))
	w.check(err)
	earlier := exec.Command(program, "1h")
	earlier.ExtraFiles = []*os.File{shared}
	w.check(errors.Join(earlier.Start(), shared.Close()))
	defer func() { _, _ = earlier.Process.Kill(), earlier.Wait() }()
	h.playFirecracker("root", "attach-read-only:disk")
	h.wantRefusal(4, "has one of its files open", "close", "root")
}

func TestAVMThatSharesAVolumesDriveIsNotTakenForItsOwn(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("root", w.push(files{"disk": noise(page), "memory": noise(standInMemory)}))
	h.wantRefusal(1, "VMM of another volume", "suspend", "root", "--firecracker", h.shareDrive("vm").where.Socket)
}

// startReadingQEMU starts a QEMU on a new volume "vm". Its only disk is that of the volume "root", and is read-only.
func (h host) startReadingQEMU() *qemu {
	h.create("vm", map[string]int64{"memory": qemuMemory})
	return h.startQEMUThatReads("vm", "root")
}

// startQEMUThatReads starts a QEMU on a volume. Its only disk is the lender's, and is read-only.
func (h host) startQEMUThatReads(volume, lender string) *qemu {
	cmd, dir := h.qemuCommand(volume)
	*diskOption(cmd) = "id=disk,if=none,format=raw,readonly=on,file=" + h.Path(lender, "disk")
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()
	return q
}

func TestAVolumeIsNotClosedUnderAQEMUThatReadsItsDrive(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("root", w.push(files{"disk": noise(page)}))
	q := h.startReadingQEMU()
	h.wantRefusal(4, "has one of its files open", "close", "root")
	h.KillServer()
	h.wantRefusal(4, "has one of its files open", "suspend", "root")
	q.kill()

	plainReader, err := os.Open(h.Path("root", "disk"))
	w.check(err)
	defer plainReader.Close()
	h.volume("close", "root")
}

// mapAndWait maps a file as Firecracker does its read-only persistent memory, and keeps no descriptor.
const mapAndWait = `
import ctypes, mmap, os, sys
with open("/proc/self/comm", "w") as comm:
    comm.write("firecracker")
file = os.open(sys.argv[1], os.O_RDONLY)
assert ctypes.CDLL(None).mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0)) != -1
os.close(file)
print(flush=True)
sys.stdin.read()
`

// startReadingFirecracker starts a process that passes for a Firecracker, and maps the disk of a volume.
func (h host) startReadingFirecracker(volume string) (end func()) {
	cmd := exec.CommandContext(h.w.ctx, needProgram(h.w.T, "python3"), "-c", mapAndWait, h.Path(volume, "disk"))
	cmd.Stderr = h.w.Output()
	_, err := cmd.StdinPipe()
	h.w.check(err)
	output, err := cmd.StdoutPipe()
	h.w.check(errors.Join(err, cmd.Start()))
	end = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	h.w.Cleanup(end)
	_, err = output.Read(make([]byte, 1))
	h.w.check(err)
	return end
}

func TestAVolumeIsNotClosedUnderAVMThatOnlyMapsItsFile(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("root", w.push(files{"disk": noise(page)}))
	h.startReadingFirecracker("root")
	h.playFirecracker("root", "attach-read-only:disk")
	h.wantRefusal(4, "has one of its files open", "close", "root")
}

func TestAQEMUWhoseOnlyDriveIsSharedIsSavedInItsOwnVolume(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("root", w.push(files{"disk": noise(page), "memory": make([]byte, qemuMemory)}))
	q := h.startReadingQEMU()
	h.wantRefusal(1, "VMM of another volume", "checkpoint", "root", "--qmp", q.events)
	q.wantCheckpoint(h, "vm")
}

// startUnattachedReader starts a Firecracker whose only drive is the disk of a volume. The test's own process plays it.
func (h host) startUnattachedReader(lender string) *fakeFirecracker {
	shared, err := os.Open(h.Path(lender, "disk"))
	h.w.check(err)
	h.w.Cleanup(func() { shared.Close() })
	f := h.w.startFirecracker(filepath.Dir(h.State), noise(mib))
	f.run(1)
	return f
}

func TestAnUnattachedVMThatOnlyReadsAnotherVolumeIsNotTakenForAVolumesOwn(t *testing.T) {
	for name, lender := range map[string]files{
		"a lender with no memory": {"disk": noise(page)},
		"a lender with memory":    {"disk": noise(page), "memory": noise(mib)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHost()
			h.open("root", w.push(lender))
			h.create("sibling", map[string]int64{"memory": mib})
			f := h.startUnattachedReader("root")
			// A suspension asks the same check, but would kill the test if that failed.
			h.wantRefusal(1, "tidemark volume attach", "checkpoint", "sibling", "--firecracker", f.socket)
		})
	}
}

func TestAnUnattachedFirecrackerWhoseOnlyDriveIsSharedIsSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("root", w.push(files{"disk": noise(page)}))
	h.create("vm", map[string]int64{"memory": mib})
	f := h.startUnattachedReader("root")
	h.volume("attach", "vm", "--firecracker", f.socket)
	output := h.volume("checkpoint", "vm", "--firecracker", f.socket)
	if !bytes.Equal(w.savedMemory(output), f.memory) {
		t.Fatal("the checkpoint has other memory than the VM")
	}
}

func TestAnUnattachedVMWithNoDriveIsNotTakenForAVolumesOwn(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	h.create("sibling", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(mib))
	f.run(1)
	output, err := w.tidemark(h.command("checkpoint", "sibling", "--firecracker", f.socket)...)
	if err == nil {
		t.Fatalf("a VM that nothing ties to the volume was saved as its snapshot %s", output)
	}
	if !strings.Contains(output, "another volume") {
		t.Fatalf("the checkpoint failed for another reason: %s", output)
	}
}

func TestAReaderNeitherKeepsOutAVolumesOwnVMNorGetsItKilled(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startTrackingHost()
	h.open("vm", w.push(files{"disk": noise(page), "memory": noise(standInMemory), "state": noise(100)}))
	endReader := h.startReadingFirecracker("vm")
	f := h.launchStandIn()
	_, err := f.attach("vm", "")
	w.check(err)
	h.wantRefusal(4, "one of its files", "suspend", "vm", "--firecracker", f.where.Socket)
	if !f.isRunning() {
		t.Fatal("the VM was left paused")
	}
	endReader()
	w.wantMemoryOfItsState(h.volume("suspend", "vm", "--firecracker", f.where.Socket))
}
