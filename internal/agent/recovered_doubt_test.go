package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/knownbug"
	"github.com/tidemark/tidemark/lab/loopdisk"
)

// A lostPin is a host that is off. It has synced a write to its volume "vm", whose hold the catalog has lost, and whose snapshot is deleted.
type lostPin struct {
	scheduler
	content files
	earlier string // the holder of its last boot
}

// losePinInPowerCut leaves the host with only what had reached its disk.
func losePinInPowerCut(t *testing.T) lostPin {
	s := newSchedulerIn(startWorld(t, 3, withGrants, answeringThroughOutages))
	loopdisk.Need(t)
	w, h := s.w, s.host
	h.KillAll()
	image := loopdisk.Create(t, "512M")
	loopdisk.Mount(t, image, h.State)
	t.Cleanup(func() {
		h.KillAll()
		w.check(syscall.Unmount(h.State, syscall.MNT_DETACH))
	})
	h.start()
	p := lostPin{scheduler: s, content: files{"disk": noise(4 * page)}, earlier: h.Status().Holder}
	template := w.push(p.content)
	w.eventually("the host has its ticket", func() bool { return client.JournalHasTickets(filepath.Join(h.State, "volumes", "holds")) })
	h.volume("open", "first", "--grant", s.grant(template, "1"))
	first := h.volume("checkpoint", "first")
	h.volume("close", "first")
	w.deleteNow(first) // that is shipped after the ticket and the releases
	w.loseDisks(true, func() {
		h.volume("open", "vm", "--grant", s.grant(template, "1"))
		h.writeAndSync(p.content)
		image = loopdisk.Copy(t, image)
		h.KillAll()
	})
	w.check(syscall.Unmount(h.State, syscall.MNT_DETACH))
	loopdisk.Mount(t, image, h.State)
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
	w.startAndRecover()
	w.deleteNow(template)
	if w.holds(p.earlier) != 0 {
		t.Fatal("the hold was not lost")
	}
	return p
}

func TestSyncedWritesOutlastAPowerCutThatTakesTheirHold(t *testing.T) {
	p := losePinInPowerCut(t)
	w, h := p.w, p.host
	h.boot(recoveredCard)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), p.content)
	w.check(h.closeIfSaved("vm"))
}

// The last boot's ticket is then all that keeps the layer.
func TestTheLastBootIsNotFencedWhileARecoveredVolumeIsRefusedItsHold(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	h.KillAll()
	h.boot(recoveredCard)
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	h.volume("open", "vm", "--grant", s.grant(template, "1"))
	disk, err := os.OpenFile(h.insidePath("vm", "disk"), os.O_WRONLY|os.O_SYNC, 0)
	w.check(err)
	copy(content["disk"], noise(page))
	_, err = disk.Write(content["disk"][:page])
	w.check(err)
	w.check(disk.Close())
	earlier := h.Status().Holder
	h.KillAll()
	w.check(os.Remove(filepath.Join(h.State, "volumes", "holds"))) // so that it has no hold to cite
	h.boot(recoveredCard)
	h.awaitProblem("agent_volume_at_risk")
	time.Sleep(4 * time.Second) // a fence takes half of that
	h.Signal(syscall.SIGTERM)   // nor may the agent fence it as it stops
	<-h.Exited()
	h.boot(recoveredCard)
	if w.isFenced(earlier) {
		t.Fatal("the last boot is fenced, although only its hold is under the synced write")
	}

	_, err = h.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: s.grant(template, "1")})
	w.check(err)
	w.eventually("the last boot is fenced", func() bool { return w.isFenced(earlier) })
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
}

func TestARecoveredSandboxThatWasRefusedItsHoldTakesItsGrant(t *testing.T) {
	bug := knownbug.Open(t, "recovered-sandbox-waits-for-its-fence")
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	grant := func() string { return s.signed(client.Grant{Sandbox: w.sandbox("ml/box").Id}, time.Hour) }
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	w.run("sandbox", "create", "ml/box", template)
	w.deleteNow(template)
	h.volume("open", "vm", "--grant", grant())
	h.writeAndSync(content)
	h.KillAll()
	w.check(os.Remove(filepath.Join(h.State, "volumes", "holds")))
	h.boot(recoveredCard)
	h.awaitProblem("agent_volume_at_risk")
	_, err := h.ExtendVolume(w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: grant()})
	if errors.Is(err, api.SandboxTaken) {
		bug.Fatalf("the last boot is still its writer: %v", err)
	}
	w.check(err)
}
