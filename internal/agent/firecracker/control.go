package firecracker

import (
	"context"
	"fmt"
	"maps"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A Control pauses and resumes a VM as its owner would. Unlike a capture's pause, this one outlasts the agent.
// Its calls must not overlap a capture.
type Control struct {
	Capturer Capturer
	Volume   *volume.Volume
	Socket   string

	pid  int
	info instance
	// atCapture is from the first capture since Watch, or nil.
	atCapture wakeups
}

// Inspect returns Firecracker's process, and whether its VM is running. It refuses the Firecracker of another volume.
// It waits until the VM could be paused.
func (c *Control) Inspect(ctx context.Context) (pid int, running bool, err error) {
	if err := c.Capturer.ResumeInterrupted(c.Volume); err != nil {
		return 0, false, err
	}
	p := c.Capturer.processAt(c.Volume, c.Socket)
	c.pid, err = p.pid(ctx)
	if err != nil {
		return 0, false, fmt.Errorf("calling Firecracker: %w", err)
	}
	if err := c.Capturer.VMs.Check(ctx, c.Volume, c.pid); err != nil {
		return 0, false, err
	}
	if err := c.Capturer.awaitPages(ctx, c.Volume, c.pid); err != nil {
		return 0, false, err
	}
	c.info, err = p.inspect(ctx)
	return c.pid, c.info.State == "Running", err
}

// Pause pauses the VM that Inspect has found.
func (c *Control) Pause(ctx context.Context) error {
	return c.Capturer.processAt(c.Volume, c.Socket).pause(ctx, c.pid, c.info)
}

// Resume lets the VM of a process go on, if that process still has the socket. It first calls before.
func (c *Control) Resume(ctx context.Context, pid int, before func()) error {
	p := c.Capturer.processAt(c.Volume, c.Socket)
	if listener, err := p.pid(ctx); err != nil || listener != pid {
		return err
	}
	err := untilAccepted(ctx, func(ctx context.Context) error {
		_, err := p.inspect(ctx)
		return err
	})
	if err != nil {
		return err
	}
	before()
	return p.resume()
}

// Watch makes the next capture the one with which HasRun compares.
func (c *Control) Watch() { c.atCapture = nil }

// noteCapture is called once Firecracker has saved its processors. The Control may be nil.
func (c *Control) noteCapture() (err error) {
	if c != nil && c.atCapture == nil {
		c.atCapture, err = countWakeups(c.pid)
	}
	return err
}

// HasRun reports whether a paused VM may have run since its capture.
func (c *Control) HasRun() (bool, error) {
	now, err := countWakeups(c.pid)
	return !maps.Equal(now, c.atCapture), err
}

// Close does nothing, because a Control keeps no connection.
func (c *Control) Close() {}
