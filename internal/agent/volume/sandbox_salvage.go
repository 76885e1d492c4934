package volume

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// checkPlaces finds out in the background which volumes are still their sandboxes' writers.
// A salvage can lose even a promised open, and its undoing can bring one back.
func (m *Manager) checkPlaces(host *client.Host) {
	for _, v := range m.Volumes() {
		m.tasks.start(func() { v.checkPlace(host) })
	}
}

func (v *Volume) checkPlace(host *client.Host) {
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
			v.resetStanding(*place, Promised)
			return
		case endsPlace(err):
			v.resetStanding(*place, Deposed)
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
func (v *Volume) resetStanding(place client.SandboxWriter, standing Standing) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.record.Sandbox.Is(place) {
		v.verdict = verdict{*v.record.Sandbox, standing}
	}
}
