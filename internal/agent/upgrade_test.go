package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func TestTheLastReleaseIsUpgradedUnderARunningVM(t *testing.T) {
	previous := localtest.LastRelease(t)
	w := newWorld(t, 1)
	h := w.newHost()
	present := h.Command[0]
	program := filepath.Join(t.TempDir(), "tidemark")
	w.check(os.Symlink(previous, program))
	h.Command[0] = program
	h.start()
	content := files{"memory": noise(mib), "disk": noise(mib)}
	open := &api.OpenVolumeRequest{Name: "vm", Snapshot: w.push(content), Token: "open"}
	_, err := h.OpenVolume(w.ctx, open)
	w.check(err)
	memory := w.mapMemory(h.Path("vm", "memory"))
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	first := h.volume("checkpoint", "vm", "--token", "first")
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)

	server := h.Status().ServerPid
	w.check(os.Remove(program))
	w.check(os.Symlink(present, program))
	h.Signal(syscall.SIGHUP)
	h.AwaitSuccessor(server)

	w.check(memory.evict())
	memory.want("the memory", content["memory"])
	copy(content["disk"][page:], noise(page))
	_, err = disk.WriteAt(content["disk"][page:2*page], page)
	w.check(err)
	_, err = h.OpenVolume(w.ctx, open)
	w.check(err)
	if again := h.volume("checkpoint", "vm", "--token", "first"); again != first {
		t.Errorf("a token made %s, and after the upgrade %s", first, again)
	}
	w.wantSnapshot(h.checkpoint("vm"), content)
	w.wantError("a close under the VM", h.closeIfSaved("vm"), api.VolumeInUse)
	memory.unmap()
	w.check(disk.Close())
	w.check(h.closeIfSaved("vm"))
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}
