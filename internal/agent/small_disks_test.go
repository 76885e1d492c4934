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

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent"
)

// startHostOnSmallDisk keeps the cache on another disk.
func (w *world) startHostOnSmallDisk(size int, flags ...string) host {
	h := w.newHost(append(flags, "--cache", w.TempDir())...)
	w.diskOfSize(h.State, size)
	h.start()
	return h
}

// checkpointPatiently repeats a checkpoint for a few seconds, and returns the last error.
func (h host) checkpointPatiently(name string) (err error) {
	for range 8 {
		if _, err = h.CheckpointVolume(h.w.within(timeout/4), &api.CheckpointVolumeRequest{Name: name}); err == nil {
			break
		}
		time.Sleep(moment)
	}
	return err
}

func TestWarmingAdmitsWhatAFullDiskLeftOut(t *testing.T) {
	w := newWorld(t, 1)
	cache := t.TempDir()
	w.diskOfSize(cache, 4*mib)
	h := w.startHost("--cache", cache)
	warmed, err := h.WarmSnapshot(w.ctx, &api.WarmSnapshotRequest{Snapshot: w.push(files{"disk": noise(16 * mib)})})
	if err == nil && warmed.LeftOutBytes < 10*mib {
		t.Errorf("a cache on a disk of 4 MiB answered %v", warmed)
	}
}

func TestCheckpointsGoOnWhenAVolumeOutgrowsTheStateDisk(t *testing.T) {
	w := newWorld(t, 1)
	const step, turns = mib / 2, 100
	h := w.startHostOnSmallDisk(16 * step)
	h.create("vm", map[string]int64{"disk": turns * step})
	for turn := range turns {
		disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY, 0)
		if err == nil {
			_, err = disk.WriteAt(noise(step), int64(turn*step))
			err = errors.Join(err, disk.Close())
		}
		if err != nil {
			t.Fatalf("a merge has taken the room of write %d: %v", turn+1, err)
		}
		if err := h.checkpointPatiently("vm"); err != nil {
			t.Fatalf("checkpoint %d always fails: %v", turn+1, err)
		}
	}
}

func TestTheCacheLeavesRoomForACheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	w.diskOfSize(h.State, 160*mib)
	h.start()
	h.create("vm", nil)
	w.check(os.WriteFile(h.Path("vm", "disk"), noise(60*mib), 0o600))
	h.open("reader", w.push(files{"disk": noise(80 * mib)}))
	_, err := os.ReadFile(h.Path("reader", "disk"))
	w.check(err)
	h.close("reader")
	if err := h.checkpointPatiently("vm"); err != nil {
		t.Errorf("60 MiB of writes cannot be saved on a disk of 160 MiB: %v", err)
	}
}

func TestAnAgentCanOpenWhatItHasSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(256*mib, "--max-memory", fmt.Sprint(agent.MinMemoryBytes))
	h.create("vm", nil)
	// The indexes get an eighth of the memory, and each version of a file costs a page of that.
	const count = 250
	var saved string
	for turn := range int(agent.MinMemoryBytes/8/page/count) + 2 {
		for i := range count {
			w.check(os.WriteFile(h.Path("vm", fmt.Sprint("f", i)), fmt.Append(nil, turn, i), 0o600))
		}
		resp, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: "vm"})
		if err != nil && saved != "" {
			break // a refusal confirms nothing
		}
		w.check(err)
		saved = resp.Snapshot.Id
	}
	h.close("vm")
	h.KillServer()
	if err := h.tryOpen("vm", saved); err != nil {
		t.Errorf("the idle agent cannot open its own checkpoint: %v", err)
	}
}

