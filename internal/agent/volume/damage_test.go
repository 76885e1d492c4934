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

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/lab/loopdisk"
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
		t.Run(name, func(t *testing.T) { loseAWrite(t, r, "", directly, meet) })
		t.Run(name+"WithNoWitness", func(t *testing.T) { loseAWrite(t, r, noTmpfs, directly, meet) })
		t.Run(name+"WithNoWitnessOnOverlayfs", func(t *testing.T) { loseAWrite(t, r, noTmpfs, throughOverlayfs, meet) })
	}
}

// noTmpfs is a place where no witness can be kept.
const noTmpfs = "/proc"

// A mounting returns the directory in which a host sees a disk, and the disk's own path of that.
type mounting func(t *testing.T, disk string) (seen, stored string)

func directly(_ *testing.T, disk string) (seen, stored string) { return disk, disk }

// throughOverlayfs is how a container sees its root.
func throughOverlayfs(t *testing.T, disk string) (seen, stored string) {
	seen = t.TempDir()
	stored = filepath.Join(disk, "upper")
	work := filepath.Join(disk, "work")
	must(t, errors.Join(os.Mkdir(stored, 0o700), os.Mkdir(work, 0o700)))
	err := syscall.Mount("overlay", seen, "overlay", 0, fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", t.TempDir(), stored, work))
	if err != nil {
		testreport.CannotRun(t, "this test needs overlayfs: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(seen, syscall.MNT_DETACH) })
	return seen, stored
}

func loseAWrite(t *testing.T, r *repository, witnessBase string, mount mounting, meet func(*testing.T, *host, *volume.Volume)) {
	dir := t.TempDir()
	disk := loopdisk.MountThin(t, dir)
	seen, stored := mount(t, dir)
	h := newHostIn(t, r, seen)
	h.options = volume.WithWitnessUnder(h.options, witnessBase)
	h.restart()
	bystander := files{"disk": noise(block)}
	write(t, create(t, h, "bystander", map[string]int64{"disk": 0}), "disk", bystander["disk"], 0)
	v := create(t, h, "sandbox", map[string]int64{"disk": 0})
	if unchecked := v.Status().Unchecked; (unchecked != nil) != (witnessBase == noTmpfs) {
		t.Errorf("the reason why writes are unchecked is: %v", unchecked)
	}
	discardCheckpoint(t, v)
	write(t, v, "disk", noise(block), 0)
	data := stored + strings.TrimPrefix(h.pathIn(v, "*/*.data"), seen)
	disk.Lose(data, func() { write(t, v, "disk", noise(4<<20), block) })

	meet(t, h, v)
	wantDamaged(t, h, "sandbox")
	expectSnapshot(t, r, publish(t, h, h.Volume("bystander")), bystander)
}

// The file system stops, and is mounted again with no reboot. It has lost what it had not written back.
func TestAFileSystemThatCrashedIsNotTrusted(t *testing.T) {
	t.Parallel()
	loopdisk.Need(t)
	image := loopdisk.Create(t, "64M")
	h := newHostIn(t, startRepository(t, 1, 1), mountAt(t, image, t.TempDir()))
	want := files{"disk": noise(block)}
	write(t, create(t, h, "whole", map[string]int64{"disk": 0}), "disk", want["disk"], 0)
	for _, name := range []string{"overwritten", "extended"} {
		write(t, create(t, h, name, map[string]int64{"disk": 2 * block}), "disk", noise(block), 0)
	}
	must(t, exec.Command("sync", "--file-system", h.dir).Run())
	crashed := loopdisk.Copy(t, image)
	write(t, h.Volume("overwritten"), "disk", noise(block), 0)
	write(t, h.Volume("extended"), "disk", noise(block), block)
	create(t, h, "new", map[string]int64{"disk": block})

	h.replaceDisk(t, crashed)
	for _, name := range []string{"overwritten", "extended", "new"} {
		wantDamaged(t, h, name)
	}
	expect(t, h.Volume("whole"), want)
}

// Somebody puts an earlier copy of the directory over it, or in its place.
func TestADiskThatWentBackIsNotTrusted(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	since := map[string]func(*testing.T, *host, *volume.Volume){
		"AWrite": func(t *testing.T, _ *host, v *volume.Volume) { write(t, v, "disk", noise(block), 0) },
		"ACheckpoint": func(t *testing.T, h *host, v *volume.Volume) {
			publish(t, h, v)
			write(t, v, "disk", noise(block), block)
		},
		"AClose": func(t *testing.T, h *host, v *volume.Volume) { must(t, v.Close(h.ctx())) },
		"ASuccessor": func(t *testing.T, h *host, v *volume.Volume) {
			must(t, v.Close(h.ctx()))
			create(t, h, "sandbox", map[string]int64{"disk": block})
		},
	}
	for name, change := range since {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, r)
			v := create(t, h, "sandbox", map[string]int64{"disk": 0})
			publish(t, h, v)
			write(t, v, "disk", noise(16*block), 0)
			volumes := filepath.Join(h.dir, "state", "volumes")
			backup := filepath.Join(t.TempDir(), "backup")
			must(t, exec.Command("cp", "-a", volumes, backup).Run())
			change(t, h, v)
			h.kill()
			if name != "ACheckpoint" {
				must(t, os.RemoveAll(volumes))
			}
			must(t, exec.Command("cp", "-a", backup+"/.", volumes).Run())
			h.start()
			wantDamaged(t, h, "sandbox")
			for _, v := range h.Volumes() {
				wantDamaged(t, h, v.Name())
				must(t, h.Volume(v.Name()).Close(h.ctx()))
			}
			h.restart()
			if len(h.Volumes()) > 0 {
				t.Error("a damaged volume is still listed after its close")
			}
		})
	}
}

