package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/pipeline"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

const maxTokenBytes = 128

func (a *agent) CheckpointVolume(ctx context.Context, req *api.CheckpointVolumeRequest) (*api.CheckpointVolumeResponse, error) {
	if len(req.Token) > maxTokenBytes {
		return nil, api.Errorf(api.InvalidArgument, "a token has at most %d bytes", maxTokenBytes)
	}
	if err := checkSaveAs(req.SaveAs); err != nil {
		return nil, err
	}
	started := startOf(req.StartedUnixMs)
	err := a.awaitReady(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkTTL(req.TtlMs); err != nil {
		return nil, err
	}
	if err := a.checkRepository(); err != nil {
		return nil, err
	}
	options := optionsOf(req)
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return a.repeatAfterClose(ctx, req, options, err)
	}
	if req.Token != "" {
		// A retry may arrive while the original call is still running, so make it wait.
		unlock, err := a.locks.lock(ctx, fmt.Sprint("token/", v.ID(), "/", req.Token))
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	if err := v.Receipts.AwaitOutcome(ctx, req.Token); err != nil {
		return nil, err
	}
	earlier, err := v.Receipts.Published(ctx, options)
	if err != nil {
		return nil, err
	}
	if earlier != nil {
		a.qemus.resumeAfterNoSpace(ctx, v, req)
		return &api.CheckpointVolumeResponse{Snapshot: earlier}, nil
	}
	if err := a.checkTokensVolume(v, req, req.Token); err != nil {
		return nil, err
	}
	if err := a.checkLife(); err != nil {
		return nil, err
	}
	if req.AcceptLoss {
		err = a.fs.AcceptLoss(ctx, v, req.Token, isSurelyBefore(started, a.began))
		if err != nil {
			return nil, err
		}
	}
	c, err := a.take(ctx, v, req, &options)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.checkpoint.Publish(ctx, options)
	if err != nil {
		return nil, err
	}
	a.afterPublish(ctx, c, req)
	return &api.CheckpointVolumeResponse{Snapshot: snapshot, PauseUs: c.stats.Pause.Microseconds(), DirtyMemoryBytes: c.stats.DirtyBytes}, nil
}

// take captures a checkpoint with its VM's working set, and adds to its options all that the capture has found.
func (a *agent) take(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest, options *volume.PublishOptions) (captured, error) {
	review := make(chan func(*volume.Checkpoint) error, 1)
	go func() { // This takes up to 10 ms, during which the capture mostly waits for its VMM.
		if req.Template {
			a.prefetcher.AwaitList(ctx, v)
		}
		review <- a.prefetcher.Review(v, req.Template)
	}()
	c, err := a.capture(ctx, v, req)
	if errors.Is(err, vmm.ErrUntracked) && ctx.Err() != nil { // There was no time left for the other way.
		err = ctx.Err()
	}
	if err != nil {
		return captured{}, err
	}
	recordWorkingSet := <-review
	if err := recordWorkingSet(c.checkpoint); err != nil {
		c.checkpoint.Discard()
		return captured{}, err
	}
	options.Omit = c.omit
	options.KeepsOldMemory = c.keepsOldMemory
	options.WorkingSet = pipeline.WorkingSet{Pages: a.prefetcher.WorkingSet(v), Gather: req.Template}
	return c, nil
}

// afterPublish is called once a checkpoint is durable.
func (a *agent) afterPublish(ctx context.Context, c captured, req *api.CheckpointVolumeRequest) {
	v := c.checkpoint.Volume()
	a.qemus.resumeAfterNoSpace(ctx, v, req)
	if req.AcceptLoss {
		a.fs.ForgetAcceptance(v, req.Token)
	}
	if c.leftOut == nil {
		return
	}
	if err := a.savedVMs.dropVM(ctx, v, *c.leftOut); err != nil {
		a.Log.Warn("the volume keeps a saved VM that its last checkpoint has left out", "volume", v.Name(), "error", err)
	}
}

// checkTokensVolume refuses a request that may be for an earlier volume of v's name. The token is as its receipt has it.
func (a *agent) checkTokensVolume(v *volume.Volume, req *api.CheckpointVolumeRequest, token string) error {
	if namesItsVolume := req.Id != 0 && !req.IdIsLookedUp; namesItsVolume {
		return nil
	}
	return a.manager.CheckTokenIsNoEarlierVolumes(v, token)
}

func optionsOf(req *api.CheckpointVolumeRequest) volume.PublishOptions {
	return volume.PublishOptions{
		Namespace: req.Namespace, Labels: req.Labels, Last: req.Last, Token: req.Token, SaveAs: req.SaveAs,
		TTL: time.Duration(req.TtlMs) * time.Millisecond, Mode: modeOf(req) + modeOfSaveAs(req.SaveAs),
	}
}

// closedID returns the ID under which to look for the receipts of a request's volume, which is not open.
func closedID(asked uint64) uint64 {
	if asked == agentclient.NoVolume {
		return 0
	}
	return asked
}

func checkTTL(ms int64) error {
	if ms < 0 || ms > api.MaxLifetime.Milliseconds() {
		return api.Errorf(api.InvalidArgument, "ttl_ms: use 0 for none, or up to 200 years in milliseconds")
	}
	return nil
}

// repeatAfterClose answers a request whose volume is not open. Unless its token has made a snapshot, the error is notOpen.
func (a *agent) repeatAfterClose(ctx context.Context, req *api.CheckpointVolumeRequest, o volume.PublishOptions, notOpen error) (*api.CheckpointVolumeResponse, error) {
	earlier, err := a.manager.PublishedBeforeClose(ctx, req.Name, closedID(req.Id), o)
	if earlier == nil {
		return nil, cmp.Or(err, notOpen)
	}
	return &api.CheckpointVolumeResponse{Snapshot: earlier}, nil
}

const modeWithoutVM = "no_vm"

// modeOf names what a request asks to be done about the volume's VM. Receipts keep these names, so they must not change.
// A socket's path is left out, because it may be another after a restart.
func modeOf(req *api.CheckpointVolumeRequest) string {
	switch req.Vmm.(type) {
	case *api.CheckpointVolumeRequest_Firecracker:
		return "firecracker"
	case *api.CheckpointVolumeRequest_Qemu:
		return "qemu"
	case *api.CheckpointVolumeRequest_NoVm:
		return modeWithoutVM
	}
	if req.AsIs {
		return "as_is"
	}
	return "default"
}

// captured is the outcome of a capture. Its checkpoint must be published or discarded.
type captured struct {
	checkpoint *volume.Checkpoint
	stats      vmm.Stats
	// leftOut identifies the saved VM that the volume has and the checkpoint has not, or is nil.
	leftOut *stateSum
	// omit and keepsOldMemory are as in volume.PublishOptions.
	omit           string
	keepsOldMemory bool
}

// capture freezes the content of a checkpoint, and returns for how long that paused the VM. A
// volume has one capture at a time, though the uploads of earlier ones may overlap it.
func (a *agent) capture(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (captured, error) {
	unlock, err := a.lockCapture(ctx, v)
	if err != nil {
		return captured{}, err
	}
	defer unlock()
	// A VM may leave as soon as its last capture has begun. It stays only once another has ended.
	if err := a.vms.Update(v, func(r *vm.Record) { r.Leaving = r.Leaving || req.Last }); err != nil {
		return captured{}, err
	}
	defer a.noteCaptured(v, req.Last)
	done := v.UseReserve(capturedFiles(v)...)
	defer done()
	if v.IsRecovered() {
		return a.savedVMs.captureRecovered(ctx, v, req)
	}
	if a.controlOf(v, req) != nil {
		_ = v.Sync() // A VMM syncs its disks while its VM is paused, and then finds less to do, or this error.
		done := v.AllowOffloads(ctx, optionsOf(req))
		defer done()
	}
	switch req.Vmm.(type) {
	case *api.CheckpointVolumeRequest_Firecracker:
		return a.captureFirecracker(ctx, v, req.GetFirecracker(), req.Last)
	case nil:
		return a.captureUnnamed(ctx, v, req)
	case *api.CheckpointVolumeRequest_Qemu:
		return a.qemus.capture(ctx, v, req.GetQemu().GetSocket(), req.Last)
	case *api.CheckpointVolumeRequest_NoVm:
		return a.savedVMs.captureWithoutVM(ctx, v)
	}
	return captured{}, api.Errorf(api.InvalidArgument, "this agent cannot capture that VMM")
}

// capturedFiles returns the files that a capture may write before it freezes the volume.
func capturedFiles(v *volume.Volume) []string {
	if v.Mapped() == nil {
		return vmFiles
	}
	return append([]string{v.Mapped().Name()}, vmFiles...)
}

func (a *agent) lockCapture(ctx context.Context, v *volume.Volume) (unlock func(), err error) {
	return a.locks.lock(ctx, captureKey(v))
}

func captureKey(v *volume.Volume) string { return fmt.Sprint("capture/", v.ID()) }
