package agent_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/dirs"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func (h host) awaitVolumes(count int) {
	h.w.Helper()
	h.w.eventually("the saved volumes are dropped", func() bool {
		listed, err := h.ListVolumes(h.w.ctx, &api.ListVolumesRequest{})
		return err == nil && len(listed.Volumes) == count
	})
}

// dropFields makes the one JSON file that matches a pattern look as if an earlier version had written it.
func (h host) dropFields(pattern string, fields ...string) {
	paths, err := filepath.Glob(filepath.Join(h.State, pattern))
	if len(paths) != 1 {
		h.w.Fatalf("%s matches %v (%v)", pattern, paths, err)
	}
	text, err := os.ReadFile(paths[0])
	h.w.check(err)
	var record map[string]json.RawMessage
	h.w.check(json.Unmarshal(text, &record))
	for _, field := range fields {
		delete(record, field)
	}
	text, err = json.Marshal(record)
	h.w.check(err)
	h.w.check(os.WriteFile(paths[0], text, 0o600))
}

func TestASavedVolumeIsDroppedOnceTheCatalogAnswersAfterAReboot(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot(recoveredCard)
	template := w.push(files{"disk": noise(page)})
	content := files{"disk": noise(page)}
	checkpoints := map[string]string{}
	for _, name := range []string{"gone", "saved", "written"} {
		h.open(name, template)
		w.check(os.WriteFile(h.insidePath(name, "disk"), content["disk"], 0))
		checkpoints[name] = h.volume("checkpoint", name)
	}
	w.check(os.WriteFile(h.insidePath("written", "disk"), noise(page), 0))
	w.check(w.sdk.DeleteSnapshot(w.ctx, checkpoints["gone"]))
	h.KillAll()
	// The lock makes the agent wait between its registration and its questions.
	lock, err := dirs.LockSoon(filepath.Join(h.State, "volumes"), "the killed agent")
	w.check(err)
	h.prepareBoot(recoveredCard)
	h.Launch()
	w.eventually("the agent waits for the lock", func() bool {
		status, _ := h.GetAgentStatus(w.ctx, &api.GetAgentStatusRequest{})
		return strings.Contains(status.String(), "another agent")
	})
	w.killNodes()
	w.check(lock.Close())
	h.AwaitReady()
	h.awaitVolumes(3)
	w.startNodes()

	h.awaitVolumes(2)
	h.open("saved", template)
	w.wantError("the close of lost writes", h.closeIfSaved("written"), api.UnsavedWrites)
	w.wantSnapshot(h.volume("checkpoint", "gone", "--as-is"), content)
}

func TestARebootDropsASavedVolumeThatHasNoReceiptWhereHostsNeedGrants(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	h.KillAll()
	h.boot(recoveredCard)
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(w.push(files{"disk": noise(page)}), "1")})
	w.check(err)
	w.check(os.WriteFile(h.insidePath("vm", "disk"), noise(page), 0))
	h.volume("checkpoint", "vm")
	h.dieAndBeFenced()
	h.dropFields("volumes/volumes/*/record", "last", "work")
	h.boot(recoveredCard)
	h.awaitVolumes(0)
}

func TestAVolumeClosesIfTheSquashOfItsCheckpointExists(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	copies := map[string]string{}
	for _, name := range []string{"kept", "deleted"} {
		h.open(name, w.push(files{"disk": noise(page)}))
		w.check(os.WriteFile(h.Path(name, "disk"), noise(page), 0))
		copies[name] = w.run("squash", h.checkpoint(name))
	}
	w.check(w.sdk.DeleteSnapshot(w.ctx, copies["deleted"]))
	w.wantError("a close", h.closeIfSaved("deleted"), api.UnsavedWrites)
	w.check(h.closeIfSaved("kept"))
}

func TestAVolumeStaysIfACopyThatMayDifferHasReplacedItsCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot(recoveredCard)
	template, _, err := w.sdk.Snapshot(w.ctx, w.run(append(w.pushArgs(files{"disk": noise(page)}), "--no-encryption")...))
	w.check(err)
	h.open("vm", template.Id)
	content := files{"disk": noise(page)}
	w.check(os.WriteFile(h.insidePath("vm", "disk"), content["disk"], 0))
	saved, _, err := w.sdk.Snapshot(w.ctx, h.volume("checkpoint", "vm"))
	w.check(err)
	falseCopy, err := w.sdk.Raw().Publish(w.ctx, &api.PublishRequest{
		Token: ids.NewToken().String(), Holder: h.Status().Holder,
		Head: template.Head, CopyOf: saved.Id, Namespace: saved.Namespace, Labels: saved.Labels,
	})
	w.check(err)
	w.check(w.sdk.Replace(w.ctx, saved.Id, falseCopy.Snapshot.Id))
	w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	h.KillAll()
	h.boot(recoveredCard)
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
}

func TestAVolumeClosesAfterTwoSquashesOfItsCheckpoint(t *testing.T) {
	bug := knownbug.Open(t, "close-after-two-squashes")
	w := newWorld(t, 1)
	h := w.startHost()
	template := w.push(files{"disk": noise(page)})
	h.open("vm", template)
	var last string
	for range 2 {
		w.check(os.WriteFile(h.Path("vm", "disk"), noise(page), 0))
		last = h.checkpoint("vm")
	}
	w.run("squash", w.run("squash", "--onto", template, last))
	if err := h.closeIfSaved("vm"); err != nil {
		w.wantError("a close", err, api.UnsavedWrites)
		bug.Fatalf("the work is in a snapshot, and the close got %v", err)
	}
}
