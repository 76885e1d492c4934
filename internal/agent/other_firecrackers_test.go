package agent_test

import (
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
