package firecracker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// Firecracker refuses a pause or a resume if a processor does not answer in 30 s. The late answer stays in a queue, so
// each later request reads an earlier one's. A snapshot can then succeed with the registers of the snapshot before.

var errOutOfStep = errors.New("this Firecracker has failed to pause or resume its VM, so its snapshots may have old registers; " +
	"have the guest write its work to its disks, and save those with --no-vm")

func (c Capturer) outOfStepNote(v *volume.Volume) string {
	return filepath.Join(c.Dir, fmt.Sprint(v.ID(), ".out-of-step"))
}

func (c Capturer) processAt(v *volume.Volume, socket string) process {
	return process{socket: socket, outOfStepNote: c.outOfStepNote(v)}
}

func (p process) noteOutOfStep(ctx context.Context) error {
	pid, err := p.pid(ctx)
	if err != nil {
		return err
	}
	identity, err := vmm.Identify(pid)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(p.outOfStepNote), 0o700), os.WriteFile(p.outOfStepNote, fmt.Append(nil, identity), 0o600))
}

func (p process) checkInStep(pid int) error {
	noted, err := os.ReadFile(p.outOfStepNote)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	identity, err := vmm.Identify(pid)
	if err == nil && string(noted) == fmt.Sprint(identity) {
		return errOutOfStep
	}
	return err
}
