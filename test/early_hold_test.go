package test

import (
	"testing"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
)

func TestALostOpenReleasesItsEarlyHold(t *testing.T) {
	t.Parallel()
	w, refusing := startRefusingRecords(t, local.Options{Nodes: 3, Shards: 1, Configure: answeringThroughOutages})
	template := w.publishDurably()
	w.check(w.host.TakeTicket(w.ctx))
	w.check(failure(w.sdk.CreateSandbox(w.ctx, "default/first", client.SandboxOptions{Source: template.Id})))
	w.copyRunningDirs(".old")

	refusing.Store(true)
	var early *client.EarlyHold
	host := w.host.HoldingEarly(func(e *client.EarlyHold) {
		early = e
		w.killAll()
		refusing.Store(false)
		w.rollBack(".old")
		eventually(w, "the receipt has restored the hold", func() bool { return len(w.holds(w.host)) == 1 })
	})
	hold, err := host.OpenNewSandbox(w.ctx, "default/fork", client.SandboxOptions{Source: template.Id})
	w.check(err)
	w.expect(early != nil && early.Head() == template.Head && !hold.Writer().Provisional, early)
	w.check(host.ConfirmSandbox(w.ctx, *hold.Writer()))
	w.wantHolds(w.host, hold.ID())
	w.cli(0, "fsck")
}
