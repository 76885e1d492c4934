package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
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
	h.attach("vm", f)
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
	w := newWorld(t, 1)
	const size = 8 * mib
	h := w.startHostOnSmallDisk(6 * mib)
	h.create("vm", map[string]int64{"memory": size})
	f := h.startBusyFirecracker(noise(size))
	h.attach("vm", f)
	err := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket).await()
	w.eventually("the VM runs", f.isRunning)
	if err != nil {
		t.Errorf("the checkpoint got %v", err)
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
	h.attach("vm", f)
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
	w := newWorld(t, 1)
	const size = 8 * mib
	h := w.startHostOnSmallDisk(12 * mib)
	filler := filepath.Join(h.State, "filler")
	w.check(os.WriteFile(filler, make([]byte, 6*mib), 0o600))
	sockets := map[string]string{}
	for _, name := range []string{"a", "b"} {
		h.create(name, map[string]int64{"memory": size})
		h.writeTo(name)
		sockets[name] = h.startBusyFirecracker(noise(size)).socket
	}
	save := func(name string) error {
		return h.beginCommand("checkpoint", name, "--firecracker", sockets[name]).await()
	}
	t.Log("beside the filler:", save("a"))
	w.check(os.Remove(filler))
	if b, a := save("b"), save("a"); a != nil && b != nil {
		t.Errorf("neither can be saved: %v", a)
	}
}

func (h host) wantSaved(name string, f *fakeFirecracker, flags ...string) {
	h.w.Helper()
	snapshot := h.volume(append([]string{"checkpoint", name, "--firecracker", f.socket}, flags...)...)
	h.w.wantSnapshot(snapshot, files{"memory": f.memory, "state": f.devices})
}

func TestVMsThatOutgrowTheStateDiskAreSavedAtOnce(t *testing.T) {
	w := newWorld(t, 1)
	const size = 8 * mib
	h := w.startHostOnSmallDisk(6 * mib)
	var waits []func()
	for _, name := range []string{"a", "b", "c"} {
		h.create(name, map[string]int64{"memory": size})
		drive := h.writeTo(name)
		f := h.startBusyFirecracker(noise(size))
		first := h.beginCommand("checkpoint", name, "--firecracker", f.socket)
		waits = append(waits, func() {
			w.check(first.await())
			f.run(1, 2, 3)
			h.wantSaved(name, f, "--save-as", "default/"+name)
			h.wantSaved(name, f)
			w.check(drive.Close())
			w.check(h.closeIfSaved(name))
		})
	}
	for _, wait := range waits {
		wait()
	}
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestAGrantLetsAVMOutgrowTheStateDisk(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	h.KillAll()
	w.diskOfSize(h.State, 6*mib)
	h.start()
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(w.push(files{"memory": noise(16 * mib)}), "1")})
	w.check(err)
	f := h.startBusyFirecracker(noise(16 * mib))
	h.attach("vm", f)
	h.wantSaved("vm", f)
}

func TestATrackedQEMUThatOutgrowsTheStateDiskIsSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newTrackingHost("--cache", w.TempDir())
	w.diskOfSize(h.State, 6*mib)
	h.start()
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=writeback")
	q.write(freeAt, noise(8*mib))
	q.wantCopied(h, 8*mib)
	q.wantCopied(h, 0)
}

func TestAnUntrackedQEMUThatOutgrowsTheStateDiskIsSaved(t *testing.T) {
	h := newWorld(t, 1).startHostOnSmallDisk(6 * mib)
	h.open("vm", h.w.pushQEMUFiles())
	q := h.startLockedQEMU("vm")
	for range 2 {
		q.wantCheckpoint(h, "vm")
	}
}

// failCaptureInOutage returns a VM whose capture has filled the state disk and failed, and the disk of its volume "vm".
func (h host) failCaptureInOutage() (*fakeFirecracker, []byte) {
	w := h.w
	h.create("vm", map[string]int64{"memory": 8 * mib})
	disk := noise(page)
	w.check(os.WriteFile(h.Path("vm", "disk"), disk, 0o600))
	f := h.startBusyFirecracker(noise(8 * mib))
	h.attach("vm", f)
	w.refusingUploads.Store(true)
	defer w.refusingUploads.Store(false)
	h.wantRefusal(1, "no space left", "checkpoint", "vm", "--firecracker", f.socket)
	w.eventually("the VM runs", f.isRunning)
	return f, disk
}

func TestAVMIsSavedAfterItsCaptureHasFilledTheDiskInAnOutage(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(6 * mib)
	f, disk := h.failCaptureInOutage()
	h.KillServer()
	w.wantSnapshot(h.volume("checkpoint", "vm", "--firecracker", f.socket), files{"memory": f.memory, "state": f.devices, "disk": disk})
}

func TestDisksAreSavedWithoutAVMWhoseCaptureHasFilledTheDisk(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(6 * mib)
	f, disk := h.failCaptureInOutage()
	captured, err := os.ReadFile(h.Path("vm", "memory.diff"))
	w.check(err)
	for range 2 {
		w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"memory": make([]byte, len(f.memory)), "disk": disk})
		w.wantFile(h.Path("vm", "memory.diff"), captured)
	}
}

// saveBesideAnUpload saves a VM while another's upload has the state disk's room, and is stalled for some time.
// It checks the snapshot if there is one.
func saveBesideAnUpload(w *world, stall time.Duration) (took time.Duration, _ error) {
	const size, belowTheFloor = 8*mib - 320<<10, 112 << 10
	h := w.startHostOnSmallDisk(8 * mib)
	h.create("first", map[string]int64{"memory": size})
	h.create("second", map[string]int64{"memory": mib})
	h.writeTo("first")
	h.writeTo("second")
	f, g := h.startBusyFirecracker(noise(size)), h.startBusyFirecracker(noise(mib))
	hasBegun, resume := w.stallNextUpload()
	first := h.beginCommand("checkpoint", "first", "--firecracker", f.socket)
	w.eventually("the upload has begun", hasBegun)
	var stat syscall.Statfs_t
	w.check(syscall.Statfs(h.State, &stat))
	w.check(os.WriteFile(filepath.Join(h.State, "filler"), make([]byte, max(0, int64(stat.Bavail)*stat.Bsize-belowTheFloor)), 0o600))
	var isCapturing atomic.Bool
	g.change(func() { g.duringCreate = func() { isCapturing.Store(true) } })
	began := time.Now()
	second := h.beginCommand("checkpoint", "second", "--firecracker", g.socket)
	w.eventually("the second capture has begun", func() bool { return isCapturing.Load() || second.isDone() })
	second.endsWithin(stall)
	resume()
	w.check(first.await())
	err := second.await()
	took = time.Since(began)
	if err == nil {
		w.wantSnapshot(string(bytes.TrimSpace(second.data)), files{"memory": g.memory, "state": g.devices})
	}
	return took, err
}

const longestWaitForAnUpload = 15 * time.Second

func TestACaptureWaitsForTheRoomThatAnotherVMsUploadHas(t *testing.T) {
	if took, err := saveBesideAnUpload(newWorld(t, 1), 2*moment); err != nil && took <= longestWaitForAnUpload {
		t.Fatal(err)
	}
}

func TestACaptureOutwaitsALongUploadOfAnotherVM(t *testing.T) {
	bug := knownbug.Open(t, "capture-fails-beside-a-long-upload")
	if _, err := saveBesideAnUpload(newWorld(t, 1), longestWaitForAnUpload+5*time.Second); err != nil {
		bug.Fatalf("the second checkpoint got %v", err)
	}
}
