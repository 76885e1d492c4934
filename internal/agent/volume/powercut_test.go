//go:build powercut

package volume_test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

func mountImage(t *testing.T, image string) string {
	dir := t.TempDir()
	loopdisk.Mount(t, image, dir)
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

// A copy of a loop device's file has what the kernel had written, and nothing that was
// only in memory. The test needs root; `make power-cut` runs it.
func TestPowerCutLeavesTheLastCheckpointsName(t *testing.T) {
	r := startRepository(t, 1, 1)
	image := loopdisk.Create(t, "1G")
	h := newHostIn(t, r, mountImage(t, image))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	for range 5 {
		write(t, v, "disk", noise(block), 0)
		checkpoint, err := v.Freeze()
		must(t, err)
		write(t, v, "disk", noise(block), 0) // a volume with no unsaved writes would be dropped
		last, err := checkpoint.Publish(h.ctx(), volume.PublishOptions{})
		must(t, err)
		cut := loopdisk.Copy(t, image)

		rebooted := &host{t: t, repository: r, dir: mountImage(t, cut)}
		rebooted.options.BootID = "second"
		rebooted.register()
		rebooted.start()
		found := rebooted.Volume("sandbox")
		if found == nil {
			t.Error("the volume is not listed")
		} else if status := found.Status(); status.Snapshot != last.Id {
			t.Errorf("the last checkpoint is %s, and the volume shows %q and says: %v", last.Id, status.Snapshot, status.Err)
		}
		rebooted.kill()
	}
}

// The durable capture keeps its snapshot. The other gets none, although its file and some of its bytes may be on the disk.
func TestAPowerCutEndsOnlyTheCapturesThatWait(t *testing.T) {
	r := startRepository(t, 1, 1)
	image := loopdisk.Create(t, "1G")
	h := newHostIn(t, r, mountImage(t, image))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	write(t, v, "disk", noise(block), 0)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "durable"}))
	saved, err := v.Captures.Await(h.ctx(), "durable")
	must(t, err)
	h.refuseUploads()
	write(t, v, "disk", noise(block), 0)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "waiting"}))
	want := files{"disk": noise(block)}
	write(t, v, "disk", want["disk"], 0)
	must(t, v.Sync())

	rebooted := &host{t: t, repository: r, dir: mountImage(t, loopdisk.Copy(t, image))}
	rebooted.options.BootID = "second"
	rebooted.register()
	rebooted.start()
	defer rebooted.kill()
	found := rebooted.Volume("sandbox")
	if snapshot, err := found.Captures.Await(rebooted.ctx(), "durable"); snapshot.GetId() != saved.Id {
		t.Errorf("the durable capture has %v and %v", snapshot, err)
	}
	if _, err := found.Captures.Await(rebooted.ctx(), "waiting"); !errors.Is(err, volume.ErrUnknownCapture) {
		t.Errorf("the waiting capture has %v", err)
	}
	expect(t, found, want)
}

func TestAPowerCutSoonAfterAnOpenLeavesNoDamagedVolume(t *testing.T) {
	r := startRepository(t, 1, 1)
	image := loopdisk.Create(t, "1G")
	dir := mountImage(t, image)
	create(t, newHostIn(t, r, dir), "sandbox", nil)
	must(t, dirs.WriteFile(dir+"/other", nil)) // ext4 then commits all names, but no other file's bytes

	rebooted := &host{t: t, repository: r, dir: mountImage(t, loopdisk.Copy(t, image))}
	rebooted.options.BootID = "second"
	rebooted.register()
	rebooted.start()
	for _, v := range rebooted.Volumes() {
		t.Errorf("volume %s is left, and says: %v", v.Name(), v.Status().Err)
	}
	rebooted.kill()
}

// Nobody closes a volume twice, so one that came back would keep its name and raise an alarm for ever.
func TestAClosedVolumeStaysClosedAfterAPowerCut(t *testing.T) {
	for name, before := range map[string]func(*host, *volume.Volume){
		"with unsaved writes": func(*host, *volume.Volume) {},
		"with no record": func(h *host, v *volume.Volume) {
			must(h.t, os.Remove(h.pathIn(v, "record")))
			h.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRepository(t, 1, 1)
			image := loopdisk.Create(t, "1G")
			h := newHostIn(t, r, mountImage(t, image))
			v := create(t, h, "sandbox", map[string]int64{"disk": block})
			write(t, v, "disk", noise(block), 0)
			before(h, v)
			must(t, exec.Command("sync", "--file-system", h.dir).Run()) // the kernel may write the files back at any time
			must(t, h.Volume("sandbox").Close(h.ctx()))

			rebooted := &host{t: t, repository: r, dir: mountImage(t, loopdisk.Copy(t, image))}
			rebooted.options.BootID = "second"
			rebooted.register()
			rebooted.start()
			defer rebooted.kill()
			for _, found := range rebooted.Volumes() {
				t.Errorf("the volume is back, and says: %v", found.Status().Err)
			}
		})
	}
}

// A fork's synced writes lie on a capture that the power cut ends, so they need its bytes too. A rollback outlasts the cut.
func TestAPowerCutKeepsTheSyncedWritesOfAForkAndOfARollback(t *testing.T) {
	r := startRepository(t, 1, 1)
	image := loopdisk.Create(t, "1G")
	h := newHostIn(t, r, mountImage(t, image))
	v := create(t, h, "sandbox", map[string]int64{"disk": 4 * block})
	saved := files{"disk": noise(4 * block)}
	write(t, v, "disk", saved["disk"], 0)
	first := publish(t, h, v)
	publish(t, h, v)
	h.refuseUploads()
	captured := saved.written("disk", noise(block), block)
	write(t, v, "disk", captured["disk"][block:2*block], block)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "step"}))
	children, err := h.Fork(h.ctx(), v, volume.ForkPoint{Token: "step"}, []volume.Child{{Name: "busy"}, {Name: "idle"}})
	must(t, err)
	must(t, v.Sync())
	rolledBack, err := h.RollBack(h.ctx(), v, volume.RollbackOptions{Snapshot: first.Id, Token: "back"})
	must(t, err)
	own := noise(block)
	for _, v := range []*volume.Volume{children[0], rolledBack} {
		write(t, v, "disk", own, 3*block)
		must(t, v.Sync())
	}

	rebooted := &host{t: t, repository: r, dir: mountImage(t, loopdisk.Copy(t, image))}
	rebooted.options.BootID = "second"
	rebooted.register()
	rebooted.start()
	defer rebooted.kill()
	if left := rebooted.Volumes(); len(left) != 2 {
		t.Fatalf("%d volumes are left, and two had synced writes of their own", len(left))
	}
	for name, below := range map[string]files{"busy": captured, "sandbox": saved} {
		want := below.written("disk", own, 3*block)
		expect(t, rebooted.Volume(name), want)
		expectSnapshot(t, r, publish(t, rebooted, rebooted.Volume(name)), want)
	}
}
