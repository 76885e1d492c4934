package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// firecrackerSteps names its threads and uses files as Firecracker does. Each argument is a step,
// such as "map:memory". The guest runs from the first "use" on.
const firecrackerSteps = `
import mmap, os, sys, threading
def start(name):
    thread = threading.Thread(target=threading.Event().wait, daemon=True)
    thread.start()
    with open(f"/proc/self/task/{thread.native_id}/comm", "w") as comm:
        comm.write(name)
start("fc_api")
for argument in sys.argv[1:]:
    step, path = argument.split(":")
    if step == "read":
        with open(path, "rb") as file:
            file.read()
    elif step == "map":
        memory = mmap.mmap(os.open(path, os.O_RDONLY), 0, mmap.MAP_PRIVATE)
    elif step == "attach":
        os.open(path, os.O_RDWR)
    elif step == "attach-read-only":
        os.open(path, os.O_RDONLY)
    elif step == "use":
        start("fc_vcpu 0")
        os.write(os.open(path, os.O_RDWR), b"the guest")
    elif step == "empty":
        os.open(path, os.O_WRONLY | os.O_TRUNC)
    elif step == "save":
        os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b"a snapshot")
`

// playFirecracker takes steps in a volume's directory, and reports whether the agent has allowed them all.
func (h host) playFirecracker(volume string, steps ...string) (allowed bool) {
	h.w.Helper()
	// A shell changes the directory, because a Go program that waits for the mount between fork and
	// exec stops all its goroutines.
	args := append([]string{"-c", `cd "$0" && exec python3 "$@"`, h.Path(volume, ""), "-c", firecrackerSteps}, steps...)
	output, err := exec.CommandContext(h.w.ctx, "sh", args...).CombinedOutput()
	if err != nil && !strings.Contains(string(output), "PermissionError") {
		h.w.Fatalf("%v: %s", err, output)
	}
	return err == nil
}

// The mapped memory stays as it was opened, so it does not match a disk or a state that has moved on.
func TestAFirecrackerIsNotLoadedOnAVolumeThatHasChanged(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	outside := t.TempDir() + "/state"
	w.check(os.WriteFile(outside, noise(100), 0o600))
	pushed := w.push(files{"memory": noise(mib), "state": noise(100), "vmstate": noise(100), "disk": noise(mib), "second": noise(mib)})
	for i, state := range []string{"state", "vmstate", outside} {
		name := fmt.Sprint("vm", i)
		h.open(name, pushed)
		load := []string{"read:" + state, "map:memory", "attach:disk"}
		if !h.playFirecracker(name, load...) || !h.playFirecracker(name, append(load, "use:disk", "use:second")...) {
			t.Fatalf("a load from %s was refused, although nothing had changed", state)
		}
		for _, next := range []func(){h.KillServer, func() { h.volume("checkpoint", name, "--as-is") }, func() {}} {
			if h.playFirecracker(name, load...) {
				t.Fatalf("a second load from %s has paired the old memory with a newer disk", state)
			}
			for _, steps := range [][]string{
				{"read:" + state, "map:memory", "attach-read-only:second", "attach:disk"},
				{"attach:second", "read:" + state, "map:memory", "attach:disk"}, // as for a log
			} {
				if h.playFirecracker(name, steps...) {
					t.Fatalf("a second load was allowed with the steps %v", steps)
				}
			}
			next()
		}
		if !h.playFirecracker(name, "read:second", "use:disk") {
			t.Fatal("a boot was refused")
		}
		_, err := os.ReadFile(h.Path(name, "state"))
		w.check(err)
	}
	h.wantInLog("open its last snapshot again")

	// With no drive, it is the state that moves on.
	for _, state := range []string{"state", "vmstate"} {
		h.open(state, pushed)
		load := []string{"read:" + state, "map:memory"}
		if !h.playFirecracker(state, append(load, "save:"+state, "save:memory.diff")...) || h.playFirecracker(state, load...) {
			t.Fatalf("with no drive, it is not just the first load from %s that succeeds", state)
		}
	}
}

