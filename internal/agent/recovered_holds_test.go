package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func (h host) writeAndSync(content files) {
	disk, err := os.OpenFile(h.Path("vm", "disk"), os.O_WRONLY|os.O_SYNC, 0)
	h.w.check(err)
	copy(content["disk"], noise(page))
	_, err = disk.Write(content["disk"][:page])
	h.w.check(errors.Join(err, disk.Close()))
}

// dieAndBeFenced leaves the host down, with no holds and no cache.
func (h host) dieAndBeFenced() {
	w := h.w
	earlier := h.Status().Holder
	h.KillAll()
	_, err := w.sdk.Raw().FenceHost(w.ctx, &api.FenceHostRequest{Holder: earlier, Reason: "a test", EvenIfAlive: true})
	w.check(err)
	w.eventually("its holds are released", func() bool { return w.holds(earlier) == 0 })
	w.check(os.RemoveAll(filepath.Join(h.State, "cache")))
}

func (w *world) objectOf(l *api.Layer) string {
	store := w.cluster.File().Stores()[0]
	return filepath.Join(store.Dir, store.Bucket, l.Key)
}

// signed completes a grant for the scheduler's host.
func (s scheduler) signed(g client.Grant, lifetime time.Duration) string {
	g.Host, g.Namespace, g.Deadline = "web-17", "ml", time.Now().Add(lifetime)
	grant, err := s.signer.Sign(g)
	s.w.check(err)
	return grant
}

func TestARecoveredVolumeNeedsNoMemoryThatItHadLeftOut(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	content := files{"disk": noise(4 * page), "memory": noise(mib), "state": noise(100)}
	template := w.push(content)
	object := w.objectOf(w.chainOf(template)[0])
	h.open("vm", template)
	h.volume("checkpoint", "vm", "--no-vm")
	w.run("rm", "--yes", "--now", template)
	h.writeAndSync(content)
	h.dieAndBeFenced()
	w.eventually("the memory is deleted", func() bool {
		_, err := os.Stat(object)
		return errors.Is(err, os.ErrNotExist)
	})
	h.boot(recoveredCard)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--no-vm"), files{"disk": content["disk"], "memory": make([]byte, mib)})
}

func TestAFencedHostsSandboxIsSavedWithTwoGrantsInARow(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	content := files{"disk": noise(4 * page)}
	w.run("sandbox", "create", "ml/old", w.push(content))
	w.run("sandbox", "create", "ml/new")
	h.volume("open", "vm", "--grant", s.signed(client.Grant{Sandbox: w.sandbox("ml/old").Id}, time.Hour))
	h.writeAndSync(content)
	last := h.volume("checkpoint", "vm")
	h.writeAndSync(content)
	h.dieAndBeFenced()
	h.boot(recoveredCard)
	h.volume("extend", "vm", s.signed(client.Grant{Snapshot: last}, time.Hour))
	h.volume("extend", "vm", s.signed(client.Grant{Sandbox: w.sandbox("ml/new").Id}, time.Hour))
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is", "--save-as", "ml/new"), content)
}

func TestARenewalOutlastsAReboot(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	h.KillAll()
	h.boot(recoveredCard)
	content := files{"disk": noise(4 * page)}
	h.volume("open", "vm", "--grant", s.grant(w.push(content), "first"))
	h.volume("extend", "vm", s.grant("", "renewed"))
	h.writeAndCrash(content)
	h.KillServer()
	saved := h.volume("checkpoint", "vm", "--as-is")
	w.wantSnapshot(saved, content)
	snapshot, _, err := w.sdk.Snapshot(w.ctx, saved)
	w.check(err)
	if snapshot.Labels["session"] != "renewed" {
		t.Errorf("the checkpoint has the terms %v", snapshot.Labels)
	}
	w.check(h.closeIfSaved("vm"))
	w.eventually("all holds are released", func() bool { return w.holds(h.Status().Holder) == 0 })
}

func TestTheAdviceAfterARebootLeavesOutAnUnmappedVMThatIsOutdated(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot(recoveredCard)
	content := files{"disk": noise(4 * page), "memory": noise(mib), "state": markedState()}
	h.volume("open", "vm", w.push(content), "--memory", "")
	h.writeAndCrash(content)
	advice := strings.Fields(strings.Split(h.listed("vm").Error, "`")[1])
	w.wantSnapshot(h.volume(advice[2:]...), files{"disk": content["disk"], "memory": make([]byte, mib)})
}

func TestAFencedHostsSandboxIsSavedThoughItsTemplateIsDeleted(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	grant := func(name string) string { return s.signed(client.Grant{Sandbox: w.sandbox(name).Id}, time.Hour) }
	content := files{"disk": noise(4 * page)}
	template := w.push(content)
	w.run("sandbox", "create", "ml/old", template)
	w.run("sandbox", "create", "ml/new")
	w.run("rm", "--yes", "--now", template)
	h.volume("open", "vm", "--grant", grant("ml/old"))
	h.writeAndSync(content)
	h.dieAndBeFenced()
	h.boot(recoveredCard)
	h.volume("extend", "vm", grant("ml/old"))
	h.volume("extend", "vm", grant("ml/new"))
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is", "--save-as", "ml/new"), content)
	w.eventually("the old sandbox is free", func() bool { return w.sandbox("ml/old").Writer == "" })
}

// The checkpoints are sent while the agent starts, so that they race with the volumes' new pins.
func TestACheckpointJustAfterARebootHasTheRenewedTerms(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	template := w.push(files{"disk": noise(page)})
	names := strings.Fields("a b c d e f g h")
	for _, name := range names {
		h.volume("open", name, "--grant", s.grant(template, "first"))
		h.volume("extend", name, s.grant("", "renewed"))
		disk, err := os.OpenFile(h.Path(name, "disk"), os.O_WRONLY|os.O_SYNC, 0)
		w.check(err)
		_, err = disk.Write(noise(page))
		w.check(errors.Join(err, disk.Close()))
	}
	h.KillAll()
	var saving sync.WaitGroup
	defer saving.Wait()
	for _, name := range names {
		saving.Go(func() {
			for {
				saved, err := h.CheckpointVolume(w.ctx, &api.CheckpointVolumeRequest{Name: name, AsIs: true})
				if api.ReasonOf(err).Retryable() && w.ctx.Err() == nil {
					time.Sleep(time.Millisecond)
					continue
				}
				if saved.GetSnapshot().GetLabels()["session"] != "renewed" {
					t.Errorf("the checkpoint of %s gave %v, %v", name, saved, err)
				}
				return
			}
		})
	}
	h.boot(recoveredCard)
}
