package agent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
	"github.com/tidemark/tidemark/internal/agent/machine"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// A starter serves the calls with which the agent runs a volume's VM itself. See journal/starting-vms.md.
type starter struct {
	a         *agent
	processes machine.Processes
	opener    vmm.SharedOpener
}

func newStarter(a *agent) *starter {
	s := &starter{a: a, processes: machine.Processes{Dir: filepath.Join(a.State, "machines")}}
	s.opener.Command = []string{"/proc/self/exe", "volume", "shared-qemu-opener"}
	if a.UseLauncher {
		s.processes.Launcher = machine.LauncherSocket(a.State)
	}
	return s
}

func (s *starter) StartVm(ctx context.Context, req *api.StartVmRequest) (*api.StartVmResponse, error) {
	// The file is read for each start, so that a mistake in it can keep no server from serving the running VMs.
	machines, err := machine.ReadList(s.a.MachinesFile)
	if err != nil {
		return nil, err
	}
	m, err := machines.Find(req.Machine)
	if err != nil {
		return nil, err
	}
	v, started, err := s.launch(ctx, req, m)
	if err != nil {
		return nil, err
	}
	if !started.HasRun {
		if err := s.bringUp(ctx, v, m, started); err != nil {
			return nil, err
		}
	}
	return &api.StartVmResponse{Resumed: started.Resumes}, nil
}

// launch starts a volume's VMM, unless an earlier try has. It locks the name, so that a close finds the process.
func (s *starter) launch(ctx context.Context, req *api.StartVmRequest, m *machine.Machine) (*volume.Volume, vm.Started, error) {
	a := s.a
	unlock, err := a.lockName(ctx, req.Name)
	if err != nil {
		return nil, vm.Started{}, err
	}
	defer unlock()
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, vm.Started{}, err
	}
	started := a.vms.Of(v).Started
	switch {
	case started.IsAlive() && started.Machine == m.Name:
		return v, started, nil
	case started.IsAlive():
		return nil, started, api.Errorf(api.AlreadyExists, "volume %s runs a VM of machine %s; for another VM, open another volume", v.Name(), started.Machine)
	case started.HasRun || started.Stopped:
		return nil, started, s.ended(v)
	}
	if err := s.checkStartable(ctx, v, m, req.Force); err != nil {
		return nil, started, err
	}
	admit := func(running int) error { return m.Admit(v.Mapped().Size(), running) }
	if err := a.vms.Admit(m.Name, admit); err != nil { // so that a refusal does not leave the volume prepared for QEMU
		return nil, started, err
	}
	started = vm.Started{Machine: m.Name, Resumes: v.File(vmm.StateFile) != nil, Forced: req.Force}
	err = s.spawn(ctx, v, m, req.Force, func(p vmm.Process) error {
		started.Process = p
		return a.vms.AddStarted(v, started, admit)
	})
	return v, started, err
}

// ended is the answer to a call for a VM that is gone. A late repeat of a start must not bring it back.
func (s *starter) ended(v *volume.Volume) error {
	if s.a.vms.Of(v).Started.Stopped {
		return api.Errorf(api.NotFound, "the VM of volume %s has been stopped; for another, roll the volume back or open a new one", v.Name())
	}
	return api.Errorf(api.NotFound, "the VMM of volume %s has exited; for another, roll the volume back or open a new one. It last printed: %q",
		v.Name(), s.processes.Console(v.ID()).LastWords())
}

func (s *starter) checkStartable(ctx context.Context, v *volume.Volume, m *machine.Machine, force bool) error {
	if err := v.Broken(); err != nil {
		return err
	}
	if v.Mapped() == nil {
		return api.Errorf(api.InvalidArgument, "volume %s has no memory file", v.Name())
	}
	for _, file := range m.Files {
		if v.File(file) == nil {
			return api.Errorf(api.InvalidArgument, "machine %s needs a file %s, and volume %s has none", m.Name, file, v.Name())
		}
	}
	other, err := s.a.vms.Of(v).VMM.Running(ctx)
	if err != nil {
		return err
	}
	if other != 0 {
		return api.Errorf(api.AlreadyExists, "a VMM is running on volume %s; for another VM, open another volume", v.Name())
	}
	if v.File(vmm.StateFile) == nil {
		return nil
	}
	return checkResumable(ctx, v, "", force) // The VMM's release is checked once it is known.
}

// bringUp waits until a new VMM runs its VM. If it never will, it is killed, and the call may be repeated.
func (s *starter) bringUp(ctx context.Context, v *volume.Volume, m *machine.Machine, started vm.Started) error {
	defer waits.Begin("a VM to start").End()
	// A dial would see the deadline pass before ctx does, and its failure would be taken for the VMM's.
	whileAlive, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	go func() {
		_ = machine.AwaitExit(whileAlive, started.Process) // it fails only once bringUp has ended
		cancel()
	}()
	var err error
	if m.VMM == machine.QEMU {
		err = vmm.AwaitQEMU(whileAlive, s.a.qemus.socket(v))
	} else {
		err = s.bringUpFirecracker(whileAlive, v, m, started)
	}
	switch {
	case err == nil:
		return s.noteRunning(ctx, v, started.Process)
	case ctx.Err() != nil:
		return ctx.Err() // A repeat goes on from here.
	case s.a.vms.Of(v).Started.Stopped:
		return s.ended(v)
	case !vmm.IsGone(err) && whileAlive.Err() == nil:
		return errors.Join(err, machine.Kill(started.Process, true), machine.AwaitExit(ctx, started.Process))
	}
	return fmt.Errorf("the VMM has exited before its VM ran, and printed: %q", s.processes.Console(v.ID()).LastWords())
}

