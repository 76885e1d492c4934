//go:build large

package realvm

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/guest"
)

func TestFirecrackerIsForkedAndRolledBack(t *testing.T) {
	newFirecrackerRig(t).branch(func(h host, volume string) *vm { return h.runFirecracker(volume).vm })
}

func TestQEMUIsForkedAndRolledBack(t *testing.T) {
	needKVM(t)
	needProgram(t, guest.QEMU)
	newRig(t).branch(func(h host, volume string) *vm { return h.runQEMU(volume, "microvm") })
}

// branch forks a sandbox on its host, lets it work on, and takes it back. The guest's count of writes shows of which moment each VM is.
func (r rig) branch(start starter) {
	h := r.newHost()
	h.needSurvivableKills()
	h.create("vm", map[string]int64{"memory": 256 * mib})
	v := start(h, "vm")
	v.write(0, 64*mib)
	v.checkpoint(&api.CheckpointVolumeRequest{SaveAs: "acme/box"})
	resume := func(h host, volume string, writes uint64) *vm {
		r.t.Helper()
		resumed := start(h, volume)
		if got := resumed.writes(); got != writes {
			r.t.Fatalf("%s has written %d pages, and had written %d at its capture", volume, got, writes)
		}
		resumed.verify()
		return resumed
	}
	for round := range 4 {
		v.scatter(128*mib, 8*mib, 4*page)
		writes := v.writes()
		children := []*api.Fork{{Name: "a", Sandbox: fmt.Sprint("acme/child", round)}, {Name: "b"}}
		request := &api.CheckpointVolumeRequest{Name: "vm", Vmm: v.request.Vmm}
		forked, err := h.Agent.ForkVolume(r.context(), &api.ForkVolumeRequest{Checkpoint: request, Children: children})
		r.check(err)
		v.scatter(128*mib, 8*mib, page)
		a := resume(h, "a", writes)
		if round%2 == 1 {
			h.KillServer()
		}
		resume(h, "b", writes).close(true)
		a.scatter(128*mib, 4*mib, page)
		saved, savedWrites := a.checkpoint(nil), a.writes()
		a.close(true)
		h.open("a", saved)
		resume(h, "a", savedWrites).close(true)

		v.checkpoint(nil)
		back := &api.RollBackVolumeRequest_Capture{Capture: forked.Capture.Token}
		rolledBack, err := h.Agent.RollBackVolume(r.context(), &api.RollBackVolumeRequest{Name: "vm", To: back})
		r.check(err)
		v = resume(h, "vm", writes)
		_, err = h.Agent.CaptureOf("vm", rolledBack.Capture).Durable(r.context())
		r.check(err)
	}
	v.scatter(128*mib, 4*mib, page)
	last, writes := v.checkpoint(nil), v.writes()
	v.close(true)
	other := r.newHost()
	other.open("vm", last)
	resume(other, "vm", writes)
}
