package agent

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/vmstate"
)

// captureRecovered takes the checkpoint of a volume that has only what was synced before a crash of the
// machine. The request must say that it wants no VM, so that nobody gets those files in place of a running one's.
func (sv *savedVMs) captureRecovered(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (captured, error) {
	isAsIs := req.Vmm == nil && req.AsIs
	if !isAsIs && req.GetNoVm() == nil {
		return captured{}, v.Broken()
	}
	state, err := judgeRecoveredState(ctx, v)
	if err != nil {
		return captured{}, err
	}
	memory := v.LostMemory()
	if isAsIs && memory == "" {
		c, err := sv.a.captureUnnamed(ctx, v, req)
		if err != nil {
			return captured{}, err
		}
		return c, state.keepIn(ctx, c.checkpoint)
	}
	// The volume is not served, so nothing changes it, and its owner cannot remove a state. Nor may we, since that
	// can be the only copy of a whole VM, or no state at all.
	otherState, err := findState(ctx, v, vmstate.Find, state.name)
	switch {
	case err != nil:
		return captured{}, err
	case otherState != "" && !isAsIs:
		return captured{}, api.Errorf(api.InvalidArgument, "volume %s may have a saved VM in its file %s, which may be older than its disks; "+
			"give --as-is in place of --no-vm, which keeps that file, and then boot from the disks and do not resume it", v.Name(), otherState)
	case state.mayBeData && !isAsIs && !v.KeepsState(): // with KeepsState, the caller has overruled the advice
		return captured{}, state.refuseToDrop(v)
	case otherState == "" && !state.mayBeData && isAsIs: // the memory is lost, so the files cannot be saved as they were
		return captured{}, v.Broken()
	case memory == "":
		return sv.captureWithoutVM(ctx, v)
	}
	checkpoint, err := v.Freeze()
	if err != nil {
		return captured{}, err
	}
	if state.mayBeData {
		if otherState == "" {
			memory = "" // no VM can resume from it, and it may be data too
		}
		return captured{checkpoint: checkpoint, omit: memory, keepsOldMemory: true}, state.keepIn(ctx, checkpoint)
	}
	if err := leaveOutVMFiles(checkpoint); err != nil {
		checkpoint.Discard()
		return captured{}, err
	}
	return captured{checkpoint: checkpoint, omit: memory}, nil
}

// dropOnceConfirmed closes a volume of an earlier boot as soon as the catalog says that it is wholly saved.
func (sv *savedVMs) dropOnceConfirmed(ctx context.Context, v *volume.Volume) {
	a := sv.a
	const firstPause, longestPause = 100 * time.Millisecond, 10 * time.Second
	for pause := firstPause; v.AwaitsConfirmation() && clock.Sleep(ctx, pause); pause = min(2*pause, longestPause) {
		if !v.IsConfirmedAfterReboot(ctx) {
			continue
		}
		unlock, err := a.lockName(ctx, v.Name())
		if err != nil {
			continue
		}
		if v.AwaitsConfirmation() && a.closer.describeUse(v) == "" { // its owner may have begun to save it
			a.Log.Info("dropping a saved volume of an earlier boot", "volume", v.Name())
			if err := a.closer.removeVolume(ctx, v); err != nil {
				a.Log.Warn("a saved volume cannot be dropped, so close it", "volume", v.Name(), "error", err)
			}
		}
		unlock()
	}
}
