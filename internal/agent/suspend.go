package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A suspension pauses the VM, saves it, notes the snapshot, kills the VMM and closes the volume, in that order.
// A repeat trusts the note only if the VMM no longer answers. A VM that still exists may have run since, so it is
// saved again. See journal/a-schedulers-calls.md.

// exitTries is how many closes wait for a killed VMM to go, each for exitGrace. A large one takes seconds to free its memory.
const exitTries = 10

var errWorkedOn = errors.New("the VM was resumed, or its files were written, after its last checkpoint, so it was not ended; suspend it again")

// A vmControl is a vmm.QEMUControl or a firecracker.Control.
type vmControl interface {
	Inspect(context.Context) (pid int, running bool, _ error)
	SetRunning(context.Context, bool) error
}

func (a *agent) SuspendVolume(ctx context.Context, suspend *api.SuspendVolumeRequest) (*api.SuspendVolumeResponse, error) {
	if err := a.checkRepeatable(ctx, suspend.Checkpoint); err != nil {
		return nil, err
	}
	req := proto.CloneOf(suspend.Checkpoint)
	unlock, err := a.lockSaving(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		if snapshot := a.suspensions().find(req.Name, req.Id); snapshot != "" {
			return &api.SuspendVolumeResponse{Snapshot: snapshot}, nil
		}
		return nil, err
	}
	req.Id = v.ID()
	req.Last = true
	snapshot, err := a.saveForGood(ctx, v, req)
	if err != nil {
		return nil, err
	}
	for range exitTries {
		_, err = a.CloseVolume(ctx, &api.CloseVolumeRequest{Name: v.Name(), Id: v.ID()})
		if api.ReasonOf(err) != api.VolumeInUse {
			break
		}
	}
	return &api.SuspendVolumeResponse{Snapshot: snapshot}, err
}

// lockSaving keeps the suspensions and the scheduled checkpoints of a name apart.
func (a *agent) lockSaving(ctx context.Context, name string) (unlock func(), err error) {
	return a.locks.lock(ctx, "save/"+name)
}

// controlOf returns the VMM that a checkpoint would capture, or nil.
func (a *agent) controlOf(v *volume.Volume, req *api.CheckpointVolumeRequest) vmControl {
	switch {
	case req.GetFirecracker() != nil:
		return firecracker.Control{Capturer: a.firecrackers(), Volume: v, Socket: req.GetFirecracker().Socket}
	case req.GetQemu() != nil:
		return vmm.QEMUControl{QMP: req.GetQemu().Socket, WorkDir: a.qemuWorkDir()}
	case req.Vmm == nil && a.hasHadQEMU(v):
		return vmm.QEMUControl{QMP: a.qemuSocket(v), WorkDir: a.qemuWorkDir()}
	}
	return nil
}

// saveForGood takes the steps before the close, and returns the snapshot that has all of the volume.
func (a *agent) saveForGood(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (string, error) {
	noted := a.suspensions().find(v.Name(), v.ID())
	if v.HasChanges() || noted != v.Status().Snapshot {
		noted = ""
	}
	control := a.controlOf(v, req)
	if control == nil && noted != "" {
		return noted, nil
	}
	if control == nil {
		return a.saveFiles(ctx, v, req)
	}
	process, wasRunning, err := a.pauseVM(ctx, v, control)
	switch {
	case noted != "" && isGone(err):
		return noted, nil
	case errors.Is(err, vmm.ErrNotRunning):
		return "", fmt.Errorf("%w; --no-vm saves the disks without the VM", err)
	case err != nil:
		return "", err
	}
	defer process.Release()
	snapshot, err := a.saveAndKill(ctx, v, req, control, process)
	if err == nil {
		return snapshot, nil
	}
	cleanup := a.suspensions().forget(v.Name())
	if wasRunning {
		cleanup = errors.Join(cleanup, control.SetRunning(context.WithoutCancel(ctx), true))
	}
	if cleanup != nil {
		a.Log.Error("cannot undo a suspension that has failed, so its VM may still be paused", "volume", v.Name(), "error", cleanup)
	}
	return "", err
}

// isGone reports whether a call has failed because its VMM has exited, or was exiting.
func isGone(err error) bool {
	signs := []error{vmm.ErrNotRunning, syscall.ENOENT, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF}
	return slices.ContainsFunc(signs, func(sign error) bool { return errors.Is(err, sign) })
}

// saveFiles is saveForGood for a volume with no VMM.
func (a *agent) saveFiles(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (string, error) {
	if err := a.awaitUnused(ctx, v); err != nil {
		return "", err
	}
	a.collectMappedStores(ctx, v)
	snapshot := v.Status().Snapshot
	neverStarted := req.Vmm == nil && v.IsAsOpened()
	// A sandbox keeps its head, but a plain snapshot may have been deleted since it was opened.
	if !neverStarted || v.Status().Sandbox == nil {
		saved, err := a.CheckpointVolume(ctx, req)
		if err != nil {
			return "", err
		}
		snapshot = saved.Snapshot.Id
	}
	return snapshot, a.suspensions().note(v, snapshot)
}

// pauseVM waits for any capture, because that would undo the pause when it ends.
func (a *agent) pauseVM(ctx context.Context, v *volume.Volume, control vmControl) (_ *os.Process, wasRunning bool, _ error) {
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return nil, false, err
	}
	defer unlock()
	pid, running, err := control.Inspect(ctx)
	if err != nil {
		return nil, false, err
	}
	if pid <= 0 {
		return nil, false, errors.New("the agent cannot see the VMM's process, so it could not end it; run the agent in the host's PID namespace")
	}
	process, err := os.FindProcess(pid)
	if err == nil {
		err = process.Signal(syscall.Signal(0))
	}
	if err != nil {
		return nil, false, fmt.Errorf("the agent could not end the VMM: %w", err)
	}
	if !running {
		return process, false, nil
	}
	if err := control.SetRunning(ctx, false); err != nil {
		return nil, false, errors.Join(err, control.SetRunning(context.WithoutCancel(ctx), true))
	}
	return process, true, nil
}

// saveAndKill saves a VM that is paused, and kills its VMM unless the VM has worked since.
func (a *agent) saveAndKill(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest, control vmControl, process *os.Process) (string, error) {
	if err := a.suspensions().forget(v.Name()); err != nil {
		return "", err
	}
	saved, err := a.CheckpointVolume(ctx, req)
	if err != nil {
		return "", err
	}
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return "", err
	}
	defer unlock()
	pid, running, err := control.Inspect(ctx)
	if err != nil {
		return "", err
	}
	isStillPaused := pid == process.Pid && !running
	if !isStillPaused || v.HasChanges() {
		return "", errWorkedOn
	}
	if err := a.suspensions().note(v, saved.Snapshot.Id); err != nil {
		return "", err
	}
	if err := process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return "", err
	}
	return saved.Snapshot.Id, nil
}
