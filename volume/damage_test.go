package volume_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/lab/loopdisk"
	"github.com/tidemark/tidemark/volume"
)

// pathIn returns the path of something in a volume's directory.
func (h *host) pathIn(v *volume.Volume, name string) string {
	return filepath.Join(h.dir, "state", "volumes", fmt.Sprint(v.ID()), name)
}

// mountAt mounts an image until the test ends.
func mountAt(t *testing.T, image, dir string) string {
	loopdisk.Mount(t, image, dir)
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func tryCheckpoint(h *host, v *volume.Volume) error {
	checkpoint, err := v.Freeze()
	if err != nil {
		return err
	}
	_, err = checkpoint.Publish(h.ctx(), volume.PublishOptions{})
	return err
}

// wantDamaged checks that a volume can be neither read nor saved, before a restart and after one.
func wantDamaged(t *testing.T, h *host, name string) {
	t.Helper()
	for range 2 {
		v := h.Volume(name)
		if v == nil {
			t.Fatalf("%s is not listed", name)
		}
		errs := []error{tryCheckpoint(h, v), v.Status().Err}
		for _, file := range v.Files() {
			_, err := file.ReadAt(h.ctx(), make([]byte, 1), 0)
			errs = append(errs, err)
		}
		for i, err := range errs {
			if !errors.Is(err, volume.ErrDamaged) || errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("call %d on a damaged volume said: %v", i, err)
			}
		}
		h.restart()
	}
}

// The kernel tells only once that it has lost a write. The volume never forgets it, whoever asks first.
func TestALostWriteIsNeverServedOrSaved(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	for name, meet := range map[string]func(*testing.T, *host, *volume.Volume){
		"Checkpoint": func(*testing.T, *host, *volume.Volume) {},
		"Read": func(t *testing.T, h *host, v *volume.Volume) {
			if _, err := readFiles(h.ctx(), v); !errors.Is(err, volume.ErrDamaged) {
				t.Errorf("the read said: %v", err)
			}
			h.restart()
		},
		"Sync": func(t *testing.T, h *host, v *volume.Volume) {
			if err := v.File("disk").Sync(); !errors.Is(err, volume.ErrDamaged) {
				t.Errorf("the sync said: %v", err)
			}
			h.restart()
		},
		"Fold": func(t *testing.T, _ *host, v *volume.Volume) { discardCheckpoint(t, v) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			disk := loopdisk.MountThin(t, dir)
			h := newHostIn(t, r, dir)
			bystander := files{"disk": noise(block)}
			write(t, create(t, h, "bystander", map[string]int64{"disk": 0}), "disk", bystander["disk"], 0)
			v := create(t, h, "sandbox", map[string]int64{"disk": 0})
			discardCheckpoint(t, v)
			write(t, v, "disk", noise(block), 0)
			must(t, exec.Command("sync", "--file-system", dir).Run())
			disk.Lose(h.pathIn(v, "*/*.data"), func() { write(t, v, "disk", noise(4<<20), block) })

			meet(t, h, v)
			wantDamaged(t, h, "sandbox")
			expectSnapshot(t, r, publish(t, h, h.Volume("bystander")), bystander)
		})
	}
}

func TestADamagedVolumeKeepsItsFilesSizesAndHolds(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	last := publish(t, h, v)
	v.MarkDamaged(fmt.Errorf("a test: %w", syscall.ENOSPC))
	if len(v.Files()) != 1 || v.File("disk").Size() != block {
		t.Errorf("the volume has the files %v", v.Files())
	}
	wantDamaged(t, h, "sandbox")
	if text := h.Volume("sandbox").Status().Err.Error(); !strings.Contains(text, "a test") || !strings.Contains(text, last.Id) {
		t.Errorf("the error does not say what happened, and what is left: %s", text)
	}
	other := publish(t, h, create(t, h, "other", nil)) // this gives the holds time to be recovered
	h.awaitHolds(last.Head, other.Head)
	must(t, h.Volume("other").Close(h.ctx()))
	must(t, h.Volume("sandbox").Close(h.ctx()))
	h.awaitClean()
}

