package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/lab/knownbug"
)

// startBusyFirecracker starts one whose guest has changed all of its memory.
func (h host) startBusyFirecracker(memory []byte) *fakeFirecracker {
	dir, err := os.MkdirTemp(filepath.Dir(h.State), "")
	h.w.check(err)
	f := h.w.startFirecracker(dir, memory)
	f.change(func() {
		for number := range len(memory) / page {
			f.dirty[number] = true
		}
	})
	return f
}

func TestManySmallWritersLeaveRoomToCaptureAVM(t *testing.T) {
	w := newWorld(t, 1)
	const size = 16 * mib
	h := w.startHostOnSmallDisk(96 * mib)
	h.create("vm", map[string]int64{"memory": size})
	f := h.startBusyFirecracker(noise(size))
	for i := range 4 {
		name := fmt.Sprint("writer", i)
		h.create(name, nil)
		_ = os.WriteFile(h.Path(name, "disk"), bytes.Repeat([]byte("y"), 25*mib), 0o600) // they cannot all fit
	}
	if err := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await(); err != nil {
		t.Errorf("the VM cannot be saved: %v", err)
	}
}

func TestAVMWithMoreMemoryThanTheStateDiskIsSaved(t *testing.T) {
	bug := knownbug.Open(t, "capture-needs-room")
	w := newWorld(t, 1)
	const size = 8 * mib
	h := w.startHostOnSmallDisk(6 * mib)
	h.create("vm", map[string]int64{"memory": size})
	f := h.startBusyFirecracker(noise(size))
	err := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await()
	w.eventually("the VM runs", f.isRunning)
	if err != nil {
		bug.Errorf("the checkpoint got %v", err)
	}
}

func TestACaptureThatDoesNotFitLeavesOtherVolumesAWayToBeSaved(t *testing.T) {
	w := newWorld(t, 1)
	const size = 8 * mib
	h := w.startHostOnSmallDisk(24 * mib)
	h.create("other", nil)
	disk := noise(20 * mib)
	w.check(os.WriteFile(h.Path("other", "disk"), disk, 0o600))
	h.create("vm", map[string]int64{"memory": size})
	memory := noise(size)
	f := h.startBusyFirecracker(memory)
	t.Log("the first checkpoint:", h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await())
	w.eventually("the VM runs", f.isRunning)
	other := h.beginCheckpoint("other")
	if err := other.await(); err != nil {
		t.Fatalf("the checkpoint that would make room got %v", err)
	}
	w.wantSnapshot(string(other.data), files{"disk": disk})
	w.eventually("the VM is saved", func() bool { // the room is freed in the background
		return h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await() == nil
	})
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": memory, "state": f.devices})
}

// Each VM fits on the disk alone. Two captures that ran at once would leave the same halves behind.
func TestTwoVMsWhoseCapturesHaveFailedAreSavedInTurn(t *testing.T) {
	bug := knownbug.Open(t, "failed-captures-keep-room")
	w := newWorld(t, 1)
	const size = 8 * mib
	h := w.startHostOnSmallDisk(12 * mib)
	filler := filepath.Join(h.State, "filler")
	w.check(os.WriteFile(filler, make([]byte, 6*mib), 0o600))
	sockets := map[string]string{}
	for _, name := range []string{"a", "b"} {
		h.create(name, map[string]int64{"memory": size})
		sockets[name] = h.startBusyFirecracker(noise(size)).socket
	}
	save := func(name string) error {
		return h.beginCommand("checkpoint", name, "--firecracker", sockets[name]).await()
	}
	t.Log("beside the filler:", save("a"))
	w.check(os.Remove(filler))
	if b, a := save("b"), save("a"); a != nil && b != nil {
		bug.Errorf("neither can be saved: %v", a)
	}
}
