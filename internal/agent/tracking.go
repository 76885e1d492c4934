package agent

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// captureEitherWay takes what a QEMU has changed if its writes can be tracked, and otherwise all that it has written.
func (q *qemus) captureEitherWay(ctx context.Context, v *volume.Volume, o vmm.QEMUOptions) (*volume.Checkpoint, vmm.Stats, error) {
	checkpoint, tracked, err := vmm.CaptureTrackedQEMU(ctx, v, o, &q.a.trackers)
	if !q.a.needsFullCapture(ctx, v, err) {
		return checkpoint, tracked, err
	}
	checkpoint, full, err := vmm.CaptureQEMU(ctx, v, o)
	full.Pause += tracked.Pause
	return checkpoint, full, err
}

// needsFullCapture is given the outcome of a tracked capture. If it says yes, it has logged why.
func (a *agent) needsFullCapture(ctx context.Context, v *volume.Volume, err error) bool {
	if !errors.Is(err, vmm.ErrUntracked) || ctx.Err() != nil {
		return false
	}
	a.Log.Info("capturing all that a VM has written", "volume", v.Name(), "why", err)
	return true
}
