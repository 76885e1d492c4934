package agent

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// checkVMM returns an error if a process is not a volume's VMM. Every capture, suspension and load asks it
// before pausing, resuming or killing anything. Forks map one memory file and may have no disk, so a process's files
// decide only where no VMM was started or attached through the agent.
func (a *agent) checkVMM(ctx context.Context, v *volume.Volume, pid int) error {
	own, err := a.registeredVMM(ctx, v)
	if err != nil {
		return err
	}
	open := a.fs.VolumesOpenIn(pid)
	if own == 0 && open[v] {
		return nil
	}
	_, hasOwnFile := open[v]
	for _, writes := range open {
		if writes && !hasOwnFile {
			return fmt.Errorf("process %d has the disks of another volume, so its VM runs in another volume than %s", pid, v.Name())
		}
	}
	own = cmp.Or(own, a.fs.OwnFirecracker(v))
	if own == 0 {
		return a.checkUnclaimed(ctx, v, pid, open)
	}
	if own != pid {
		return wrongSocket(v, own, pid)
	}
	return nil
}

func wrongSocket(v *volume.Volume, own, pid int) error {
	return fmt.Errorf("the VMM of volume %s is process %d, but that socket leads to process %d; is it the socket of another volume?", v.Name(), own, pid)
}

// checkUnclaimed returns an error if a process is, or may be, the VMM of another volume than v. It has the files of the volumes in open.
func (a *agent) checkUnclaimed(ctx context.Context, v *volume.Volume, pid int, open map[*volume.Volume]bool) error {
	if pid == 0 {
		return nil // the check of its drives refuses a process that the agent cannot see
	}
	_, hasOwnFile := open[v]
	if reader := a.fs.RunningFirecracker(v); reader != 0 && reader != pid && !hasOwnFile {
		return wrongSocket(v, reader, pid)
	}
	for _, other := range a.manager.Volumes() {
		if other == v {
			continue
		}
		theirs, err := a.registeredVMM(ctx, other)
		if err != nil {
			return err
		}
		writes, reads := open[other]
		if theirs == pid || writes || a.fs.OwnFirecracker(other) == pid {
			return fmt.Errorf("process %d is the VMM of another volume, %s, and not that of %s", pid, other.Name(), v.Name())
		}
		// VMs that share a read-only drive look alike, so the socket of any of them would pass for v's.
		if !hasOwnFile && (reads || a.fs.RunningFirecracker(other) == pid) {
			return fmt.Errorf("process %d reads the files of volume %s, so its VM may run in another volume than %s; "+
				"start such a VM with `volume qemu` or `volume firecracker`", pid, other.Name(), v.Name())
		}
	}
	return nil
}

// registeredVMM returns the process of a volume's attached Firecracker or prepared QEMU, or 0 if neither runs.
func (a *agent) registeredVMM(ctx context.Context, v *volume.Volume) (int, error) {
	if pid, _ := a.firecrackers().Attached(v); pid != 0 {
		return pid, nil
	}
	if !a.hasHadQEMU(v) {
		return 0, nil
	}
	pid, err := vmm.Listener(ctx, a.qemuSocket(v))
	if err != nil && !isGone(err) {
		return 0, fmt.Errorf("cannot tell which process is the QEMU of volume %s: %w", v.Name(), err)
	}
	return pid, nil
}

// qemuCheck returns checkVMM for the QEMU at a socket.
func (a *agent) qemuCheck(v *volume.Volume, socket string) func(context.Context, int) error {
	if socket == a.qemuSocket(v) {
		return nil // whoever listens there is the volume's QEMU
	}
	return func(ctx context.Context, pid int) error { return a.checkVMM(ctx, v, pid) }
}