// Nobody may take the loss of a volume's record for a clean close.
func TestAVolumeWhoseRecordIsDeletedIsListedAsDamaged(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", noise(block), 0)
	h.kill()
	must(t, os.Remove(h.pathIn(v, "record")))
	h.start()
	if len(h.Volumes()) != 1 {
		t.Fatalf("%d volumes are listed", len(h.Volumes()))
	}
	wantDamaged(t, h, h.Volumes()[0].Name())
	if _, err := os.Stat(h.pathIn(v, "1/0.data")); err != nil {
		t.Errorf("its writes are gone: %v", err)
	}
	must(t, h.Volumes()[0].Close(h.ctx()))
	h.awaitClean()
}

// A file that the kernel refuses to open breaks only its volume, and only until the file is repaired.
func TestADamagedInodeStopsNoOtherVolume(t *testing.T) {
	t.Parallel()
	loopdisk.Need(t)
	image := loopdisk.Create(t, "64M")
	h := newHostIn(t, startRepository(t, 1, 1), mountAt(t, image, t.TempDir()))
	want := files{"disk": noise(block)}
	write(t, create(t, h, "whole", map[string]int64{"disk": 0}), "disk", want["disk"], 0)
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	write(t, v, "disk", want["disk"], 0)
	h.kill()
	must(t, exec.Command("sync", "--file-system", h.dir).Run())
	intact := loopdisk.Copy(t, image)
	loopdisk.Repair(t, intact) // or the replay of its journal would undo the damage

	for _, name := range []string{"1/0.data", "1", "inventory", "record", ""} {
		damaged := loopdisk.Copy(t, intact)
		must(t, exec.Command("debugfs", "-w", "-R", "clri "+strings.TrimPrefix(h.pathIn(v, name), h.dir), damaged).Run())
		h.replaceDisk(t, damaged)
		expect(t, h.Volume("whole"), want)
		for _, other := range h.Volumes() {
			if len(h.Volumes()) != 2 || other.ID() == v.ID() && !errors.Is(other.Status().Err, volume.ErrDamaged) {
				t.Errorf("with %q damaged, %d volumes are listed, and %s says: %v", name, len(h.Volumes()), other.Name(), other.Status().Err)
			}
		}
	}
	h.replaceDisk(t, intact)
	expect(t, h.Volume("sandbox"), want)
}

// replaceDisk restarts the process with another image mounted on its directory, and no reboot.
func (h *host) replaceDisk(t *testing.T, image string) {
	h.kill()
	must(t, syscall.Unmount(h.dir, syscall.MNT_DETACH))
	mountAt(t, image, h.dir)
	h.start()
}

// After a reboot, a volume that has lost a synced write is listed with an error.
func TestAPowerCutHidesNoSyncedWrite(t *testing.T) {
	t.Parallel()
	loopdisk.Need(t)
	r := startRepository(t, 1, 1)
	image := loopdisk.Create(t, "64M")
	h := newHostIn(t, r, mountAt(t, image, t.TempDir()))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	for range 4 {
		publish(t, h, v)
		write(t, v, "disk", noise(block), 0)
		must(t, v.File("disk").Sync())
		cut := loopdisk.Copy(t, image)
		loopdisk.Repair(t, cut)
		rebooted := &host{t: t, repository: r, dir: mountAt(t, cut, t.TempDir())}
		rebooted.options.BootID = "second"
		rebooted.register()
		rebooted.start()
		if found := rebooted.Volume("sandbox"); found == nil || !errors.Is(found.Status().Err, volume.ErrRebooted) {
			t.Error("a volume that has lost a write is not listed with an error")
		}
		rebooted.kill()
	}
}

// discardCheckpoint leaves a frozen generation, which is then folded in the background.
func discardCheckpoint(t *testing.T, v *volume.Volume) {
	checkpoint, err := v.Freeze()
	must(t, err)
	checkpoint.Discard()
}
