package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

const (
	// saveTries is how often a suspension saves a VM that its owner keeps resuming and pausing.
	saveTries = 3
	// repeatGrace is how long a new server leaves a VM paused for the repeat of an interrupted suspension.
	repeatGrace = 30 * time.Second
)

// errHasRun is errWorkedOn for a VM that is paused again, so that another checkpoint would do.
var errHasRun = fmt.Errorf("%w", errWorkedOn)

// A vmControl is a vmm.QEMUControl or a firecracker.Control. Its callers hold the volume's lockCapture.
type vmControl interface {
	// Inspect refuses a VMM that is not the volume's.
	Inspect(context.Context) (pid int, running bool, _ error)
	// Pause and Watch follow Inspect.
	Pause(context.Context) error
	// Watch makes HasRun report whether the VM may have run since the next capture, as of the last Inspect.
	Watch()
	HasRun() (bool, error)
	// Resume does nothing if the socket now leads to another process. Otherwise it calls before, once the VMM has answered.
	Resume(ctx context.Context, pid int, before func()) error
	Close()
}

// socketOf returns the socket of the VMM that a checkpoint would capture.
func (a *agent) socketOf(v *volume.Volume, req *api.CheckpointVolumeRequest) vm.Socket {
	if req.Vmm == nil {
		return a.vms.Of(v).DefaultSocket()
	}
	return vm.Socket{Firecracker: req.GetFirecracker().GetSocket(), QMP: req.GetQemu().GetSocket()}
}

// controlOf returns the VMM that a checkpoint would capture, or nil.
func (a *agent) controlOf(v *volume.Volume, req *api.CheckpointVolumeRequest) vmControl {
	return a.controlAt(v, a.socketOf(v, req))
}

func (a *agent) controlAt(v *volume.Volume, socket vm.Socket) vmControl {
	switch {
	case socket.Firecracker != "":
		return &firecracker.Control{Capturer: a.firecrackers(), Volume: v, Socket: socket.Firecracker}
	case socket.QMP != "":
		return &vmm.QEMUControl{QMP: socket.QMP, WorkDir: a.qemus.workDir(), Check: a.qemus.check(v, socket.QMP)}
	}
	return nil
}

// suspending returns the control of the suspension that is saving a volume's VM, or nil.
func suspending[Control vmControl](a *agent, v *volume.Volume) Control {
	stored, _ := a.suspender.controls.Load(v)
	control, _ := stored.(Control)
	return control
}

