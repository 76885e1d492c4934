package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFirecrackerThatOnlyMapsItsPersistentMemoryIsSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib, "mapped-pmem": page})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, mib))
	h.attach("vm", f)
	f.run(1)
	attach := func(path string) []byte {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		w.check(err)
		defer file.Close()
		pages, err := unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
		w.check(err)
		w.Cleanup(func() { w.check(unix.Munmap(pages)) })
		f.change(func() { f.config = fmt.Sprintf(`{"pmem": [{"path_on_host": %q}]}`, filepath.Base(path)) })
		return pages
	}
	stored := noise(page)
	copy(attach(h.Path("vm", "mapped-pmem")), stored)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices, "mapped-pmem": stored})

	attach(filepath.Join(t.TempDir(), "mapped-pmem"))
	h.wantRefusal(1, "is not a file of the volume", "checkpoint", "vm", "--firecracker", f.socket)
}

func TestAFirecrackerThatWasLoadedButNotResumedIsSavedWhilePacketsArrive(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	f.run(1)
	f.change(func() {
		f.state = "Paused"
		f.receives = true
	})
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
	if f.isRunning() {
		t.Error("the VM was resumed")
	}
}

func TestWhatFirecrackersDevicesWriteWhileTheyAreSavedIsInTheSnapshot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	f.change(func() { f.hasVsock = true })
	for round := range 2 {
		f.run(round, 10+round)
		w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
		// The devices write even if the snapshot then fails.
		h.wantRefusal(1, `by Firecracker: "open /missing/state`, "checkpoint", "vm", "--firecracker", f.socket, "--firecracker-dir", "/missing")
	}
}

func TestUnpluggedMemoryIsZerosInTheSnapshot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	memory := noise(mib)
	h.open("vm", w.push(files{"memory": memory}))
	f := w.startFirecracker(filepath.Dir(h.State), memory)
	h.attach("vm", f)
	f.run(1)
	f.change(func() {
		f.unplugged = 100
		clear(f.memory[mib-100*page:])
	})
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
}

// The file from which a VM was loaded can have old bytes where the VM has no memory plugged in.
func TestMemoryThatIsPluggedInAgainIsSavedAsTheVMSeesIt(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	for name, nextKind := range map[string]string{"old-bytes": "Full", "zeros": "Diff"} {
		memory := noise(mib)
		if name == "zeros" {
			clear(memory[mib-100*page:])
		}
		h.open(name, w.push(files{"memory": memory}))
		dir, err := os.MkdirTemp(filepath.Dir(h.State), "fc")
		w.check(err)
		h.writeTo(name)
		f := w.loadFirecracker(dir, h.Path(name, "memory"))
		f.run(1)
		f.change(func() { f.unplugged = 100 })
		w.writeAt(h.Path(name, "memory.diff"), make([]byte, mib), noise(page), 0) // so a full snapshot follows
		h.volume("checkpoint", name, "--firecracker", f.socket)
		f.change(func() { f.unplugged = 0 })
		w.wantSnapshot(h.volume("checkpoint", name, "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
		f.wantKinds(w, "Full", nextKind)
	}
}

func TestAMemoryFileThatIsTooSmallIsExplained(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": mib})
	f := w.startFirecracker(filepath.Dir(h.State), make([]byte, 3*mib))
	h.attach("vm", f)
	h.wantRefusal(1, "the VM has 3 MiB of memory", "checkpoint", "vm", "--firecracker", f.socket)
}

func TestARunningVMIsSavedRightlyAfterACheckpointWithoutIt(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.open("vm", w.push(files{"memory": noise(mib)}))
	f := w.loadFirecracker(filepath.Dir(h.State), h.Path("vm", "memory"))
	h.attach("vm", f)
	for round := range 3 {
		f.run(round, 10+round, 20+round)
		w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices})
		w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"memory": make([]byte, mib)})
	}
	f.wantKinds(w, "Diff", "Diff", "Diff")
}