// A process that keeps no witness, or another one, must not make the next see damage.
func TestWritesUnderAnotherWitnessAreNoDamage(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	want := files{"disk": noise(block)}
	write(t, create(t, h, "sandbox", map[string]int64{"disk": 0}), "disk", want["disk"], 0)
	for _, base := range []string{noTmpfs, "", noTmpfs, ""} {
		h.options = volume.WithWitnessUnder(h.options, base)
		h.restart()
		v := h.Volume("sandbox")
		expect(t, v, want)
		publish(t, h, v)
		want = want.written("disk", noise(10), 5)
		write(t, v, "disk", want["disk"][5:15], 5)
	}
	h.forgetWitness() // while it runs
	publish(t, h, h.Volume("sandbox"))
	write(t, create(t, h, "later", map[string]int64{"disk": 0}), "disk", want["disk"], 0)
	h.restart()
	expect(t, h.Volume("sandbox"), want)
	expect(t, h.Volume("later"), want)
}

// A cleaner of old files takes some notes and leaves others. Whichever is gone, that is no damage.
func TestANoteThatIsDeletedIsNoDamage(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	want := files{"disk": noise(block)}
	create(t, h, "sandbox", map[string]int64{"disk": 0})
	for _, pattern := range []string{"*/*/*", "*/record", "*/inventory", "[0-9]*", "[a-z]*", "*"} {
		publish(t, h, h.Volume("sandbox"))
		write(t, h.Volume("sandbox"), "disk", want["disk"], 0)
		notes, _ := filepath.Glob(filepath.Join(h.WitnessPath(), pattern))
		for _, path := range notes {
			must(t, os.RemoveAll(path))
		}
		h.restart()
		if err := h.Volume("sandbox").Broken(); err != nil {
			t.Fatalf("without the notes %s: %v", pattern, err)
		}
		expect(t, h.Volume("sandbox"), want)
	}
}