// suspendingVMMs returns the processes that suspensions have paused, and are saving now.
func (s *suspender) suspendingVMMs() (pids []int) {
	for v := range s.controls.Range {
		if process := s.a.vms.Of(v.(*volume.Volume)).Suspending.Process; process.IsAlive() {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

// pauseVM waits for any capture, because that would undo the pause when it ends. Whatever the outcome, releaseVM must follow.
func (s *suspender) pauseVM(ctx context.Context, v *volume.Volume, control vmControl, socket vm.Socket) (*os.Process, error) {
	unlock, err := s.a.lockCapture(ctx, v)
	if err != nil {
		return nil, err
	}
	defer unlock()
	s.controls.Store(v, control)
	pid, running, err := control.Inspect(ctx)
	if err != nil {
		return nil, err
	}
	if pid <= 0 {
		return nil, errors.New("the agent cannot see the VMM's process, so it could not end it; run the agent in the host's PID namespace")
	}
	process, err := os.FindProcess(pid)
	if err == nil {
		err = process.Signal(syscall.Signal(0))
	}
	if err != nil {
		return nil, fmt.Errorf("the agent could not end the VMM: %w", err)
	}
	if !running {
		return process, nil
	}
	identity, err := vmm.Identify(pid)
	if err != nil {
		return nil, err
	}
	if err := s.a.vms.Update(v, func(r *vm.Record) { r.Suspending, r.OwnerPaused = vm.VMM{Process: identity, Socket: socket}, false }); err != nil {
		return nil, err
	}
	return process, control.Pause(ctx)
}

// releaseVM ends a suspension's hold on a VM. If this try or an earlier one has paused the VM, and not killed it, the VM runs on.
func (s *suspender) releaseVM(ctx context.Context, v *volume.Volume) {
	if err := s.endPause(context.WithoutCancel(ctx), v); err != nil {
		s.a.Log.Error("cannot undo a suspension that has failed, so its VM may still be paused", "volume", v.Name(), "error", err)
	}
}

func (s *suspender) endPause(ctx context.Context, v *volume.Volume) error {
	a := s.a
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return err
	}
	defer unlock()
	if control, found := s.controls.LoadAndDelete(v); found {
		control.(vmControl).Close()
	}
	pause := a.vms.Of(v).Suspending
	var stillMarked error
	if pause.Process.IsAlive() {
		// A VMM that was killed may take seconds to exit. It does not answer, so its mark stays.
		unmark := func() { stillMarked = v.Receipts.UnmarkSuspended(ctx) }
		if err := a.controlAt(v, pause.Socket).Resume(ctx, pause.Process.PID, unmark); err != nil {
			return errors.Join(stillMarked, err)
		}
	}
	return errors.Join(stillMarked, a.vms.Update(v, endSuspending))
}

func endSuspending(r *vm.Record) { r.Suspending = vm.VMM{} }

// releaseAbandonedVMs lets the VMs run on whose suspensions the last server began, unless those are repeated soon.
func (s *suspender) releaseAbandonedVMs(ctx context.Context) {
	for _, v := range s.a.manager.Volumes() {
		if s.a.vms.Of(v).Suspending == (vm.VMM{}) {
			continue
		}
		go func() {
			if !clock.Sleep(ctx, repeatGrace) {
				return
			}
			if unlock, err := s.a.lockSaving(ctx, v.Name()); err == nil {
				defer unlock()
				s.releaseVM(ctx, v)
			}
		}()
	}
}

// saveAndKill saves a VM that is paused, and kills its VMM unless the VM has worked since.
func (s *suspender) saveAndKill(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest, control vmControl, process *os.Process) (string, error) {
	a := s.a
	if err := v.Receipts.UnmarkSuspended(ctx); err != nil {
		return "", err
	}
	if err := a.closer.awaitNoOtherVM(ctx, v, process.Pid); err != nil { // the close would be refused, with the VM gone
		return "", err
	}
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return "", err
	}
	control.Watch()
	unlock()
	saved, err := a.CheckpointVolume(ctx, req)
	if err != nil {
		return "", err
	}
	if err := a.closer.awaitNoOtherVM(ctx, v, process.Pid); err != nil { // one may have started during the upload
		return "", err
	}
	unlock, err = a.lockCapture(ctx, v)
	if err != nil {
		return "", err
	}
	defer unlock()
	if err := checkAtRest(ctx, control, process); err != nil {
		return "", err
	}
	if v.HasChanges() {
		return "", errWorkedOn
	}
	err = v.Receipts.MarkSuspended(ctx, saved.Snapshot.Id)
	if err == nil {
		err = process.Kill()
	}
	if err != nil && !errors.Is(err, os.ErrProcessDone) {
		return "", errors.Join(err, v.Receipts.UnmarkSuspended(ctx))
	}
	_ = a.vms.Update(v, endSuspending) // releaseVM tries again
	return saved.Snapshot.Id, nil
}

// checkAtRest returns an error if a VM has anything that its capture lacks.
func checkAtRest(ctx context.Context, control vmControl, process *os.Process) error {
	pid, running, err := control.Inspect(ctx)
	hasRun := false
	if err == nil && !running {
		hasRun, err = control.HasRun()
	}
	switch {
	case err != nil && hasExited(process):
		return nil // a VMM that has died during the upload has left nothing that the snapshot lacks
	case err != nil:
		return err
	case running, pid != process.Pid:
		return errWorkedOn
	case hasRun:
		return errHasRun
	}
	return nil
}

// hasExited waits a moment for a process to exit. Unlike a signal, it is not misled by one that nobody has reaped.
func hasExited(process *os.Process) bool {
	exited := false
	err := process.WithHandle(func(pidfd uintptr) {
		ready, err := 0, error(unix.EINTR)
		for err == unix.EINTR {
			ready, err = unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(exitGrace.Milliseconds()))
		}
		exited = ready > 0
	})
	if err != nil { // the kernel has no handles of processes
		return errors.Is(process.Signal(syscall.Signal(0)), os.ErrProcessDone)
	}
	return exited
}
