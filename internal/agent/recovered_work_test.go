package agent_test

import (
	"os"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// The volume's hold is then all that keeps the work, and the fence of the earlier boot ends that hold.
func TestARebootKeepsWorkWhoseCheckpointIsGone(t *testing.T) {
	w := newWorld(t, 1)
	h := w.newHost()
	h.boot(recoveredCard)
	template := w.push(files{"disk": noise(page)})
	content := files{"disk": noise(page)}
	checkpoints := map[string]string{}
	for _, name := range []string{"vm", "saved"} {
		h.open(name, template)
		w.check(os.WriteFile(h.insidePath(name, "disk"), content["disk"], 0))
		checkpoints[name] = h.volume("checkpoint", name)
	}
	w.check(w.sdk.DeleteSnapshot(w.ctx, checkpoints["vm"]))
	earlier := h.Status().Holder
	h.KillAll()
	h.boot(recoveredCard)
	w.eventually("the earlier life is fenced", func() bool { return w.isFenced(earlier) && w.holds(earlier) == 0 })
	if w.holds(h.Status().Holder) != 1 {
		t.Fatal("the host should hold the layers of just one volume")
	}
	h.open("saved", template) // that one has been dropped
	h.KillServer()

	w.wantError("a close", h.closeIfSaved("vm"), api.UnsavedWrites)
	h.wantRefusal(1, "--as-is", "checkpoint", "vm")
	w.wantSnapshot(h.volume("checkpoint", "vm", "--as-is"), content)
	w.check(h.closeIfSaved("vm"))
}

// The new life has no grant with which to look at the checkpoint.
func TestARebootDropsASavedVolumeAfterAFenceWhereHostsNeedGrants(t *testing.T) {
	s := newScheduler(t)
	w, h := s.w, s.host
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "vm", Grant: s.grant(w.push(files{"disk": noise(page)}), "1")})
	w.check(err)
	w.check(os.WriteFile(h.Path("vm", "disk"), noise(page), 0))
	h.volume("checkpoint", "vm")
	earlier := h.Status().Holder
	h.KillAll()
	_, err = w.sdk.Raw().FenceHost(w.ctx, &api.FenceHostRequest{Holder: earlier, Reason: "a test", EvenIfAlive: true})
	w.check(err)
	w.eventually("its holds are released", func() bool { return w.holds(earlier) == 0 })
	h.boot(recoveredCard)
	listed, err := h.ListVolumes(w.ctx, &api.ListVolumesRequest{})
	w.check(err)
	if len(listed.Volumes) > 0 {
		t.Errorf("the host still has %v", listed.Volumes)
	}
}
