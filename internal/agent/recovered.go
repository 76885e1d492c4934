package agent

import (
	"context"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// captureRecovered takes the checkpoint of a volume that has only what was synced before a crash of the
// machine. The request must say that it wants no VM, so that nobody gets those files in place of a running one's.
func (a *agent) captureRecovered(ctx context.Context, v *volume.Volume, req *api.CheckpointVolumeRequest) (captured, error) {
	memory := v.LostMemory()
	switch {
	case memory == "" && req.Vmm == nil && req.AsIs:
		return a.captureUnnamed(ctx, v, req)
	case req.GetNoVm() == nil:
		return captured{}, v.Broken()
	case memory == "":
		return a.captureWithoutVM(ctx, v)
	}
	// The volume is not served, so its owner cannot remove a state of another name. That is of no use without the memory.
	otherState, err := findState(ctx, v, false)
	if err != nil {
		return captured{}, err
	}
	checkpoint, err := v.Freeze()
	if err != nil {
		return captured{}, err
	}
	err = leaveOutVMFiles(checkpoint)
	if err == nil && otherState != "" {
		err = checkpoint.RemoveFile(otherState)
	}
	if err != nil {
		checkpoint.Discard()
		return captured{}, err
	}
	return captured{checkpoint: checkpoint, omit: memory}, nil
}
