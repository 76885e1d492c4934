package vmm

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// A QEMUControl pauses and resumes a VM as its owner would. Unlike a capture's pause, this one outlasts the agent.
// It stays connected from Inspect until Close, so QEMU tells it of each resume. Its calls must not overlap a capture.
type QEMUControl struct {
	// These are as in QEMUOptions.
	QMP, WorkDir string
	Check        func(ctx context.Context, pid int) error

	monitor *qmp.Monitor
	watched int // the monitor's disturbances at Watch
}

// Inspect returns QEMU's process, and whether its VM is running. It refuses the QEMU of another volume.
func (c *QEMUControl) Inspect(ctx context.Context) (pid int, running bool, err error) {
	if c.monitor == nil {
		c.monitor, err = dialMonitor(ctx, c.QMP)
	}
	if err != nil {
		return 0, false, err
	}
	pid, err = checkedPID(ctx, c.monitor, c.Check)
	if err != nil {
		return 0, false, err
	}
	note, err := newPauseNote(c.QMP, pid)
	if err != nil {
		return 0, false, err
	}
	// A pause that an earlier server has left is about to end, so it must not pass for the owner's.
	if err := endPause(c.monitor, note.pathIn(c.WorkDir)); err != nil {
		return 0, false, err
	}
	running, err = isRunning(c.monitor, false)
	return pid, running, err
}

// Pause pauses the VM that Inspect has found.
func (c *QEMUControl) Pause(context.Context) error { return c.monitor.Run("stop", nil, nil) }

// Resume lets the VM of a process go on, if that process still has the socket. It first calls before.
func (c *QEMUControl) Resume(ctx context.Context, pid int, before func()) error {
	monitor, err := dialMonitor(ctx, c.QMP)
	if err != nil {
		return err
	}
	defer monitor.Close()
	if listener, err := monitor.PID(); err != nil || listener != pid {
		return err
	}
	before()
	return monitor.Run("cont", nil, nil)
}

// Watch begins the time about which HasRun reports.
func (c *QEMUControl) Watch() { c.watched = c.monitor.Disturbances() }

// HasRun reports whether the VM was resumed or reset between Watch and the last Inspect.
func (c *QEMUControl) HasRun() (bool, error) { return c.monitor.Disturbances() != c.watched, nil }

// Close frees the monitor for others.
func (c *QEMUControl) Close() {
	if c.monitor != nil {
		c.monitor.Close()
		c.monitor = nil
	}
}

// monitorAt returns the control's connection to a socket, or nil. The control may be nil too.
func (c *QEMUControl) monitorAt(socket string) *qmp.Monitor {
	if c == nil || c.QMP != socket {
		return nil
	}
	return c.monitor
}

func checkedPID(ctx context.Context, monitor *qmp.Monitor, check func(context.Context, int) error) (int, error) {
	pid, err := monitor.PID()
	if err == nil && check != nil {
		err = check(ctx, pid)
	}
	return pid, err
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
