package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

func (a *agent) RollBackVolume(ctx context.Context, req *api.RollBackVolumeRequest) (*api.RollBackVolumeResponse, error) {
	if err := cmp.Or(checkCaptureToken(req.Token), api.CheckLabels(req.Labels)); err != nil {
		return nil, err
	}
	if req.GetCapture() == "" && req.GetSnapshot() == "" && !req.GetStart() {
		return nil, api.Errorf(api.InvalidArgument, "say what to go back to: a capture, a snapshot, or the start")
	}
	unlock, err := a.lockName(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v := a.manager.Volume(req.Name)
	if isRepeat := v != nil && repeatsOpening(v, req); !isRepeat {
		v, err = a.rollBack(ctx, req)
	}
	if err != nil {
		return nil, err
	}
	reply := &api.RollBackVolumeResponse{Volume: a.describe(v)}
	if v.HasCapturedRollback() {
		reply.Capture = &api.CaptureVolumeResponse{Id: v.ID(), Token: req.Token}
	}
	return reply, nil
}

// rollBack needs the lock of the volume's name. It returns the new volume.
func (a *agent) rollBack(ctx context.Context, req *api.RollBackVolumeRequest) (*volume.Volume, error) {
	opening, err := receipt.OfCall(req.Token, essenceOf(req))
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(a.checkLife(), a.manager.CheckTokenUnspent(req.Name, opening)); err != nil {
		return nil, err
	}
	old, unlock, err := a.lockVM(ctx, req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, isSuspending := a.suspender.controls.Load(old); isSuspending {
		return nil, api.Errorf(api.VolumeInUse, "volume %s is being suspended", req.Name)
	}
	o := volume.RollbackOptions{Snapshot: req.GetSnapshot(), Grant: req.Grant, Token: captureToken(req.Token), Labels: req.Labels, Receipt: opening}
	if req.GetCapture() != "" {
		o.Capture = captureToken(req.GetCapture())
	}
	o.Prepare = func(id uint64) error {
		if err := a.schedules.copy(old, id); err != nil {
			return err
		}
		return a.endUse(ctx, old)
	}
	v, err := a.manager.RollBack(ctx, old, o)
	if err != nil {
		return nil, err
	}
	_ = v.Receipts.SpendToken() // its close tries again
	a.prefetcher.Forget(old)
	a.fs.Remove(old)
	a.fs.Add(v)
	a.prefetcher.Start(v)
	if a.schedules.of(old) != nil {
		a.schedules.report(v, a.schedules.adopt(v))
	}
	if err := errors.Join(a.starter.end(old), a.closer.forgetVolume(old)); err != nil {
		a.Log.Warn("some notes from before a rollback stay until the agent restarts", "volume", v.Name(), "error", err)
	}
	return v, nil
}

// copy gives the volume with an ID the schedule of another, if that has one.
func (sc *scheduler) copy(from *volume.Volume, id uint64) error {
	req := proto.CloneOf(sc.of(from))
	if req == nil {
		return nil
	}
	req.Checkpoint.Id = id
	encoded, err := proto.Marshal(req)
	if err != nil {
		return err
	}
	path := filepath.Join(sc.dir(), fmt.Sprint(id))
	if err := dirs.WriteFile(path, encoded); err != nil {
		return err
	}
	if info, err := os.Stat(sc.path(from)); err == nil { // so that no run of rollbacks puts the next checkpoint off
		_ = os.Chtimes(path, info.ModTime(), info.ModTime())
	}
	return nil
}

// endUse kills the VMM that the agent has started or attached, and waits until nothing uses the volume. The caller holds its lockCapture.
func (a *agent) endUse(ctx context.Context, v *volume.Volume) error {
	pid, err := a.vms.Of(v).VMM.Running(ctx)
	if err != nil {
		return err
	}
	tries := 1
	if pid != 0 {
		if err := a.killOnlyVMM(ctx, v, pid); err != nil {
			return err
		}
		tries = exitTries
	}
	for range tries {
		if use := awaitNoUser(ctx, v, a.closer.describeUsers); use == "" {
			return nil
		}
	}
	return api.Errorf(api.VolumeInUse, "%s; end that first", cmp.Or(a.closer.describeUsers(v), "it was in use"))
}

func (a *agent) killOnlyVMM(ctx context.Context, v *volume.Volume, pid int) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	defer process.Release()
	if use := awaitNoUser(ctx, v, func(v *volume.Volume) string { return a.fs.DescribeOtherVM(v, pid) }); use != "" {
		return api.Errorf(api.VolumeInUse, "%s; end that first", use)
	}
	// The handle was taken first, so it cannot be that of a later process with the same ID.
	if still, err := a.vms.Of(v).VMM.Running(ctx); still != pid {
		return err
	}
	if err := process.Kill(); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}
