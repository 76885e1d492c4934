package agent

import (
	"cmp"
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// resumeAfterNoSpace is called once a checkpoint has made room, which all volumes share.
func (q *qemus) resumeAfterNoSpace(ctx context.Context, saved *volume.Volume, req *api.CheckpointVolumeRequest) {
	if !req.Last {
		q.resumeIfRefused(ctx, saved, req.GetQemu().GetSocket(), true)
	}
	for _, v := range q.a.manager.Volumes() {
		if v != saved {
			q.resumeIfRefused(ctx, v, "", false)
		}
	}
}

// resumeIfRefused is for a volume that may have refused a write. Its QEMU may then have stopped, and would never try
// that write again by itself. The socket may be empty. isOwn says that the checkpoint was of this volume.
func (q *qemus) resumeIfRefused(ctx context.Context, v *volume.Volume, socket string, isOwn bool) {
	socket = cmp.Or(socket, q.a.vms.Of(v).VMM.Socket.QMP)
	if socket == "" || !v.Refusals.Take() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Minute)
	go func() {
		defer cancel()
		// QEMU stops a moment after the refusal, which may have come just before there was room.
		_ = q.resumeStopped(ctx, v, socket, isOwn)
		clock.Sleep(ctx, time.Second)
		// By now, the volume may have had another checkpoint, which was its last.
		if err := q.resumeStopped(ctx, v, socket, false); err != nil && !vmm.IsGone(err) {
			v.Refusals.Note()
			q.a.Log.Error("cannot resume a VM that may have stopped for lack of room; the next checkpoint tries again", "volume", v.Name(), "error", err)
		}
	}()
}

func (q *qemus) resumeStopped(ctx context.Context, v *volume.Volume, socket string, isOwn bool) error {
	unlock, err := q.a.lockCapture(ctx, v)
	if err != nil {
		return err
	}
	defer unlock()
	record := q.a.vms.Of(v)
	_, isSuspending := q.a.suspender.controls.Load(v)
	mayBeLeaving := !isOwn && record.Leaving && !hasRunSinceCapture(ctx, v, socket)
	if isSuspending || record.OwnerPaused || mayBeLeaving {
		v.Refusals.Note() // the VM may stay after all
		return nil
	}
	return vmm.ResumeAfterNoSpace(ctx, socket, q.check(v, socket))
}

// hasRunSinceCapture reports whether the QEMU at a socket has been refused a write since the volume's latest capture.
// The caller must hold lockCapture.
func hasRunSinceCapture(ctx context.Context, v *volume.Volume, socket string) bool {
	writer := v.Refusals.Writer()
	if writer == 0 {
		return false
	}
	qemu, err := vmm.Listener(ctx, socket)
	return err == nil && qemu == writer
}

// noteCaptured is called when a capture ends, since only by then have all of the VM's writes had their answers.
func (a *agent) noteCaptured(v *volume.Volume, wasLast bool) {
	v.Refusals.NoteWriter(0)
	_ = a.vms.Update(v, func(r *vm.Record) { r.Leaving = wasLast }) // Otherwise only its own checkpoints resume it.
}
