package agent_test

import (
	"bytes"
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

// stopQEMUBesideAnotherVolume returns a QEMU of the volume "vm" that has stopped for lack of room. The volume "other" has that room.
func stopQEMUBesideAnotherVolume(t *testing.T) (host, *drivenQEMU) {
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(160 * mib)
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=none")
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
		resumed := becomesTrue(2*time.Second, func() bool {
			status, err := q.Status()
			h.w.check(err)
			return status == "running"
		})
		if resumed {
			t.Fatalf("%s has resumed a VM that was leaving", server)
		}
		h.KillServer()
	}
}