// A process that the agent cannot see may be a Firecracker.
func TestAHiddenProcessCannotLoadTheStateOfAVolumeThatHasChanged(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "state": noise(100), "disk": noise(mib)}
	h := w.startContainedHost()
	h.open("vm", w.push(content))
	w.wantFile(h.Path("vm", "state"), content["state"])
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	_, err := os.ReadFile(h.Path("vm", "state"))
	w.wantError("a second load", err, syscall.EPERM)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
}

// Once a Firecracker has used a volume, its memory may belong to a state of any name, in any place.
func TestTheMemoryOfAFirecrackerIsNotPairedWithANewerDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	sizes := map[string]int64{"memory": mib, "disk": mib}
	h.create("created", sizes)
	h.create("booted", sizes)
	h.open("state-outside", w.push(files{"memory": noise(mib), "disk": noise(mib)}))
	h.volume("open", "unmapped", w.push(files{"memory": noise(mib), "vmstate": noise(100), "disk": noise(mib)}), "--memory", "")
	steps := map[string][]string{
		"created":       {"use:disk", "save:vmstate", "save:memory.diff", "use:disk"},
		"state-outside": {"map:memory", "use:disk"},
		"unmapped":      {"read:vmstate", "map:memory", "use:disk"},
		"booted":        {"use:disk"},
	}
	for name := range steps {
		if !h.playFirecracker(name, steps[name]...) {
			t.Fatalf("the VM of %s was refused", name)
		}
	}
	h.KillServer()
	for _, name := range []string{"created", "state-outside", "unmapped"} {
		h.wantRefusal(2, "older than its disks", "checkpoint", name)
	}
	for _, name := range []string{"created", "unmapped"} {
		h.wantRefusal(2, "no file called state", "checkpoint", name, "--no-vm")
	}
	h.checkpoint("booted")
}

// --no-vm can leave out only a state that it knows by its name.
func TestACheckpointWithoutTheVMKeepsNoStateOfAnotherName(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib), "vmstate": noise(100), "disk": noise(mib)}))
	h.wantRefusal(2, "no file called state", "checkpoint", "vm", "--no-vm")
	w.check(os.Remove(h.Path("vm", "vmstate")))
	h.volume("checkpoint", "vm", "--no-vm")

	// Once it has left the state out, it knows that the other files are disks.
	h.open("disks", w.push(files{"memory": noise(mib), "state": noise(100), "disk": noise(mib), "second": noise(mib)}))
	h.volume("checkpoint", "disks", "--no-vm")
	h.open("fork", h.volume("checkpoint", "disks", "--no-vm"))
	h.volume("checkpoint", "fork", "--no-vm")

	// That holds only until somebody saves a VM there by hand.
	w.check(os.WriteFile(h.Path("fork", "vmstate"), noise(100), 0o600))
	w.writeAt(h.Path("fork", "memory.diff"), make([]byte, mib), noise(page), 0)
	h.wantRefusal(2, "no file called state", "checkpoint", "fork", "--no-vm")
	h.open("saved", h.volume("checkpoint", "fork", "--as-is"))
	h.wantRefusal(2, "no file called state", "checkpoint", "saved", "--no-vm")
}

// Whoever is given a snapshot without the VM should not get what that VM had in its memory.
func TestACheckpointWithoutTheVMHasNoneOfItsMemory(t *testing.T) {
	w := newWorld(t, 1)
	content := files{"memory": noise(mib), "state": noise(100), "disk": noise(mib)}
	h := w.startHost()
	h.open("vm", w.push(content))
	h.open("copy", h.volume("checkpoint", "vm", "--no-vm"))
	memory, err := os.ReadFile(h.Path("copy", "memory"))
	w.check(err)
	if bytes.Contains(memory, content["memory"][:page]) {
		t.Fatal("a snapshot without the VM has its memory")
	}
}
