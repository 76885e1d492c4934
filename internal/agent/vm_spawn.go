package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/machine"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// spawn makes the process of a volume's VMM. It needs the lock of the volume's name, and record is as in machine.Launch.
func (s *starter) spawn(ctx context.Context, v *volume.Volume, m *machine.Machine, force bool, record func(vmm.Process) error) error {
	if err := s.processes.Prepare(v.ID(), s.a.path(v), m.Files); err != nil {
		return err
	}
	launch := machine.Launch{ID: v.ID(), Command: m.Command, Record: record}
	switch {
	case m.VMM == machine.Firecracker:
		return s.spawnFirecracker(v, m, launch)
	case s.a.UseLauncher:
		launch.Wrapper = []string{"volume", "qemu", "--agent", s.a.State, fmt.Sprint("--id=", v.ID()), fmt.Sprint("--force=", force), "--", v.Name()}
		return s.processes.Start(launch)
	}
	return s.spawnQEMU(ctx, v, force, launch)
}

func (s *starter) spawnFirecracker(v *volume.Volume, m *machine.Machine, launch machine.Launch) error {
	socket := s.processes.Socket(v.ID())
	if excess := len(socket) - MaxSocketPath; excess > 0 {
		return fmt.Errorf("a socket does not fit in %s; give the agent a --state that is %d characters shorter", s.a.State, excess)
	}
	launch.Command = slices.Concat(launch.Command, []string{"--api-sock", socket})
	writable := append(s.processes.Places(v.ID(), s.a.path(v)), m.Writable...)
	switch {
	case m.Unconfined:
	case s.a.UseLauncher:
		launch.Wrapper = slices.Concat([]string{"volume", "confine"}, writable, []string{"--"})
	default:
		launch.Direct.Restrict = func(command []string) ([]string, error) { return command, machine.Confine(writable) }
	}
	return s.processes.Start(launch)
}

// spawnQEMU takes the steps of `volume qemu` in the server.
func (s *starter) spawnQEMU(ctx context.Context, v *volume.Volume, force bool, launch machine.Launch) error {
	program, err := machine.FindProgram(launch.Command[0])
	if err != nil {
		return err
	}
	version, err := vmm.RememberedQEMUVersion(s.processes.Place(v.ID(), exec.CommandContext(ctx, program)), s.processes.CacheDir())
	if err != nil {
		return err
	}
	// The name stays locked, so no other QEMU can be prepared between this and the monitor's lock.
	prepared, err := s.a.qemus.prepare(ctx, v, &api.PrepareQemuRequest{Name: v.Name(), Version: version, Force: force})
	if err != nil {
		return err
	}
	lock, err := vmm.LockMonitor(prepared.Socket)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return api.Errorf(api.AlreadyExists, "QEMU is about to run on volume %s; for another VM, open another volume", v.Name())
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	qemu := vmm.Launch{Memory: prepared.Memory, MemorySize: prepared.MemoryBytes, QMP: prepared.Socket, State: prepared.State, Version: version}
	launch.Direct.Lock = lock
	if qemu.InheritsState() {
		launch.Direct.Input = qemu.State
	}
	var listener *os.File
	defer func() { _ = listener.Close() }() // it may be nil
	launch.Direct.Restrict = func(command []string) (_ []string, err error) {
		listener, err = qemu.Filter(command[1:])
		return qemu.CommandLine(command[0], command[1:], machine.InputFD), err
	}
	record := launch.Record
	launch.Record = func(p vmm.Process) error {
		if listener != nil {
			if err := s.opener.Serve(qemu, listener); err != nil {
				return err
			}
		}
		return record(p)
	}
	return s.processes.Start(launch)
}
