//go:build large

package realvm

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/guest"
)

func TestQEMUMainJob(t *testing.T) {
	needKVM(t)
	needProgram(t, guest.QEMU)
	r := newRig(t)
	for _, machine := range []string{"microvm", "q35"} {
		r.run(machine, func(r rig) {
			r.mainJob(func(h host, volume string) *vm { return h.runQEMU(volume, machine) })
		})
	}
}

// runQEMU is a starter for one kind of machine.
func (h host) runQEMU(volume, machine string) *vm {
	const firmwaresBytes = 32 * mib // at the end of the memory
	dir := h.Path(volume, "")
	boots := !hasState(dir)
	socket := filepath.Join(h.tempDir(), "qmp")
	v := h.spawn(volume, exec.Command(localtest.Binary(h.t), "volume", "qemu", volume, "--agent", h.State, "--",
		guest.QEMU, "-M", machine, "-accel", "kvm", "-cpu", "host", "-smp", "2", "-nodefaults", "-display", "none",
		"-serial", "stdio", "-kernel", h.smallGuest(), "-qmp", "unix:"+socket+",server=on,wait=off"))
	v.checked = h.memorySize(dir) - guestsOwnBytes - firmwaresBytes

	var monitor *qmp.Monitor
	h.await("QEMU's monitor", func() bool {
		monitor, _ = qmp.Dial(h.context(), socket)
		return monitor != nil
	})
	h.t.Cleanup(monitor.Close)
	v.setPaused = func(paused bool) {
		command := "cont"
		if paused {
			command = "stop"
		}
		h.check(monitor.Run(command, nil, nil))
	}
	// Loading the state overwrites whatever the serial port has received.
	h.await("the VM to run", func() bool {
		status, err := monitor.Status()
		h.check(err)
		return status == "running"
	})
	if boots {
		v.awaitBoot()
	}
	return v
}
