package agent_test

import (
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
)

func (h host) closeIfSaved(name string) error {
	_, err := h.CloseVolume(h.w.ctx, &api.CloseVolumeRequest{Name: name})
	return err
}

func TestACloseDropsNoKindOfChange(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	snapshot := w.push(files{"disk": noise(2 * page), "empty": nil})
	changes := map[string]func(dir string) error{
		"written":       func(dir string) error { return os.WriteFile(dir+"/disk", noise(2*page), 0o600) },
		"cut":           func(dir string) error { return os.Truncate(dir+"/disk", page) },
		"extended":      func(dir string) error { return os.Truncate(dir+"/disk", mib) },
		"made":          func(dir string) error { return os.WriteFile(dir+"/new", nil, 0o600) },
		"removed":       func(dir string) error { return os.Remove(dir + "/disk") },
		"removed-empty": func(dir string) error { return os.Remove(dir + "/empty") },
	}
	for name, change := range changes {
		w.check(change(h.open(name, snapshot).Path))
	}
	h.open("untouched", snapshot)
	h.create("zeros", map[string]int64{"disk": mib})
	h.create("scratch", map[string]int64{"disk": mib})
	w.writeAt(h.Path("scratch", "disk"), make([]byte, mib), noise(page), 0)
	h.KillServer()

	for name := range changes {
		w.wantError("closing the volume "+name, h.closeIfSaved(name), api.UnsavedWrites)
		h.checkpoint(name)
		w.check(h.closeIfSaved(name))
	}
	h.volume("close", "untouched")
	h.volume("close", "zeros")
	h.wantRefusal(4, "--discard", "close", "scratch")
	h.volume("close", "scratch", "--discard")
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestAWriteThatRacesWithACloseIsKeptOrRefused(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	for range 50 {
		h.create("vm", map[string]int64{"disk": page})
		disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY, 0)
		w.check(err)
		var closeErr error
		var closing sync.WaitGroup
		closing.Go(func() { _, closeErr = h.AgentServiceClient.CloseVolume(w.ctx, &api.CloseVolumeRequest{Name: "vm"}) })
		h.Status() // this takes about as long as the close needs to arrive
		_, writeErr := disk.Write(noise(page))
		closing.Wait()
		disk.Close()
		if (writeErr == nil) == (closeErr == nil) {
			t.Fatalf("the write got %v, and the close got %v", writeErr, closeErr)
		}
		h.close("vm")
	}
}

func TestAVolumeIsNotClosedUnderItsVM(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"memory": noise(mib), "disk": noise(mib)}
	snapshot := w.push(content)
	h.open("vm", snapshot)
	h.open("idle-fork", snapshot)
	memory := w.mapMemory(h.Path("vm", "memory"))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	h.KillServer()

	w.wantError("a close under an open disk", h.closeIfSaved("vm"), api.VolumeInUse)
	w.check(h.closeIfSaved("idle-fork"))
	w.check(disk.Close())
	w.wantError("a close under mapped memory", h.closeIfSaved("vm"), api.VolumeInUse)
	w.wantFile(h.Path("vm", "disk"), content["disk"])
	memory.unmap()
	w.check(h.closeIfSaved("vm"))
}

func TestAStoreThroughASharedMappingCountsAsUnsaved(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(mib)}
	h.open("vm", w.push(content))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	pages, err := unix.Mmap(int(disk.Fd()), 0, mib, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	w.check(err)
	w.check(disk.Close())
	pages[0]++
	content["disk"][0]++

	listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
	w.check(err)
	if dirty := listed.Volumes[0].DirtyBytes; dirty < page {
		t.Errorf("%d bytes are listed as unsaved", dirty)
	}
	w.check(unix.Munmap(pages))
	w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	w.wantSnapshot(h.checkpoint("vm"), content)
}

func TestAVolumeThatMayLackStoresIsNotClosedUnasked(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost("--no-resend")
	h.open("vm", w.push(files{"disk": noise(page)}))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	h.KillServer()
	w.wantError("a close under an open disk", h.closeIfSaved("vm"), api.VolumeInUse)
	w.check(disk.Close())
	w.wantError("a close before the loss is accepted", h.closeIfSaved("vm"), api.UnsavedWrites)
	h.volume("checkpoint", "vm", "--accept-loss")
	w.check(h.closeIfSaved("vm"))
}

func TestAVolumeIsNotClosedUnderARealQEMU(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	q := h.startQEMU("vm")
	h.wantRefusal(4, "volume_in_use", "close", "vm")
	q.wantCheckpoint(h, "vm")
}