// Writes whose checksums are gone, as in a new container, are reported until a checkpoint has them.
func TestWritesThatHaveNoChecksumsAreReportedAfterARestart(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	write(t, create(t, h, "sandbox", map[string]int64{"disk": 0}), "disk", noise(block), 0)
	h.restart()
	must(t, h.Volume("sandbox").Status().Unchecked)
	h.kill()
	h.forgetWitness()
	h.start()
	v := h.Volume("sandbox")
	if v.Status().Unchecked == nil {
		t.Error("nothing says that its writes are unchecked")
	}
	publish(t, h, v)
	write(t, v, "disk", noise(block), 0)
	must(t, v.Status().Unchecked)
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
	wantDamaged(t, h, "sandbox")
	h.kill()
	h.forgetWitness() // only that knew its name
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

// Closing is the only way to free a damaged volume's name and holds, so no damage may prevent it.
func TestAVolumeWhoseDirectoryIsDamagedCanBeClosed(t *testing.T) {
	t.Parallel()
	loopdisk.Need(t)
	for _, name := range []string{"", "record"} {
		image := loopdisk.Create(t, "64M")
		h := newHostIn(t, startRepository(t, 1, 1), mountAt(t, image, t.TempDir()))
		v := create(t, h, "sandbox", map[string]int64{"disk": block})
		publish(t, h, v)
		h.clearInode(t, h.pathIn(v, name))
		if err := h.Volume("sandbox").Broken(); !errors.Is(err, volume.ErrDamaged) {
			t.Fatalf("with %q damaged, the volume says: %v", name, err)
		}

		must(t, h.Volume("sandbox").Close(h.ctx()))
		eventually(t, func() error {
			if held := h.held(); len(held) > 0 {
				return fmt.Errorf("the host still holds %v", held)
			}
			return nil
		})
		want := files{"disk": noise(block)}
		write(t, create(t, h, "sandbox", map[string]int64{"disk": 0}), "disk", want["disk"], 0)
		h.restart()
		expect(t, h.Volume("sandbox"), want)
	}
}

// clearInode restarts the process with a file's inode destroyed. The disk keeps its loop device, because
// on another one the journal of holds would count as a copy, whose holds are never released.
func (h *host) clearInode(t *testing.T, path string) {
	h.kill()
	source, err := exec.Command("findmnt", "--noheadings", "--output", "SOURCE", "--mountpoint", h.dir).Output()
	must(t, err)
	device, err := os.Open(strings.TrimSpace(string(source))) // while it is open, unmounting does not free it
	must(t, err)
	defer device.Close()
	eventually(t, func() error { return syscall.Unmount(h.dir, 0) })
	must(t, exec.Command("debugfs", "-w", "-R", "clri "+strings.TrimPrefix(path, h.dir), device.Name()).Run())
	eventually(t, func() error { return syscall.Mount(device.Name(), h.dir, "ext4", 0, "") })
	h.start()
}

// replaceDisk restarts the process with another image mounted on its directory, and no reboot.
func (h *host) replaceDisk(t *testing.T, image string) {
	h.kill()
	must(t, syscall.Unmount(h.dir, syscall.MNT_DETACH))
	mountAt(t, image, h.dir)
	h.start()
}

// After a reboot, a volume that has lost a change is listed with an error, whether or not that was synced.
func TestAPowerCutHidesNoChange(t *testing.T) {
	t.Parallel()
	loopdisk.Need(t)
	r := startRepository(t, 1, 1)
	image := loopdisk.Create(t, "64M")
	h := newHostIn(t, r, mountAt(t, image, t.TempDir()))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	disk := v.File("disk")
	written := func() error { return errorOf(disk.WriteAt(h.ctx(), noise(block), 0)) }
	synced := func() error { return errors.Join(written(), disk.Sync()) }
	for i, change := range []func() error{
		synced, synced, synced, synced, written,
		func() error { return disk.PunchHole(h.ctx(), 0, block) },
		func() error { return disk.Truncate(0) },
		func() error { return errorOf(v.CreateFile("other")) },
		func() error { return v.RemoveFile("other") },
	} {
		publish(t, h, v)
		must(t, change())
		cut := loopdisk.Copy(t, image)
		loopdisk.Repair(t, cut)
		rebooted := &host{t: t, repository: r, dir: mountAt(t, cut, t.TempDir())}
		rebooted.options.BootID = "second"
		rebooted.register()
		rebooted.start()
		if found := rebooted.Volume("sandbox"); found == nil || !errors.Is(found.Status().Err, volume.ErrRebooted) {
			t.Errorf("a volume that has lost change %d is not listed with an error", i)
		}
		rebooted.kill()
	}
}

func errorOf[T any](_ T, err error) error { return err }

// discardCheckpoint leaves a frozen generation, which is then folded in the background.
func discardCheckpoint(t *testing.T, v *volume.Volume) {
	checkpoint, err := v.Freeze()
	must(t, err)
	checkpoint.Discard()
}

// A VM may map an image whose hold nothing else names, so the image must outlast damage to its record.
func TestAnImageOutlivesItsRecord(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	for name, damage := range map[string]func(record string) error{
		"Unreadable":  func(record string) error { return errors.Join(os.Remove(record), os.Mkdir(record, 0o700)) },
		"Empty":       func(record string) error { return os.Truncate(record, 0) },
		"NoDirectory": func(record string) error { return os.RemoveAll(filepath.Dir(record)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, r)
			l, v := newLineage(t, h)
			id := v.Mapped().ID()
			v.Mapped().Retain()
			must(t, v.Close(h.ctx()))
			must(t, r.sdk.DeleteSnapshot(t.Context(), l.newest.Id))
			h.options.KeepImage = func(asked uint64) bool { return asked == id }
			must(t, damage(filepath.Join(h.dir, "state", "images", fmt.Sprint(id), "record")))
			h.restartCold()
			h.restartCold()
			image := h.Image(id)
			if image == nil {
				t.Fatal("the image is gone")
			}
			got := make([]byte, image.Size())
			_, err := image.ReadAt(h.ctx(), got, 0)
			must(t, err)
			must(t, files{"memory": got}.equal(files{"memory": l.files["memory"]}))
			h.awaitHolds(l.newest.Head)
			image.Release()
			h.awaitClean()
			h.restart()
			if h.Image(id) != nil {
				t.Error("an image that was released has come back")
			}
		})
	}
}

