package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestAGuestWaitsForTheRoomThatACaptureHasTaken(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"UntilItIsOffloaded": 36 * mib, "UntilItIsUploaded": 28 * mib} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			h := w.startHostOnSmallDisk(32 * mib)
			h.create("neighbour", map[string]int64{"disk": 16 * mib})
			h.create("vm", map[string]int64{"memory": int64(size)})
			f := h.startBusyFirecracker(noise(size))
			h.attach("vm", f)
			hasBegun, resume := w.stallNextUpload()
			checkpoint := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket)
			w.eventually("the upload has begun", hasBegun)
			disk := noise(8 * mib)
			write := w.begin("the guest's write", func() ([]byte, error) { return nil, os.WriteFile(h.Path("neighbour", "disk"), disk, 0o600) })
			write.endsWithin(10 * moment)
			resume()
			w.check(checkpoint.await())
			if err := write.await(); err != nil {
				t.Fatalf("another guest's write got %v", err)
			}
			w.wantFile(h.Path("neighbour", "disk"), disk)
			w.wantSnapshot(string(bytes.TrimSpace(checkpoint.data)), files{"memory": f.memory, "state": f.devices})
		})
	}
}

func TestWritesThatWaitForACaptureLeaveItRoomToGoOn(t *testing.T) {
	const diskSize, floor, writes, writeSize = 32 * mib, 32 * mib / 64, 16, 128 << 10
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(diskSize)
	disks := map[string]int64{}
	for i := range writes {
		disks[fmt.Sprint("disk", i)] = writeSize
	}
	h.create("neighbour", disks)
	h.create("vm", map[string]int64{"memory": 36 * mib})
	f := h.startBusyFirecracker(noise(36 * mib))
	h.attach("vm", f)
	hasBegun, resume := w.stallNextUpload()
	checkpoint := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket)
	w.eventually("the offload has begun", hasBegun)
	data := noise(writeSize)
	var waiting []*pending
	for name := range disks {
		disk, err := os.OpenFile(h.Path("neighbour", name), os.O_WRONLY, 0)
		w.check(err)
		waiting = append(waiting, w.begin("a guest's write", func() ([]byte, error) {
			_, err := disk.Write(data)
			return nil, errors.Join(err, disk.Close())
		}))
	}
	tookTheFloor := becomesTrue(time.Second, func() bool {
		var stat syscall.Statfs_t
		w.check(syscall.Statfs(h.State, &stat))
		return int64(stat.Bavail)*stat.Bsize < floor/2
	})
	resume()
	if tookTheFloor {
		t.Error("the writes that wait have taken the room for records")
	}
	w.check(checkpoint.await())
	for _, write := range waiting {
		w.check(write.await())
	}
	for name := range disks {
		w.wantFile(h.Path("neighbour", name), data)
	}
}

// stopQEMUBesideAnotherVolume returns a QEMU of the volume "vm" that has stopped for lack of room. The volume "other" has that room.
// Each function of before is called while the VM still runs.
func stopQEMUBesideAnotherVolume(t *testing.T, before ...func(host)) (host, *drivenQEMU) {
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(160 * mib)
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=none")
	for _, do := range before {
		do(h)
	}
	h.create("other", nil)
	w.check(os.WriteFile(h.Path("other", "disk"), bytes.Repeat([]byte("y"), 40*mib), 0o600))
	filler := filepath.Join(h.State, "filler")
	w.wantError("filling the disk", os.WriteFile(filler, make([]byte, 160*mib), 0o600), syscall.ENOSPC)
	info, err := os.Stat(filler)
	w.check(err)
	w.check(os.Truncate(filler, info.Size()-3*mib)) // that is within the reserve
	w.wantError("using up what was allowed before", os.WriteFile(h.Path("other", "more"), noise(8*mib), 0o600), syscall.ENOSPC)
	q.writeUntilItStops()
	return h, q
}

func TestAQEMUGoesOnOnceAnotherVolumesCheckpointHasMadeRoom(t *testing.T) {
	h, q := stopQEMUBesideAnotherVolume(t)
	h.w.check(h.beginCheckpoint("other").await())
	q.awaitRunning()
}

func TestAnotherVolumesCheckpointResumesNoQEMUAfterItsLast(t *testing.T) {
	h, q := stopQEMUBesideAnotherVolume(t)
	h.w.check(os.Remove(filepath.Join(h.State, "filler")))
	h.volume("checkpoint", "vm", "--last")
	for _, server := range []string{"the same server", "the next server"} {
		h.w.check(h.beginCheckpoint("other").await())
		if q.isResumedSoon() {
			t.Fatalf("%s has resumed a VM that was leaving", server)
		}
		h.KillServer()
	}
}

// isResumedSoon outwaits both of the tries that follow a checkpoint.
func (q *drivenQEMU) isResumedSoon() bool {
	return becomesTrue(2*time.Second, func() bool {
		status, err := q.Status()
		q.w.check(err)
		return status == "running"
	})
}

func TestAnotherVolumesCheckpointResumesAQEMUThatHasRunSinceItMayHaveLeft(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(host){
		"AfterARestart":     func(h host) { h.KillServer() },
		"AfterARefusedLast": func(h host) { h.wantRefusal(2, "pause it", "checkpoint", "vm", "--last") },
	} {
		t.Run(name, func(t *testing.T) {
			h, q := stopQEMUBesideAnotherVolume(t, before)
			h.w.check(h.beginCheckpoint("other").await())
			q.awaitRunning()
		})
	}
}

func TestAnotherProcesssRefusedWriteResumesNoQEMUAfterItsLast(t *testing.T) {
	h, q := stopQEMUBesideAnotherVolume(t)
	h.w.check(os.Remove(filepath.Join(h.State, "filler")))
	h.volume("checkpoint", "vm", "--last")
	h.w.wantError("spending the budget", os.WriteFile(h.Path("vm", "large"), make([]byte, 160*mib), 0o600), syscall.ENOSPC)
	h.w.check(h.beginCheckpoint("other").await())
	if q.isResumedSoon() {
		t.Error("a VM that was leaving has been resumed")
	}
}

func TestAnotherVolumesCheckpointResumesAQEMUThatStoppedUnderTheLastServer(t *testing.T) {
	h, q := stopQEMUBesideAnotherVolume(t)
	h.KillServer()
	h.w.check(h.beginCheckpoint("other").await())
	if !q.isResumedSoon() {
		t.Error("the VM stays stopped, although there is room")
	}
}
