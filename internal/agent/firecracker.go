package agent

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

func (a *agent) firecrackers() firecracker.Capturer {
	return firecracker.Capturer{
		Dir: filepath.Join(a.State, "firecracker"), FS: a.fs, Log: a.Log, Files: a.filesOf, Lock: a.locks.lock,
		Trackers: &a.trackers, Allowance: a.captures, NeedsFullCapture: a.needsFullCapture, VMs: a.vms,
		Suspending: func(v *volume.Volume) *firecracker.Control { return suspending[*firecracker.Control](a, v) },
	}
}

// checkReachable returns an error if the agent could not find a Firecracker, or the volume's files in it.
func (a *agent) checkReachable(where *api.Firecracker) error {
	if !filepath.IsAbs(where.GetSocket()) {
		return api.Errorf(api.InvalidArgument, "give the absolute path of Firecracker's socket")
	}
	if a.device == 0 {
		return fmt.Errorf("%s is not mounted", a.Mount)
	}
	return nil
}

func (a *agent) captureFirecracker(ctx context.Context, v *volume.Volume, where *api.Firecracker, last bool) (captured, error) {
	if err := refuseOtherState(ctx, v, v); err != nil { // this spares the VM a pause
		return captured{}, err
	}
	if err := a.checkReachable(where); err != nil {
		return captured{}, err
	}
	capture, err := a.firecrackers().Capture(ctx, v, where.Socket, cmp.Or(where.Directory, a.path(v)), last)
	if err != nil {
		return captured{}, err
	}
	a.fs.NoteSocket(v, capture.PID, where.Socket)
	description, err := vmm.Describe("firecracker/" + capture.Version)
	if err == nil {
		err = description.Record(capture.Checkpoint)
	}
	if err == nil {
		err = refuseOtherState(ctx, v, capture.Checkpoint)
	}
	if err != nil {
		capture.Checkpoint.Discard()
		return captured{}, err
	}
	return captured{checkpoint: capture.Checkpoint, stats: vmm.Stats{PID: capture.PID, Pause: capture.Pause, DirtyBytes: capture.CopiedBytes}}, nil
}

// resumeFirecrackers lets the VMs go on that the last server had paused when it died.
func (a *agent) resumeFirecrackers(ctx context.Context) {
	for _, v := range a.manager.Volumes() {
		go func() {
			unlock, err := a.lockCapture(ctx, v)
			if err == nil {
				defer unlock()
				err = a.firecrackers().ResumeInterrupted(v)
			}
			if err != nil {
				a.Log.Error("cannot resume a VM that the last server paused", "volume", v.Name(), "error", err)
			}
		}()
	}
}

// passesFlushes is volumefs.Options.PassesFlushes. It can ask only a Firecracker that is attached, or that a checkpoint has named.
func (a *agent) passesFlushes(ctx context.Context, v *volume.Volume, pid int) (bool, error) {
	var socket string
	if attached := a.vms.Of(v).VMM; attached.Process.PID == pid {
		socket = attached.Socket.Firecracker
	} else if saved, itsSocket := a.fs.LastSocket(v); saved == pid {
		socket = itsSocket
	}
	if socket == "" {
		return false, fmt.Errorf("the socket of process %d is unknown", pid)
	}
	passes, err := firecracker.PassesFlushes(ctx, socket, pid)
	if err == nil && !passes {
		a.Log.Warn("a drive offers its guest no flush, so every write is synced, which is slow; boot with the cache_type Writeback", "volume", v.Name())
	}
	return passes, err
}
