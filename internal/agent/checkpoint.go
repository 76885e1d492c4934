package agent

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/volume"
)

const maxTokenBytes = 128

func (a *agent) CheckpointVolume(ctx context.Context, req *api.CheckpointVolumeRequest) (*api.CheckpointVolumeResponse, error) {
	if len(req.Token) > maxTokenBytes {
		return nil, api.Errorf(api.InvalidArgument, "a token has at most %d bytes", maxTokenBytes)
	}
	err := a.awaitReady(ctx)
	if err != nil {
		return nil, err
	}
	if req.TtlMs < 0 || req.TtlMs > math.MaxInt64/int64(time.Millisecond) {
		return nil, api.Errorf(api.InvalidArgument, "ttl_ms: use 0 for none, or up to 200 years in milliseconds")
	}
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	err = a.checkLife()
	if err != nil {
		return nil, err
	}
	if req.Token != "" {
		// A retry may arrive while the original call is still running, so make it wait.
		unlock, err := a.locks.lock(ctx, fmt.Sprint("token/", v.ID(), "/", req.Token))
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	options := volume.PublishOptions{
		Namespace: req.Namespace, Labels: req.Labels, Last: req.Last, Token: req.Token,
		TTL: time.Duration(req.TtlMs) * time.Millisecond,
	}
	earlier, err := v.Published(ctx, options)
	if err != nil {
		return nil, err
	}
	if earlier != nil {
		return &api.CheckpointVolumeResponse{Snapshot: earlier}, nil
	}
	checkpoint, stats, err := a.capture(ctx, v, req)
	if err != nil {
		return nil, err
	}
	defer checkpoint.Discard()
	err = a.prefetcher.Record(checkpoint)
	if err != nil {
		return nil, err
	}
	snapshot, err := checkpoint.Publish(ctx, options)
	if err != nil {
		return nil, err
	}
	return &api.CheckpointVolumeResponse{Snapshot: snapshot, PauseUs: stats.Pause.Microseconds(), DirtyMemoryBytes: stats.DirtyBytes}, nil
}

// capture freezes the content of a checkpoint, and returns for how long that paused the VM. A
// volume has one capture at a time, though the uploads of earlier ones may overlap it.
func (a *agent) capture(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (*volume.Checkpoint, vmm.Stats, error) {
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return nil, vmm.Stats{}, err
	}
	defer unlock()
	switch req.Vmm.(type) {
	case *api.CheckpointVolumeRequest_Firecracker:
		return a.captureFirecracker(ctx, v, req.GetFirecracker())
	case nil:
		return a.captureUnnamed(ctx, v, req.AsIs)
	case *api.CheckpointVolumeRequest_Qemu:
		return a.captureQEMU(ctx, v, req.GetQemu().GetSocket())
	case *api.CheckpointVolumeRequest_NoVm:
		return a.captureWithoutVM(ctx, v)
	}
	return nil, vmm.Stats{}, api.Errorf(api.InvalidArgument, "this agent cannot capture that VMM")
}

func (a *agent) lockCapture(ctx context.Context, v *volume.Volume) (unlock func(), err error) {
	return a.locks.lock(ctx, fmt.Sprint("capture/", v.ID()))
}
