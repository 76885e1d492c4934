package vm

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// Running returns the ID of the VMM's process, or 0 if that does not run or is hidden from the agent.
func (m VMM) Running(ctx context.Context) (int, error) {
	switch {
	case m.Process != vmm.Process{} && m.Process.IsAlive():
		return m.Process.PID, nil
	case m.Process != vmm.Process{}, m.Socket.QMP == "":
		return 0, nil
	}
	pid, err := vmm.Listener(ctx, m.Socket.QMP)
	if err != nil && !vmm.IsGone(err) {
		return 0, fmt.Errorf("cannot tell which process listens at %s: %w", m.Socket.QMP, err)
	}
	return pid, nil
}

// errNothingTies is the refusal that only a user's word can lift.
var errNothingTies = errors.New("it may run another volume's VM; if it is the right one, say so with `tidemark volume attach`")

// Check returns an error unless a process is a volume's VMM. Every capture, suspension and load asks it first.
//
// A process that was neither started nor attached passes only if it has written a file of the volume, or has loaded its VM.
// Reading proves nothing, since forks map one memory file, and any number of VMs can share a read-only drive.
func (r *Records) Check(ctx context.Context, v *volume.Volume, pid int) error {
	own, err := r.Of(v).VMM.Running(ctx)
	if err != nil {
		return err
	}
	open := r.FS.VolumesOpenIn(pid)
	if own == 0 && open[v] {
		return nil
	}
	_, hasOwnFile := open[v]
	for _, writes := range open {
		if writes && !hasOwnFile {
			return fmt.Errorf("process %d has the disks of another volume, so its VM runs in another volume than %s", pid, v.Name())
		}
	}
	if own == 0 {
		own = r.FS.OwnFirecracker(v)
	}
	switch {
	case own == 0 && pid == 0:
		return errors.New("the agent cannot see the VMM's process; run it in the host's PID namespace")
	case own == pid:
		return nil
	case own != 0:
		return fmt.Errorf("the VMM of volume %s is process %d, but that socket leads to process %d; is it the socket of another volume?", v.Name(), own, pid)
	}
	if err := r.checkUnclaimed(ctx, v, pid, open); err != nil {
		return err
	}
	return fmt.Errorf("nothing ties process %d to volume %s, so %w", pid, v.Name(), errNothingTies)
}

// checkUnclaimed returns an error if a process is the VMM of another volume than v. It has the files of the volumes in open.
func (r *Records) checkUnclaimed(ctx context.Context, v *volume.Volume, pid int, open map[*volume.Volume]bool) error {
	r.mu.Lock()
	records := maps.Clone(r.all)
	r.mu.Unlock()
	claimedBy := func(other *volume.Volume) error {
		return fmt.Errorf("process %d is the VMM of another volume, %s, and not that of %s", pid, other.Name(), v.Name())
	}
	for other, record := range records {
		theirs, err := record.VMM.Running(ctx)
		if err != nil {
			return err
		}
		if other != v && theirs == pid {
			return claimedBy(other)
		}
	}
	for _, other := range r.Volumes() {
		if other != v && (open[other] || r.FS.OwnFirecracker(other) == pid) {
			return claimedBy(other)
		}
	}
	return nil
}

// Attach records a running VMM as a volume's, on the caller's word. It refuses one that is known to be another volume's,
// and a volume that has another VMM. A repeat changes nothing.
func (r *Records) Attach(ctx context.Context, v *volume.Volume, socket Socket, directory string) error {
	r.attaching.Lock() // Two volumes must not both find a process unclaimed.
	defer r.attaching.Unlock()
	pid, err := vmm.Listener(ctx, socket.Firecracker+socket.QMP)
	if err != nil {
		return api.Errorf(api.InvalidArgument, "no VMM answers at that socket: %v", err)
	}
	if err := r.Check(ctx, v, pid); err != nil && !errors.Is(err, errNothingTies) {
		return api.Errorf(api.InvalidArgument, "%v", err)
	}
	if own, err := r.Of(v).VMM.Running(ctx); err != nil || own == pid {
		return err
	}
	process, err := vmm.Identify(pid)
	if err != nil {
		return err
	}
	if socket.Firecracker != "" {
		if err := r.FS.ReserveForFirecracker(v, pid); err != nil {
			return err
		}
	}
	return r.Begin(v, VMM{Process: process, Socket: socket, Directory: directory})
}

// Begin records the VMM that is about to run a volume's VM. What was known of an earlier one is forgotten.
func (r *Records) Begin(v *volume.Volume, m VMM) error {
	return r.Update(v, func(record *Record) { *record = Record{VMM: m, Suspending: record.Suspending, Started: record.Started} })
}
