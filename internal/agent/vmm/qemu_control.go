package vmm

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// A QEMUControl pauses and resumes a VM as its owner would. Unlike a capture's pause, this one outlasts the agent.
type QEMUControl struct {
	QMP, WorkDir string // as in QEMUOptions
}

// Inspect returns QEMU's process, and whether its VM is running. It must not overlap a capture.
func (c QEMUControl) Inspect(ctx context.Context) (pid int, running bool, _ error) {
	monitor, err := dialMonitor(ctx, c.QMP)
	if err != nil {
		return 0, false, err
	}
	defer monitor.Close()
	pid, err = monitor.PID()
	if err != nil {
		return 0, false, err
	}
	note, err := newPauseNote(c.QMP, pid)
	if err != nil {
		return 0, false, err
	}
	// A pause that an earlier server has left is about to end, so it must not pass for the owner's.
	if err := endPause(monitor, note.pathIn(c.WorkDir)); err != nil {
		return 0, false, err
	}
	running, err = isRunning(monitor, false)
	return pid, running, err
}

// SetRunning resumes or pauses the VM.
func (c QEMUControl) SetRunning(ctx context.Context, running bool) error {
	monitor, err := dialMonitor(ctx, c.QMP)
	if err != nil {
		return err
	}
	defer monitor.Close()
	if running {
		return monitor.Run("cont", nil, nil)
	}
	return monitor.Run("stop", nil, nil)
}

func dialMonitor(ctx context.Context, socket string) (*qmp.Monitor, error) {
	ctx, cancel := context.WithTimeout(ctx, monitorTimeout)
	defer cancel()
	monitor, err := qmp.Dial(ctx, socket)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ECONNREFUSED) {
		return nil, fmt.Errorf("%w at %s", ErrNotRunning, socket)
	}
	if err != nil {
		return nil, fmt.Errorf("connecting to QEMU: %w", err)
	}
	return monitor, nil
}
