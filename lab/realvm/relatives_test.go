//go:build large

package realvm

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/guest"
)

func TestFirecrackerRelativesShareMemory(t *testing.T) {
	r := newFirecrackerRig(t)
	job := func(r rig) { r.relatives(func(h host, volume string) *vm { return h.runFirecracker(volume).vm }) }
	jailed := func(r rig) { r.relatives(host.resumeInJail) }
	r.run("Attached", job)
	r.run("AttachedInJail", jailed)
	r.unattached = true
	r.run("Unattached", job)
	r.run("UnattachedInJail", jailed)
}

func (h host) resumeInJail(volume string) *vm {
	if !hasState(h.Path(volume, "")) {
		return h.runFirecracker(volume).vm
	}
	f := h.launchJailedFirecracker(volume)
	f.start()
	return f.vm
}

func TestQEMURelativesShareMemory(t *testing.T) {
	needKVM(t)
	needProgram(t, guest.QEMU)
	newRig(t).relatives(func(h host, volume string) *vm { return h.runQEMU(volume, "microvm") })
}

// relatives gives some forks a generation of their own each, and then runs them twice more on a cold host.
func (r rig) relatives(start starter) {
	h := r.newHost()
	h.create("template", map[string]int64{"memory": 128 * mib})
	template := start(h, "template")
	template.write(0, 64*mib)
	first := template.checkpoint(nil)
	template.close(true)
	snapshots := []string{first, first, first}
	for generation := range 3 {
		var vms []*vm
		for i, snapshot := range snapshots {
			h.open(fmt.Sprint("vm", i), snapshot)
		}
		for i := range snapshots {
			v := start(h, fmt.Sprint("vm", i))
			areas := strings.Count(string(r.read(fmt.Sprintf("/proc/%d/maps", v.pid))), ".tidemark.base-")
			if (areas > 100) != (generation > 0) {
				r.t.Fatalf("in generation %d, a VM has %d areas of a base", generation, areas)
			}
			v.scatter(64*mib, 4*mib, int64(2+i)*page)
			vms = append(vms, v)
		}
		h.KillServer()
		for i, v := range vms {
			v.verify()
			snapshots[i] = v.checkpoint(nil)
			v.close(true)
		}
		h = r.newHost()
	}
}
