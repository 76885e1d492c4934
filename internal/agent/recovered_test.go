package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark/tidemark/api"
)

const recoveredCard = "02:00:00:00:00:01"

// writeAndCrash syncs a write to the first page of the disk of the volume "vm", and not one to its second page.
// It returns once the host has rebooted, and has fenced its earlier life.
func (h host) writeAndCrash(content files) {
	w := h.w
	earlier := h.Status().Holder
	disk, err := os.OpenFile(h.insidePath("vm", "disk"), os.O_RDWR, 0)
	w.check(err)
	defer disk.Close()
	copy(content["disk"], noise(page))
	_, err = disk.Write(content["disk"][:page])
	w.check(errors.Join(err, disk.Sync()))
	_, err = disk.Write(noise(page))
	w.check(err)
	h.KillAll()
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.boot(recoveredCard)
	w.eventually("the earlier life is fenced", func() bool { return w.isFenced(earlier) && w.holds(earlier) == 0 })
}

func TestSyncedWritesCanBeSavedAfterAReboot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot(recoveredCard)
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	h.open("vm", template)
	w.check(w.sdk.DeleteSnapshot(w.ctx, template))
	h.writeAndCrash(content)
	if w.holds(h.Status().Holder) != 1 {
		t.Fatal("nothing keeps the layers under the synced writes")
	}
	h.KillAll()
	h.boot(recoveredCard)

	_, err := os.ReadFile(h.insidePath("vm", "disk"))
	w.wantError("a read", err, syscall.EIO)
	w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	h.wantRefusal(1, "--as-is", "checkpoint", "vm")
	h.wantRefusal(1, "--as-is", "suspend", "vm", "--as-is")
	saved := h.volume("checkpoint", "vm", "--as-is", "--token", "once")
	w.wantSnapshot(saved, content)
	h.KillServer()
	if again := h.volume("checkpoint", "vm", "--as-is", "--token", "once"); again != saved {
		t.Errorf("the token of %s has answered %s", saved, again)
	}
	w.check(h.closeIfSaved("vm"))
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestARebootedSandboxIsSavedWithoutItsVMAndUnderAnotherName(t *testing.T) {
	w := startWorld(t, 1, open, withSandboxes)
	h := w.newHost()
	h.boot(recoveredCard)
	content := files{"disk": noise(4 * page), "memory": noise(mib), "state": markedState()}
	name := w.newSandbox(content)
	h.volume("open", "vm", "--sandbox", name)
	h.writeAndCrash(content)

	if advice := h.listed("vm").Error; !strings.Contains(advice, "--no-vm --save-as") {
		t.Errorf("the volume says: %s", advice)
	}
	h.wantRefusal(1, "--save-as", "checkpoint", "vm", "--no-vm")
	h.wantRefusal(1, "--no-vm", "checkpoint", "vm", "--as-is", "--save-as", name+"-rescued")
	h.volume("checkpoint", "vm", "--no-vm", "--save-as", name+"-rescued")
	w.check(h.closeIfSaved("vm"))
	w.wantSnapshot(w.sandbox(name+"-rescued").Head, files{"disk": content["disk"], "memory": make([]byte, mib)})
	h.volume("open", "rescued", "--sandbox", name+"-rescued")
	h.volume("open", "vm", "--sandbox", name)
}

func TestSyncedWritesCanBeSavedAfterARebootWhereHostsNeedGrants(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	h.KillAll()
	h.boot(recoveredCard)
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
	w.check(err)
	h.writeAndCrash(content)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
}

// A scheduler fences a dead host long before that is back, which ends its grants too.
func TestSyncedWritesOutlastAFenceWithANewGrant(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
	w.check(err)
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY|os.O_SYNC, 0)
	w.check(err)
	copy(content["disk"], noise(page))
	_, err = disk.Write(content["disk"][:page])
	w.check(errors.Join(err, disk.Close()))
	earlier := h.Status().Holder
	h.KillAll()
	_, err = w.sdk.Raw().FenceHost(w.ctx, &api.FenceHostRequest{Holder: earlier, Reason: "a test", EvenIfAlive: true})
	w.check(err)
	w.eventually("its holds are released", func() bool { return w.holds(earlier) == 0 })
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	h.boot(recoveredCard)
	h.volume("extend", "vm", s.grant(template, "1"))
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is", "--timeout", "1m"), content)
}
