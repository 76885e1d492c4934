package agent_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

const sharedRandomness = "shares its randomness"

// startMachine starts a type of machine with QEMU's own firmware. It also returns what `volume qemu` has said.
func (h host) startMachine(volume, machine string, more ...string) (*qemu, string) {
	cmd, dir := h.qemuCommand(volume)
	cmd.Args[slices.Index(cmd.Args, "microvm")] = machine
	firmware := slices.Index(cmd.Args, "-bios")
	cmd.Args = slices.Concat(cmd.Args[:firmware], cmd.Args[firmware+2:], more)
	said, err := os.Create(dir + "/said")
	h.w.check(err)
	defer said.Close()
	cmd.Stderr = said
	q := h.launchQEMU(cmd, dir)
	q.awaitRunning()
	text, err := os.ReadFile(said.Name())
	h.w.check(err)
	return q, string(text)
}

// awaitGenerationID returns the VM's generation ID, once the guest's memory has it.
func (q *qemu) awaitGenerationID() string {
	var id struct{ GUID string }
	q.w.check(q.Run("query-vm-generation-id", nil, &id))
	tail, err := hex.DecodeString(strings.ReplaceAll(id.GUID, "-", "")[16:]) // the guest has the first half in another order
	q.w.check(err)
	dump := q.w.TempDir() + "/memory"
	q.w.eventually("the guest has its generation ID", func() bool {
		q.w.check(q.Run("pmemsave", qmp.Arguments{"val": 0, "size": qemuMemory, "filename": dump}, nil))
		memory, err := os.ReadFile(dump)
		q.w.check(err)
		return bytes.Contains(memory, tail)
	})
	return id.GUID
}

func TestEachForkGetsItsOwnGenerationID(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	h.create("vm", map[string]int64{"memory": qemuMemory, "disk": mib})
	log := t.TempDir() + "/firmware.log"
	parent, _ := h.startMachine("vm", "q35", "-debugcon", "file:"+log, "-global", "isa-debugcon.iobase=0x402")
	w.eventually("the firmware has finished", func() bool {
		text, _ := os.ReadFile(log)
		return bytes.Contains(text, []byte("No bootable device"))
	})
	seen := []string{parent.awaitGenerationID()}
	snapshot := h.checkpoint("vm")
	for _, name := range []string{"child", "grandchild"} {
		h.open(name, snapshot)
		fork, said := h.startMachine(name, "q35")
		id := fork.awaitGenerationID()
		if slices.Contains(seen, id) || strings.Contains(said, sharedRandomness) {
			t.Errorf("the %s has the ID %s, after %v, and said %q", name, id, seen, said)
		}
		seen = append(seen, id)
		snapshot = h.checkpoint(name)
	}
}

func TestAResumeSaysIfItsVMTakesNoGenerationID(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	for name, c := range map[string]struct {
		machine string
		booted  []string
	}{
		"microvm": {machine: "microvm"},
		"older":   {machine: "q35", booted: []string{"-readconfig", os.DevNull}}, // as by 0.3, which added no device
	} {
		h.create(name, map[string]int64{"memory": qemuMemory, "disk": mib})
		_, atBoot := h.startMachine(name, c.machine, c.booted...)
		h.open(name+"-fork", h.checkpoint(name))
		_, atResume := h.startMachine(name+"-fork", c.machine)
		if strings.Contains(atBoot, sharedRandomness) || !strings.Contains(atResume, sharedRandomness) {
			t.Errorf("%s: the boot said %q, and the resume %q", name, atBoot, atResume)
		}
	}
}
