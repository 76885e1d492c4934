package volume

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/waits"
)

// refusalPause is how long a recovered volume that has been refused a hold waits before it asks again.
const refusalPause = 5 * time.Second

// AwaitRecoveredHolds waits until each recovered volume has its new holds, or is closed. The earlier boot must not be fenced before
// that, even after a refusal, because its holds or its ticket may be all that keeps the layers under the synced writes.
// It fails if ctx ends or the Manager is closed first.
func (m *Manager) AwaitRecoveredHolds(ctx context.Context) error {
	var all sync.WaitGroup
	for _, v := range m.Volumes() {
		if v.IsRecovered() {
			all.Go(func() { v.awaitHolds(ctx) })
		}
	}
	all.Wait()
	return cmp.Or(ctx.Err(), m.tasks.ctx.Err())
}

func (v *Volume) awaitHolds(ctx context.Context) {
	ctx, cancel := within(ctx, v.ctx)
	defer cancel()
	wait := waits.For("new holds for the volumes of the last boot")
	defer wait.End()
	var pause backoff.Backoff
	for {
		err := v.holdChains(ctx)
		if err == nil || pause.Wait(ctx) != nil {
			return
		}
		wait.Failed(err)
		if !api.ReasonOf(err).Retryable() {
			clock.Sleep(ctx, refusalPause)
		}
	}
}

// sync makes the receipt of the volume's hold outlast a power cut, as its synced writes will. If
// that fails, the next call tries again, and meanwhile the boot's ticket keeps the layers.
func (rs *Receipts) sync() {
	h := rs.v.m.holds
	if !rs.hasSynced.Load() && isClosed(h.journalOpen) {
		rs.hasSynced.Store(h.journal.Sync() == nil)
	}
}

// holdUnderExtension gives a recovered volume its new holds, with the terms of its latest grant. Until then, a
// checkpoint would cite a hold of the earlier boot, whose terms may be older. It needs the lock of lockTerms.
// It fails only if the catalog does not answer. After a refusal, the upload tries to do without, and says why it cannot.
func (gr *Grant) holdUnderExtension(ctx context.Context) error {
	if !gr.v.IsRecovered() {
		return nil
	}
	if extension := cmp.Or(gr.renewal, gr.extension); extension != nil {
		gr.v.sponsorChains(extension)
	}
	if err := gr.v.holdChains(ctx); api.ReasonOf(err).Retryable() {
		return fmt.Errorf("the volume has its new grant, but no hold on its layers yet: %w", err)
	}
	return nil
}

// needsSandboxForBase reports whether a grant is for the sandbox whose source a recovered volume lies on, and
// has been refused a hold on. That source may be deleted, and then no grant for a snapshot reaches its layers.
func (gr *Grant) needsSandboxForBase(ctx context.Context, g client.Grant) bool {
	v := gr.v
	if !v.IsRecovered() || v.rebooted.Sandbox == nil || v.rebooted.Sandbox.ID != g.Sandbox {
		return false
	}
	return v.record.Base.Generation == 0 && v.holdChains(ctx) != nil
}

// claimThroughSandbox is claim for a hold on the head of the grant's sandbox. It opens the sandbox, and frees that place again.
func (h *holds) claimThroughSandbox(ctx context.Context, grant string) (client.Kept, error) {
	g, err := client.ParseGrant(grant)
	if err != nil {
		return client.Kept{}, err
	}
	kept, err := h.openSandbox(ctx, g.Sandbox, 0, grant)
	if err == nil {
		h.closeUnclaimed(kept)
	}
	return kept, err
}

// sponsorChains has the volume's chains cite an extension's hold first, when they are pinned again.
func (v *Volume) sponsorChains(extension *chain) {
	v.base.holder().sponsor.Store(extension)
	if v.omitted != nil {
		v.omitted.holder().sponsor.Store(extension)
	}
}

func (v *Volume) holdChains(ctx context.Context) error {
	v.mu.Lock()
	chains := []*chain{v.base, v.omitted}
	v.mu.Unlock()
	for _, c := range chains {
		if c == nil || c.depth() == 0 {
			continue
		}
		if _, err := c.reader(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}