// A host can lose its witness while VMs run.
func TestAnImageOutlivesItsRecordWithNoWitness(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	h.options = volume.WithWitnessUnder(h.options, noTmpfs)
	h.restart()
	l, v := newLineage(t, h)
	id := v.Mapped().ID()
	v.Mapped().Retain()
	must(t, v.Close(h.ctx()))
	must(t, r.sdk.DeleteSnapshot(t.Context(), l.newest.Id))
	h.options.KeepImage = func(asked uint64) bool { return asked == id }
	record := filepath.Join(h.dir, "state", "images", fmt.Sprint(id), "record")
	must(t, errors.Join(os.Remove(record), os.Mkdir(record, 0o700)))
	h.restartCold()
	if h.Image(id) == nil {
		t.Fatal("the image is gone")
	}
	h.awaitHolds(l.newest.Head)
}

// With no copy of a record, nothing says which holds and which image its volume needs.
func TestAVolumeWithNoReadableRecordKeepsItsHolds(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"Repaired", "Closed"} {
		t.Run(ending, func(t *testing.T) {
			r := startRepository(t, 1, 1)
			h := newHost(t, r)
			h.options = volume.WithWitnessUnder(h.options, noTmpfs)
			h.restart()
			l, v := newLineage(t, h)
			name, record, away := v.Name(), h.pathIn(v, "record"), filepath.Join(h.dir, "away")
			image := l.newest.Head
			l.step(h, v, volume.PublishOptions{})
			want := l.files.written("memory", noise(10), 0)
			write(t, v, "memory", want["memory"][:10], 0)
			must(t, r.sdk.DeleteSnapshot(t.Context(), l.newest.Id))
			must(t, errors.Join(os.Rename(record, away), os.Mkdir(record, 0o700)))
			h.restartCold()
			for range 2 { // this gives the holds time to be recovered
				other := create(t, h, "other", nil)
				publish(t, h, other)
				must(t, other.Close(h.ctx()))
			}
			h.awaitHolds(image, l.newest.Head)

			if ending == "Repaired" {
				must(t, errors.Join(os.Remove(record), os.Rename(away, record)))
				h.restartCold()
				must(t, h.Volume(name).Broken())
				expectSnapshot(t, r, publish(t, h, h.Volume(name)), want)
			}
			must(t, h.Volumes()[0].Close(h.ctx()))
			h.awaitClean()
		})
	}
}
