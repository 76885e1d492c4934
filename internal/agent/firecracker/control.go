package firecracker

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A Control pauses and resumes a VM as its owner would. Unlike a capture's pause, this one outlasts the agent.
type Control struct {
	Capturer Capturer
	Volume   *volume.Volume
	Socket   string
}

// Inspect returns Firecracker's process, and whether its VM is running. It must not overlap a capture.
func (c Control) Inspect(ctx context.Context) (pid int, running bool, _ error) {
	if err := c.Capturer.ResumeInterrupted(c.Volume); err != nil {
		return 0, false, err
	}
	p := process{c.Socket}
	pid, err := p.pid(ctx)
	if err != nil {
		return 0, false, fmt.Errorf("calling Firecracker: %w", err)
	}
	if err := c.Capturer.checkOpenVolumes(c.Volume, pid, c.Socket); err != nil {
		return 0, false, err
	}
	info, err := p.inspect(ctx)
	return pid, info.State == "Running", err
}

// SetRunning resumes or pauses the VM.
func (c Control) SetRunning(ctx context.Context, running bool) error {
	p := process{c.Socket}
	if running {
		return p.resume()
	}
	// Once the request is sent, we must have its answer before we resume the VM.
	return p.setState(context.WithoutCancel(ctx), "Paused")
}
