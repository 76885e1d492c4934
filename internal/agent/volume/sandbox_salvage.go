package volume

import (
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// checkPlaces finds out in the background which volumes are still their sandboxes' writers.
// A salvage can lose even a promised open, and its undoing can bring one back.
func (m *Manager) checkPlaces(host *client.Host) {
	for _, v := range m.Volumes() {
		m.tasks.start(func() { v.Place.check(host) })
	}
}

// closeReturned frees again the places that were freed under another ID of the holder, since a salvage may have
// brought them back. Where hosts need grants, they cannot ask which it has.
func (m *Manager) closeReturned() {
	ctx, host := m.tasks.ctx, m.holds.host.Load()
	places, err := m.holds.released.places()
	if err != nil {
		m.log.Warn("cannot read which sandboxes were closed, so after a salvage they may need takeovers", "error", err)
	}
	for _, place := range slices.Backward(places) { // a salvage loses the latest closes first
		if place.Holder == host.ID() || m.isWriting(place) {
			continue
		}
		var pause backoff.Backoff
		for !isFreed(host.CloseSandbox(ctx, place)) {
			if pause.Wait(ctx) != nil || m.holds.host.Load() != host {
				return
			}
		}
	}
}

func (p *Place) check(host *client.Host) {
	v := p.v
	v.mu.Lock()
	place := v.record.Sandbox
	v.mu.Unlock()
	if place == nil {
		return
	}
	var pause backoff.Backoff
	for {
		switch err := host.ConfirmSandbox(v.ctx, *place); {
		case v.m.holds.host.Load() != host: // The check that follows a later salvage decides.
			return
		case err == nil:
			p.resetStanding(*place, Promised)
			return
		case endsPlace(err):
			p.resetStanding(*place, Deposed)
			v.m.log.Warn("after a salvage, a volume is no longer its sandbox's writer; save it with --save-as", "volume", v.name)
			return
		case !api.ReasonOf(err).Retryable():
			v.m.log.Warn("cannot tell whether a volume is still its sandbox's writer", "volume", v.name, "error", err)
			return
		}
		if pause.Wait(v.ctx) != nil {
			return
		}
	}
}

// resetStanding is noteStanding for a verdict that replaces all earlier ones.
func (p *Place) resetStanding(place client.SandboxWriter, standing Standing) {
	v := p.v
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.record.Sandbox.Is(place) {
		p.verdict = verdict{*v.record.Sandbox, standing}
	}
}
