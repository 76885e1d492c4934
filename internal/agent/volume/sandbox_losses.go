package volume

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/receipt"
)

// A sandbox keeps its own head, so its volume can be closed while the catalog is down. But the store may have lost a
// layer of which this host has the only copy, and a hold hears of that only minutes later. So the catalog is always asked.

// sandboxPatience is how long the catalog has to say that a sandbox's checkpoint is lost.
const sandboxPatience = 5 * time.Second

// askAboutSandbox is confirmWork with a short wait.
func askAboutSandbox(ctx context.Context, work, last *receipt.Receipt, confirm confirmer) error {
	ctx, cancel := context.WithTimeout(ctx, sandboxPatience)
	defer cancel()
	return confirmWork(ctx, work, last, confirm)
}

// checkSandboxIsWhole returns an error if the catalog says that a layer of the work which the volume has saved in its sandbox is
// missing or given up. The mere deletion of that checkpoint does not count, because the sandbox may have moved on.
func (v *Volume) checkSandboxIsWhole(ctx context.Context) error {
	v.mu.Lock()
	work, isOfSandbox := v.record.Work, v.record.Sandbox != nil
	v.mu.Unlock()
	if !isOfSandbox {
		return nil
	}
	err := askAboutSandbox(ctx, work, v.LastReceipt(), v.Confirm)
	if errors.Is(err, client.ErrMissing) || errors.Is(err, api.SnapshotDeleted) && v.hasLostItsLayers(ctx) {
		return err
	}
	return context.Cause(ctx)
}

// hasLostItsLayers reports whether the catalog has given up the volume's chain, or confirms no hold on it.
func (v *Volume) hasLostItsLayers(ctx context.Context) bool {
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
	if base.awaitProof(ctx) != nil {
		return !errors.Is(base.problem(), ErrFenced) // as in atRisk
	}
	// The holds on a layer end a little after it has been given up.
	answer, err := v.m.holds.host.Load().Client().Raw().GetLayer(ctx, &api.GetLayerRequest{Layer: base.head(), CitedHolds: []string{base.holdID()}})
	if err != nil {
		return !api.ReasonOf(err).Retryable()
	}
	return answer.Layer.GetState() != api.LayerState_LAYER_STATE_SEALED
}
