package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// A suspension pauses the VM, saves it, marks the checkpoint's receipt, kills the VMM and closes the volume, in that order.
// A repeat goes by the mark only if the VMM no longer answers. A VM that still exists may have run since, so it is
// saved again. The close confirms that the marked snapshot exists, and is the volume's last. See journal/receipts.md.

// exitTries is how many closes wait for a killed VMM to go, each for exitGrace. A large one takes seconds to free its memory.
const exitTries = 10

// closeTimeout bounds the close that follows a kill.
const closeTimeout = time.Minute

var errWorkedOn = errors.New("the VM was resumed, or its files were written, after its last checkpoint, so it was not ended; suspend it again")

// A suspender takes volumes through those steps.
type suspender struct {
	a *agent
	// controls has the vmControl of each volume whose VM is being suspended.
	controls sync.Map
}

func (s *suspender) SuspendVolume(ctx context.Context, suspend *api.SuspendVolumeRequest) (*api.SuspendVolumeResponse, error) {
	a := s.a
	if err := a.checkRepeatable(ctx, suspend.Checkpoint); err != nil {
		return nil, err
	}
	if err := a.checkRepository(); err != nil {
		return nil, err
	}
	req := proto.CloneOf(suspend.Checkpoint)
	unlock, err := a.lockSaving(ctx, req.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return s.suspendedBeforeClose(ctx, req, err)
	}
	req.Id = v.ID()
	req.Last = true
	hasVMM := a.controlOf(v, req) != nil
	snapshot, err := s.saveUnlessCutOff(ctx, v, req)
	if err != nil {
		return nil, err
	}
	if hasVMM { // The caller may have died with it, as a container's preStop hook does. Its sandbox must still become free.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
		defer cancel()
	}
	var closed *api.CloseVolumeResponse
	for range exitTries {
		closed, err = a.closer.closeNamed(ctx, v.Name(), &api.CloseVolumeRequest{Id: v.ID()}, snapshot)
		if api.ReasonOf(err) != api.VolumeInUse {
			break
		}
	}
	if err == nil && !closed.WasOpen {
		return s.suspendedBeforeClose(ctx, req, api.Errorf(api.NotFound, "another call has closed volume %s during its suspension", v.Name()))
	}
	return &api.SuspendVolumeResponse{Snapshot: snapshot}, err
}

// suspendedBeforeClose answers a request whose volume is not open. Unless a suspension has ended it, the error is notOpen.
func (s *suspender) suspendedBeforeClose(ctx context.Context, req *api.CheckpointVolumeRequest, notOpen error) (*api.SuspendVolumeResponse, error) {
	snapshot, err := s.a.manager.SuspendedBeforeClose(ctx, req.Name, closedID(req.Id), optionsOf(req))
	if snapshot == "" {
		return nil, cmp.Or(err, notOpen)
	}
	return &api.SuspendVolumeResponse{Snapshot: snapshot}, nil
}

// lockSaving keeps the suspensions and the scheduled checkpoints of a name apart.
func (a *agent) lockSaving(ctx context.Context, name string) (unlock func(), err error) {
	return a.locks.lock(ctx, "save/"+name)
}

// saveForGood takes the steps before the close, and returns the snapshot that has all of the volume.
func (s *suspender) saveForGood(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (string, error) {
	if v.IsRecovered() {
		return "", v.Broken()
	}
	if err := v.Captures.AwaitAll(ctx); err != nil { // The VM runs on meanwhile.
		return "", err
	}
	marked := markedFor(v, req)
	control := s.a.controlOf(v, req)
	if control == nil && marked != nil {
		return s.confirmOrSaveAgain(ctx, v, req, marked)
	}
	if control == nil {
		return s.saveFiles(ctx, v, req)
	}
	defer s.releaseVM(ctx, v)
	process, err := s.pauseVM(ctx, v, control, s.a.socketOf(v, req))
	switch {
	case marked != nil && vmm.IsGone(err):
		return s.confirmOrSaveAgain(ctx, v, req, marked)
	case errors.Is(err, vmm.ErrNotRunning):
		if isUnstartedSandbox(v, req) && s.a.fs.IsStateUnread(v) { // its QEMU has failed to start
			return s.saveFiles(ctx, v, req)
		}
		return "", fmt.Errorf("%w; --no-vm saves the disks without the VM", err)
	case err != nil:
		return "", err
	}
	defer process.Release()
	for try := 1; ; try++ {
		snapshot, err := s.saveAndKill(ctx, v, req, control, process)
		if err == nil {
			return snapshot, nil
		}
		if !errors.Is(err, errHasRun) || try == saveTries {
			return "", err
		}
	}
}

// markedFor returns the receipt of the checkpoint that an earlier try has taken, or nil. The volume must be
// unchanged since, and the checkpoint must leave the VM out if and only if the request does.
func markedFor(v *volume.Volume, req *api.CheckpointVolumeRequest) *receipt.Receipt {
	marked := v.Receipts.Suspension()
	if marked == nil || v.IsAsOpened() {
		return nil
	}
	if (marked.Mode == modeWithoutVM) != (modeOf(req) == modeWithoutVM) {
		return nil
	}
	return marked
}

// confirmOrSaveAgain is saveForGood for a volume that an earlier try has saved, and that has no VM any more.
func (s *suspender) confirmOrSaveAgain(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest, marked *receipt.Receipt) (string, error) {
	options := optionsOf(req)
	if marked.Publish != nil && marked.Difference(options.Wanted()) == "" {
		snapshot, err := v.Receipts.Confirm(ctx, marked)
		if err != nil && !receipt.IsLost(err) {
			return "", fmt.Errorf("volume %s stays open: %w", v.Name(), err)
		}
		// One that expires has used up some of the lifetime that this call asks for.
		if err == nil && !receipt.WillExpire(snapshot) {
			return marked.Snapshot.Id, nil
		}
	}
	if req.GetNoVm() != nil {
		return s.saveFiles(ctx, v, req)
	}
	// The VMM is gone, but the files are still those that were captured together.
	checkpoint, err := s.a.fs.Freeze(ctx, v)
	if err != nil {
		return "", err
	}
	defer checkpoint.Discard()
	if v.Receipts.Suspension() == nil {
		return "", errWorkedOn
	}
	options.Suspends = true
	snapshot, err := checkpoint.Publish(ctx, options)
	return snapshot.GetId(), err
}

// isUnstartedSandbox reports whether the head that was opened will do for a suspension. A sandbox keeps
// its head, but a plain snapshot is somebody else's to delete.
func isUnstartedSandbox(v *volume.Volume, req *api.CheckpointVolumeRequest) bool {
	return req.Vmm == nil && v.IsAsOpened() && v.Status().Sandbox != nil
}

// saveFiles is saveForGood for a volume with no VMM.
func (s *suspender) saveFiles(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (string, error) {
	if err := s.a.closer.awaitUnused(ctx, v); err != nil {
		return "", err
	}
	s.a.closer.collectMappedStores(ctx, v)
	if isUnstartedSandbox(v, req) {
		opened := v.Receipts.Last()
		if _, err := v.Receipts.Confirm(ctx, opened); err == nil { // otherwise a checkpoint saves the files, or says why it cannot
			return opened.Snapshot.Id, v.Receipts.MarkSuspended(ctx, opened.Snapshot.Id)
		}
	}
	saved, err := s.a.CheckpointVolume(ctx, req)
	if err != nil {
		return "", err
	}
	return saved.Snapshot.Id, v.Receipts.MarkSuspended(ctx, saved.Snapshot.Id)
}
