package agent_test

import (
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
)

func TestVMsThatReadEachOthersVolumesAreSuspendedTogether(t *testing.T) {
	w := newWorld(t, 1)
	h := w.startHost()
	lenders := map[string]string{"left": "right", "right": "left"}
	for name := range lenders {
		h.create(name, map[string]int64{"memory": qemuMemory, "disk": mib})
	}
	for name, lender := range lenders {
		h.startQEMUThatReads(name, lender)
	}
	suspend := func(name string) (*api.SuspendVolumeResponse, error) {
		return h.SuspendVolume(w.ctx, &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: name}})
	}
	w.wantError("a suspension that would take a running VM's drive", errorOf(suspend("left")), api.VolumeInUse)

	var both errgroup.Group
	for name := range lenders {
		both.Go(func() error {
			saved, err := suspend(name)
			for errors.Is(err, api.VolumeInUse) { // On a busy machine the two may miss each other. The world's deadline ends this.
				saved, err = suspend(name)
			}
			if err == nil {
				_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: name, Snapshot: saved.Snapshot})
			}
			return err
		})
	}
	w.check(both.Wait())
	for name, lender := range lenders {
		h.startQEMUThatReads(name, lender)
	}
}