func TestVolumesCannotUseUpTheAgentsDescriptors(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.Command = append([]string{needProgram(t, "prlimit"), "--nofile=1024"}, h.Command...)
	w.diskOfSize(h.State, 256*mib)
	h.start()
	const volumes = 24
	for v := range volumes {
		h.create(fmt.Sprint("vm", v), nil)
	}
	for v := range volumes {
		for i := range 20 {
			err := os.WriteFile(h.Path(fmt.Sprint("vm", v), fmt.Sprint("f", i)), []byte("x"), 0o600)
			if err != nil && !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("a write got %v", err)
			}
		}
	}
	if err := h.checkpointPatiently("vm0"); err != nil {
		t.Errorf("the checkpoint that would free descriptors got %v", err)
	}
}

// writeUntilItStops has the guest write to a disk that has no room.
func (q *drivenQEMU) writeUntilItStops() {
	const write = 1
	q.ask("writel %d %d", requestAt, write)
	q.submit(descriptor{requestAt, 16, hasNext, 1}, descriptor{freeAt, 16 * page, hasNext, 2}, descriptor{requestAt + 16, 1, isWritten, 0})
	q.w.eventually("the VM stops", func() bool {
		status, err := q.Status()
		q.w.check(err)
		return status == "io-error"
	})
}

func TestACheckpointFreesAQEMUThatHasSpentItsBudget(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHostOnSmallDisk(160 * mib)
	h.open("vm", w.pushQEMUFiles())
	q := h.startDrivenQEMU("vm", "cache=none")
	w.wantError("spending the budget", os.WriteFile(h.Path("vm", "large"), bytes.Repeat([]byte("y"), 100*mib), 0o600), syscall.ENOSPC)
	w.check(os.WriteFile(filepath.Join(h.State, "filler"), make([]byte, 16*mib), 0o600)) // so that no small write fits either
	q.writeUntilItStops()
	w.check(os.Remove(filepath.Join(h.State, "filler")))
	if err := h.beginCheckpoint("vm").await(); err != nil {
		t.Fatalf("the checkpoint that would make room got %v", err)
	}
	q.awaitRunning()
}

func TestCapturedMemoryDoesNotSpendTheGuestsBudget(t *testing.T) {
	w := newWorld(t, 1)
	const size = 68 * mib
	h := w.startHostOnSmallDisk(180 * mib)
	h.create("vm", map[string]int64{"memory": size, "disk": mib})
	f := w.startFirecracker(filepath.Dir(h.State), noise(size))
	h.attach("vm", f)
	f.change(func() {
		for number := range size / page {
			f.dirty[number] = true
		}
	})
	hasBegun, resume := w.stallNextUpload()
	checkpoint := h.beginCommand("checkpoint", "vm", "--firecracker", f.socket)
	w.eventually("the upload has begun", func() bool { return hasBegun() || checkpoint.isDone() })
	write := w.begin("the guest's write", func() ([]byte, error) { return nil, os.WriteFile(h.Path("vm", "disk"), noise(8*mib), 0o600) })
	write.endsWithin(10 * moment) // it may wait for the upload
	resume()
	w.check(checkpoint.await())
	if err := write.await(); err != nil {
		t.Errorf("the guest's first write got %v", err)
	}
}

// No volume has room for a copy of its writes, and all are saved at once.
func TestVolumesThatHaveFilledTheDiskTogetherAreAllSaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	w.diskOfSize(h.State, 32*mib)
	h.start()
	content := map[string][]byte{"a": noise(12 * mib), "b": noise(12 * mib), "c": noise(12 * mib)}
	for name := range content {
		h.create(name, nil)
	}
	var refusal error
	for name := range content {
		refusal = os.WriteFile(h.Path(name, "disk"), content[name], 0o600)
		info, err := os.Stat(h.Path(name, "disk"))
		w.check(err)
		content[name] = content[name][:info.Size()]
	}
	w.wantError("the last write", refusal, syscall.ENOSPC)
	var checks []func()
	for name, disk := range content {
		checkpoint := h.beginCheckpoint(name)
		checks = append(checks, func() {
			w.check(checkpoint.await())
			w.wantSnapshot(string(checkpoint.data), files{"disk": disk})
		})
	}
	for _, check := range checks {
		check()
	}
}
