package volume

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/api"
)

// A sandbox keeps its own head. But the store may have lost a layer of which this host has the only copy, and a hold
// hears of that only minutes later. So the catalog is always asked, and the volume stays until it has answered.

// checkSandboxIsWhole returns an error unless the catalog says that no layer of the work which the volume has saved in its sandbox is
// missing or given up. The mere deletion of that checkpoint does not count, because the sandbox may have moved on.
func (u *Unsaved) checkSandboxIsWhole(ctx context.Context) error {
	v := u.v
	v.mu.Lock()
	work, isOfSandbox := v.record.Work, v.record.Sandbox != nil
	v.mu.Unlock()
	if !isOfSandbox {
		return nil
	}
	err := confirmWork(ctx, work, v.Receipts.Last(), v.Receipts.Confirm)
	if errors.Is(err, api.SnapshotDeleted) && !u.hasLostItsLayers(ctx) {
		return nil
	}
	return err
}

// hasLostItsLayers reports whether the catalog has given up the volume's chain, or confirms no hold on it.
func (u *Unsaved) hasLostItsLayers(ctx context.Context) bool {
	v := u.v
	v.mu.Lock()
	base := v.base
	isOpen := base != nil && v.ctx.Err() == nil // as in retainChains
	if isOpen {
		base.Retain()
	}
	v.mu.Unlock()
	if !isOpen {
		return false
	}
	defer base.Release()
	if base.awaitProof(ctx, checkTimeout) != nil {
		return !errors.Is(base.problem(), ErrFenced) // as in atRisk
	}
	// The holds on a layer end a little after it has been given up.
	return !v.m.confirmsSealed(ctx, base.head(), base.holdID())
}

// confirmsSealed reports whether the catalog says that a layer is sealed, and so has not been given up.
func (m *Manager) confirmsSealed(ctx context.Context, layer string, cited ...string) bool {
	answer, err := m.holds.host.Load().Client().Raw().GetLayer(ctx, &api.GetLayerRequest{Layer: layer, CitedHolds: cited})
	return err == nil && answer.Layer.GetState() == api.LayerState_LAYER_STATE_SEALED
}
