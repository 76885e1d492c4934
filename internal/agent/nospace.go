package agent

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// resumeAfterNoSpace is called once a checkpoint has made room. If the volume had refused a write, its QEMU
// may have stopped, and would never try that write again by itself.
func (a *agent) resumeAfterNoSpace(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) {
	socket := req.GetQemu().GetSocket()
	if socket == "" && a.hasHadQEMU(v) {
		socket = a.qemuSocket(v)
	}
	if socket == "" || req.Last || !v.TakeRefusal() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Minute)
	go func() {
		defer cancel()
		// QEMU stops a moment after the refusal, which may have come just before there was room.
		_ = a.resumeStoppedQEMU(ctx, v, socket)
		clock.Sleep(ctx, time.Second)
		if err := a.resumeStoppedQEMU(ctx, v, socket); err != nil && !isGone(err) {
			v.NoteRefusal()
			a.Log.Error("cannot resume a VM that may have stopped for lack of room; the next checkpoint tries again", "volume", v.Name(), "error", err)
		}
	}()
}

func (a *agent) resumeStoppedQEMU(ctx context.Context, v *volume.Volume, socket string) error {
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return err
	}
	defer unlock()
	if _, isSuspending := a.suspensions.Load(v); isSuspending {
		v.NoteRefusal() // the suspension may fail
		return nil
	}
	return vmm.ResumeAfterNoSpace(ctx, socket, a.qemuCheck(v, socket))
}
