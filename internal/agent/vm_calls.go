package agent

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

func (a *agent) AttachVm(ctx context.Context, req *api.AttachVmRequest) (*api.AttachVmResponse, error) {
	socket := vm.Socket{Firecracker: req.GetFirecracker().GetSocket(), QMP: req.GetQemu().GetSocket()}
	if !filepath.IsAbs(socket.Firecracker + socket.QMP) {
		return nil, api.Errorf(api.InvalidArgument, "give the absolute path of a Firecracker's or a QEMU's socket")
	}
	v, unlock, err := a.lockVM(ctx, req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if v.Mapped() == nil {
		return nil, api.Errorf(api.InvalidArgument, "volume %s has no memory file", req.Name)
	}
	return &api.AttachVmResponse{}, a.vms.Attach(ctx, v, socket, req.GetFirecracker().GetDirectory())
}

// SetVmPaused takes its turn with the agent's own pauses, so that the end of one cannot undo the owner's.
func (a *agent) SetVmPaused(ctx context.Context, req *api.SetVmPausedRequest) (*api.SetVmPausedResponse, error) {
	v, unlock, err := a.lockVM(ctx, req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	socket := a.vms.Of(v).VMM.Socket
	if socket == (vm.Socket{}) {
		return nil, api.Errorf(api.InvalidArgument, "the agent knows no VM of volume %s; attach it with `tidemark volume attach`", req.Name)
	}
	control := suspending[vmControl](a, v) // A QEMU's monitor takes only one connection.
	if control != nil && !req.Paused {
		return nil, api.Errorf(api.VolumeInUse, "volume %s is being suspended, so its VM stays paused", req.Name)
	}
	if control == nil {
		control = a.controlAt(v, socket)
		defer control.Close()
	}
	pid, running, err := control.Inspect(ctx)
	if err != nil {
		return nil, err
	}
	if !req.Paused {
		return &api.SetVmPausedResponse{}, a.unpause(ctx, v, control, pid)
	}
	if running {
		if err := control.Pause(ctx); err != nil {
			return nil, err
		}
	}
	// If a suspension has paused the VM, that pause is now the owner's.
	return &api.SetVmPausedResponse{}, a.vms.Update(v, func(r *vm.Record) { r.OwnerPaused, r.Suspending = true, vm.VMM{} })
}

func (a *agent) unpause(ctx context.Context, v *volume.Volume, control vmControl, pid int) error {
	if err := v.Receipts.UnmarkSuspended(ctx); err != nil { // The last server may have died during a suspension.
		return err
	}
	control.Close() // Resume makes its own connection.
	if err := control.Resume(ctx, pid, func() {}); err != nil {
		return fmt.Errorf("the VM may still be paused: %w", err)
	}
	return a.vms.Update(v, func(r *vm.Record) { *r = vm.Record{VMM: r.VMM, Started: r.Started} })
}

// lockVM finds a volume, and waits for any capture of it.
func (a *agent) lockVM(ctx context.Context, name string, id uint64) (_ *volume.Volume, unlock func(), _ error) {
	if err := a.awaitReady(ctx); err != nil {
		return nil, nil, err
	}
	v, err := a.findVolume(name, id)
	if err != nil {
		return nil, nil, err
	}
	unlock, err = a.lockCapture(ctx, v)
	return v, unlock, err
}