func (s *starter) noteRunning(ctx context.Context, v *volume.Volume, process vmm.Process) error {
	unlock, err := s.a.lockName(ctx, v.Name()) // A volume that has been closed must get no new record.
	if err != nil {
		return err
	}
	defer unlock()
	if _, err := s.a.findVolume(v.Name(), v.ID()); err != nil {
		return err
	}
	return s.a.vms.Update(v, func(r *vm.Record) { r.Started.HasRun = r.Started.HasRun || r.Started.Process == process })
}

func (s *starter) bringUpFirecracker(ctx context.Context, v *volume.Volume, m *machine.Machine, started vm.Started) error {
	a := s.a
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return err
	}
	defer unlock()
	_, err = a.firecrackers().Attach(ctx, v, firecracker.AttachOptions{
		Socket: s.processes.Socket(v.ID()), Directory: a.path(v), Config: m.Config, Patience: time.Minute,
		CheckFit: func(version string) error { return checkResumable(ctx, v, "firecracker/"+version, started.Forced) },
	})
	return err
}

func (s *starter) StopVm(ctx context.Context, req *api.StopVmRequest) (*api.StopVmResponse, error) {
	a := s.a
	unlock, err := a.lockName(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	record := a.vms.Of(v)
	process := record.Started.Process
	isOurs := record.Started.IsAlive()
	if !isOurs {
		pid, err := record.VMM.Running(ctx)
		if err != nil {
			return nil, err
		}
		process, _ = vmm.Identify(pid) // with none, there is nothing to end
	}
	if !process.HasThreads() {
		if use := a.fs.DescribeUse(v); use != "" && record == (vm.Record{}) {
			return nil, api.Errorf(api.VolumeInUse, "the agent has neither started nor attached a VM of volume %s, but %s", v.Name(), use)
		}
		return &api.StopVmResponse{}, nil
	}
	if err := a.vms.Update(v, func(r *vm.Record) { r.Started.Stopped = r.Started.Stopped || isOurs }); err != nil {
		return nil, err
	}
	if err := machine.Kill(process, isOurs); err != nil {
		return nil, err
	}
	defer waits.Begin("a VMM to exit").End()
	return &api.StopVmResponse{}, machine.AwaitExit(ctx, process)
}

func (s *starter) AskVm(ctx context.Context, req *api.AskVmRequest) (*api.AskVmResponse, error) {
	if req.Token == "" || len(req.Token) > maxTokenBytes {
		return nil, api.Errorf(api.InvalidArgument, "a question needs a token of 1 to %d bytes", maxTokenBytes)
	}
	if len(req.Question) > machine.MaxQuestion {
		return nil, api.Errorf(api.InvalidArgument, "a question has at most %d KiB", machine.MaxQuestion>>10)
	}
	if err := s.a.awaitReady(ctx); err != nil {
		return nil, err
	}
	v, err := s.a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	if !s.a.vms.Of(v).Started.HasRun {
		return nil, api.Errorf(api.InvalidArgument, "the agent has started no VM of volume %s, so it has no console; see `tidemark volume start`", v.Name())
	}
	console := s.processes.Console(v.ID())
	if console == nil {
		return nil, s.ended(v)
	}
	answer, err := console.Ask(ctx, req.Token, req.Question)
	if errors.Is(err, machine.ErrExited) {
		return nil, s.ended(v)
	}
	return &api.AskVmResponse{Answer: answer}, err
}

// end kills the VMM that the agent has started for a volume which is being closed. Nobody else could.
func (s *starter) end(v *volume.Volume) error {
	if started := s.a.vms.Of(v).Started; started.IsAlive() {
		if err := machine.Kill(started.Process, true); err != nil {
			return err
		}
	}
	return s.processes.Forget(v.ID())
}

// adopt takes over the consoles of the VMMs that earlier servers have started.
func (s *starter) adopt() {
	for _, v := range s.a.manager.Volumes() {
		if !s.a.vms.Of(v).Started.IsAlive() {
			continue
		}
		if err := s.processes.Adopt(v.ID()); err != nil {
			s.a.Log.Error("cannot read a VM's console, so its guest may stall when it prints", "volume", v.Name(), "error", err)
		}
	}
}

// machineOf returns the machine of a volume's VM while the agent runs that, and otherwise "".
func (s *starter) machineOf(v *volume.Volume) string {
	if started := s.a.vms.Of(v).Started; started.IsAlive() {
		return started.Machine
	}
	return ""
}
